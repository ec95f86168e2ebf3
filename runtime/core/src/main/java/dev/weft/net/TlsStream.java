package dev.weft.net;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one connection's bytes through its TLS engine.
 *
 * <pre>
 * SHAKING <-> CHECKING    the engine checks a certificate on another thread, and must be left alone
 * SHAKING  -> READY
 * any      -> CLOSED
 * </pre>
 */
final class TlsStream implements ByteStream {
    private enum State {
        SHAKING,
        CHECKING,
        READY,
        CLOSED
    }

    private static final int RECORD_CONTENT_BYTES = 16 << 10;

    /** All that a stranger can make this end keep. */
    private static final int MOST_UNREAD_BYTES = 2 * Buffers.BYTES;

    private final SSLEngine engine;
    private final TcpSocket socket;
    private final Buffers buffers;
    private final Reader reader;
    private final BiConsumer<Runnable, Runnable> background;
    private State state = State.SHAKING;

    /** The start of a record, or what has arrived during a check. */
    private @Nullable ByteBuffer unread;

    /** {@code background} runs its first task on another thread, and then its second in the loop's turn. */
    TlsStream(
            SSLEngine engine,
            TcpSocket socket,
            Buffers buffers,
            Reader reader,
            BiConsumer<Runnable, Runnable> background) {
        this.engine = engine;
        this.socket = socket;
        this.buffers = buffers;
        this.reader = reader;
        this.background = background;
    }

    @Override
    public void start() throws IOException {
        engine.beginHandshake();
        follow(engine.getHandshakeStatus());
    }

    @Override
    public void read(ByteBuffer bytes) throws IOException {
        ByteBuffer records = bytes;
        if (unread != null) {
            if (unread.remaining() > MOST_UNREAD_BYTES) {
                throw new SSLException("too much arrived during the handshake");
            }
            records = ByteBuffer.allocate(unread.remaining() + bytes.remaining())
                    .put(unread)
                    .put(bytes)
                    .flip();
        }
        boolean more = state == State.SHAKING || state == State.READY;
        while (more) {
            more = decrypt(records) && records.hasRemaining() && (state == State.SHAKING || state == State.READY);
        }
        unread = records.hasRemaining()
                ? ByteBuffer.allocate(records.remaining()).put(records).flip()
                : null;
    }

    @Override
    public void write(byte[] bytes, int length) throws IOException {
        ByteBuffer output = buffers.output.clear();
        for (int from = 0; from < length && state == State.READY; ) {
            int part = Math.min(RECORD_CONTENT_BYTES, length - from);
            SSLEngineResult result = engine.wrap(
                    buffers.toEncrypt.clear().put(0, bytes, from, part).limit(part), output);
            if (result.getStatus() != SSLEngineResult.Status.OK) {
                throw new SSLException("cannot encrypt: " + result.getStatus());
            }
            from += result.bytesConsumed();
            if (from == length || output.remaining() < Buffers.RECORD_BYTES) {
                socket.write(output.position());
                output.clear();
            }
        }
    }

    @Override
    public void close() {
        if (state != State.CHECKING && state != State.CLOSED) {
            ReferenceCountUtil.release(engine);
        }
        state = State.CLOSED;
    }

    /** Returns whether it got anywhere. */
    private boolean decrypt(ByteBuffer records) throws IOException {
        SSLEngineResult result = engine.unwrap(records, buffers.decrypted.clear());
        boolean stepped = state == State.SHAKING && result.getHandshakeStatus() != HandshakeStatus.NEED_UNWRAP;
        if (stepped) {
            follow(result.getHandshakeStatus());
        }
        if (result.bytesProduced() > 0 && state == State.READY) {
            reader.content(buffers.decrypted.flip());
        }
        return switch (result.getStatus()) {
            case OK -> result.bytesConsumed() + result.bytesProduced() > 0 || stepped;
            case BUFFER_UNDERFLOW -> false;
            case BUFFER_OVERFLOW -> throw new SSLException("a record is too long");
            case CLOSED -> throw new EOFException("the other end has ended TLS");
        };
    }

    /** Does what the handshake needs, until that is more input. */
    private void follow(HandshakeStatus first) throws IOException {
        HandshakeStatus status = first;
        while (status == HandshakeStatus.NEED_WRAP) {
            SSLEngineResult result = engine.wrap(buffers.toEncrypt.limit(0), buffers.output.clear());
            socket.write(result.bytesProduced());
            if (result.getStatus() != SSLEngineResult.Status.OK) {
                throw new SSLException("the handshake ended with " + result.getStatus());
            }
            status = result.getHandshakeStatus();
        }
        if (status == HandshakeStatus.NEED_TASK) {
            state = State.CHECKING;
            background.accept(this::runTasks, this::checked);
        } else if (status == HandshakeStatus.FINISHED) {
            state = State.READY;
            reader.ready();
        } else if (status == HandshakeStatus.NOT_HANDSHAKING) {
            throw new SSLException("the handshake was given up");
        }
    }

    private void runTasks() {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
    }

    private void checked() {
        if (state == State.CLOSED) {
            ReferenceCountUtil.release(engine);
            return;
        }
        state = State.SHAKING;
        try {
            // The engine goes on only when it is called, even if nothing has arrived.
            read(ByteBuffer.allocate(0));
        } catch (IOException | RuntimeException e) {
            reader.ended(e);
        }
    }
}
