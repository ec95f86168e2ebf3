package dev.weft.console;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One caller's requests, one at a time. It is used only on the listener's thread.
 *
 * <pre>
 * IDLE      -> HEAD        a byte arrives
 * HEAD      -> BODY        the headers are complete
 * BODY      -> SERVED      so is the body. Nothing more is read until the answer has gone
 * SERVED    -> ANSWERING   the handler has returned
 * ANSWERING -> IDLE        the socket has taken the answer
 * any       -> ENDING      it has had its last answer. The rest is dropped, since a close with unread bytes would lose that
 * any       -> CLOSED      also at the time limit of each state but SERVED
 * </pre>
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** The most heap that a byte of short headers, or of short requests in a row, becomes. */
    private static final int HEAD_WEIGHT = 32;

    /** Buffers grow by doubling. */
    private static final int PLAIN_WEIGHT = 2;

    private static final int HEADER_BYTES = 100;
    private static final int USUAL_HEAD_BYTES = 6 << 10;
    private static final int MOST_PARTS_AHEAD = 256;

    private enum State {
        IDLE,
        HEAD,
        BODY,
        SERVED,
        ANSWERING,
        ENDING,
        CLOSED
    }

    private final Channel channel;
    private final Crowd crowd;
    private final HttpListener.Service service;

    /** What came in the same read as the request that is being answered. */
    private final Queue<HttpObject> ahead = new ArrayDeque<>(0);

    private State state = State.IDLE;
    private boolean trusted;

    /** The most heap that all it has sent without a token may still take. */
    private long strangersWeight;

    private @Nullable Future<?> deadline;
    private @Nullable HttpRequest head;
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

    HttpConnection(Channel channel, Crowd crowd, HttpListener.Service service) {
        this.channel = channel;
        this.crowd = crowd;
        this.service = service;
    }

    /** Whether its latest request had a valid token. */
    boolean isTrusted() {
        return trusted;
    }

    /** Comes first in the pipeline, so that it also counts what TLS and the decoder keep. */
    ChannelHandler meter() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (state == State.ENDING) {
                    ReferenceCountUtil.release(bytes);
                    return;
                }
                if (state == State.IDLE) {
                    enter(State.HEAD, crowd.limits.sending());
                }
                int length = ((ByteBuf) bytes).readableBytes();
                SslHandler tls = context.pipeline().get(SslHandler.class);
                boolean shakesHands = tls != null && !tls.handshakeFuture().isDone();
                context.fireChannelRead(bytes);
                if (state == State.HEAD || state == State.BODY || (!trusted && state != State.CLOSED)) {
                    long weight = (long) length * (shakesHands || state == State.BODY ? PLAIN_WEIGHT : HEAD_WEIGHT);
                    strangersWeight += trusted ? 0 : weight;
                    crowd.waitFor(HttpConnection.this, weight);
                }
            }
        };
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (crowd.opened()) {
            enter(State.IDLE, crowd.limits.sending());
        } else {
            abort();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
        ahead.add((HttpObject) part);
        takeParts();
        if (ahead.size() > MOST_PARTS_AHEAD) {
            abort();
        }
    }

    private void takeParts() {
        while (state != State.SERVED && state != State.ANSWERING && !ahead.isEmpty()) {
            HttpObject part = ahead.remove();
            try {
                if (state != State.ENDING && state != State.CLOSED) {
                    take(part);
                }
            } finally {
                ReferenceCountUtil.release(part);
            }
        }
    }

    private void take(HttpObject part) {
        Throwable flaw = part.decoderResult().cause();
        if (flaw instanceof TooLongFrameException) {
            refuse(
                    431,
                    "a request's first line and its headers take at most " + HttpLimits.MAX_HEAD_BYTES + " bytes each");
        } else if (flaw != null) {
            refuse(400, "the request is not HTTP: " + flaw.getMessage());
        } else if (part instanceof HttpRequest request) {
            begin(request);
        } else {
            add((HttpContent) part);
        }
    }

    private void begin(HttpRequest request) {
        if (state == State.IDLE) {
            enter(State.HEAD, crowd.limits.sending());
        }
        state = State.BODY;
        head = request;
        trusted = service.trusts(request);
        strangersWeight = trusted ? 0 : strangersWeight;
        crowd.stopWaitingFor(this);
        crowd.waitFor(this, strangersWeight + weigh(request));
        if (!trusted && hasBody(request)) {
            serve(request, new byte[0]);
        } else if (HttpUtil.getContentLength(request, 0L) > HttpLimits.MAX_BODY_BYTES) {
            refuseBody();
        } else if (HttpUtil.is100ContinueExpected(request)) {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private static boolean hasBody(HttpRequest request) {
        return HttpUtil.isTransferEncodingChunked(request) || HttpUtil.getContentLength(request, 0L) > 0;
    }

    private static int weigh(HttpRequest request) {
        return request.uri().length()
                + request.headers().entries().stream()
                        .mapToInt(header ->
                                header.getKey().length() + header.getValue().length() + HEADER_BYTES)
                        .sum();
    }

    private void add(HttpContent part) {
        body.writeBytes(ByteBufUtil.getBytes(part.content()));
        if (body.size() > HttpLimits.MAX_BODY_BYTES) {
            refuseBody();
        } else if (part instanceof LastHttpContent) {
            serve(Objects.requireNonNull(head), body.toByteArray());
        }
    }

    private void serve(HttpRequest request, byte[] bytes) {
        enter(State.SERVED, null);
        channel.config().setAutoRead(false);
        int length = bytes.length + (weigh(request) > USUAL_HEAD_BYTES ? weigh(request) : 0);
        if (!crowd.serve(length)) {
            answer(request, Response.error(429, "this console is answering too many large requests; try again later"));
            return;
        }
        Thread.startVirtualThread(() -> {
            Response response = service.respond(request, bytes);
            channel.eventLoop().execute(() -> {
                crowd.served(length);
                answer(request, response);
            });
        });
    }

    private void answer(HttpRequest request, Response response) {
        if (state == State.CLOSED) {
            return;
        }
        enter(State.ANSWERING, crowd.limits.receiving());
        // The decoder's buffer never shrinks, and a stranger's body has not been read.
        boolean stays = HttpUtil.isKeepAlive(request)
                && weigh(request) <= USUAL_HEAD_BYTES
                && strangersWeight <= (long) HEAD_WEIGHT * USUAL_HEAD_BYTES
                && (trusted || !hasBody(request));
        FullHttpResponse message = encode(response, request.method().equals(HttpMethod.HEAD));
        HttpUtil.setKeepAlive(message.headers(), request.protocolVersion(), stays);
        var written = channel.writeAndFlush(message);
        if (!written.isDone()) {
            crowd.waitFor(this, response.body().length);
        }
        // A later task, or answers that need no handler would nest.
        var _ = written.addListener(_ -> channel.eventLoop().execute(() -> answered(stays && written.isSuccess())));
    }

    private void answered(boolean stays) {
        if (state != State.CLOSED) {
            enter(stays ? State.IDLE : State.ENDING, crowd.limits.sending());
            if (!stays) {
                endOutput();
            }
            takeParts();
            channel.config().setAutoRead(state != State.SERVED && state != State.ANSWERING);
        }
    }

    private void refuseBody() {
        refuse(413, "a request's body takes at most " + HttpLimits.MAX_BODY_BYTES + " bytes");
    }

    private void refuse(int status, String why) {
        enter(State.ENDING, crowd.limits.sending());
        FullHttpResponse message = encode(Response.error(status, why), false);
        HttpUtil.setKeepAlive(message, false);
        var _ = channel.writeAndFlush(message).addListener(_ -> endOutput());
    }

    private void endOutput() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        var _ = tls == null ? ((DuplexChannel) channel).shutdownOutput() : tls.closeOutbound();
    }

    private static FullHttpResponse encode(Response response, boolean headOnly) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body()));
        response.headers().forEach(message.headers()::set);
        message.headers()
                .setInt("Content-Length", response.body().length)
                .set("Cache-Control", "no-store")
                .set("X-Content-Type-Options", "nosniff")
                .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'");
        return message;
    }

    /** Forgets what the earlier state kept. */
    private void enter(State next, @Nullable Duration limit) {
        state = next;
        head = null;
        body = new ByteArrayOutputStream(0);
        crowd.stopWaitingFor(this);
        if (deadline != null) {
            deadline.cancel(false);
        }
        deadline =
                limit == null ? null : channel.eventLoop().schedule(this::abort, limit.toNanos(), TimeUnit.NANOSECONDS);
        if (next != State.CLOSED) {
            crowd.waitFor(this, strangersWeight);
        }
    }

    /** Closes the socket past TLS, which would first wait for its own last words to be read. */
    void abort() {
        if (state != State.CLOSED) {
            enter(State.CLOSED, null);
            takeParts();
            var _ = channel.pipeline().firstContext().close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        enter(State.CLOSED, null);
        takeParts();
        crowd.closed(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("A connection failed", cause);
        abort();
    }
}
