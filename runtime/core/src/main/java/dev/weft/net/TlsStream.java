package dev.weft.net;

import dev.weft.net.TlsWorkers.Rank;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one connection's bytes through its TLS engine.
 *
 * <pre>
 * WAITING <-> SHAKING     bytes have come; the {@link TlsHandshake} has taken them, on another thread
 * SHAKING  -> READY
 * any      -> CLOSED
 * </pre>
 */
final class TlsStream implements ByteStream {
    private enum State {
        WAITING,
        SHAKING,
        READY,
        CLOSED
    }

    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
    private static final int RECORD_CONTENT_BYTES = 16 << 10;

    /** All that a stranger can make this end keep. */
    private static final int MOST_UNREAD_BYTES = 2 * Buffers.BYTES;

    private final TlsHandshake handshake;
    private final TcpSocket socket;
    private final Buffers buffers;
    private final Reader reader;
    private final TlsWorkers workers;
    private final boolean dialler;

    /** Changes in the loop's turn. A worker reads it, to skip a step that nobody waits for any more. */
    private volatile State state = State.WAITING;

    private volatile boolean hasBegun;

    /** Set once the stream is READY. */
    private @Nullable SSLEngine engine;

    /** The start of a record, or what has arrived during a step of the handshake. */
    private @Nullable ByteBuffer unread;

    TlsStream(
            TlsHandshake handshake,
            boolean dialler,
            TcpSocket socket,
            Buffers buffers,
            Reader reader,
            TlsWorkers workers) {
        this.handshake = handshake;
        this.dialler = dialler;
        this.socket = socket;
        this.buffers = buffers;
        this.reader = reader;
        this.workers = workers;
    }

    @Override
    public void start() {
        if (dialler) {
            shake();
        }
    }

    @Override
    public void read(ByteBuffer bytes) throws IOException {
        if (unread != null && unread.remaining() > MOST_UNREAD_BYTES) {
            throw new SSLException("too much arrived during the handshake");
        }
        ByteBuffer records = unread == null ? bytes : join(unread, bytes);
        boolean more = state == State.READY && records.hasRemaining();
        while (more) {
            more = decrypt(records) && records.hasRemaining() && state == State.READY;
        }
        unread = records.hasRemaining() ? join(records, NOTHING) : null;
        if (state == State.WAITING) {
            shake();
        }
    }

    @Override
    public void write(byte[] bytes, int length) throws IOException {
        ByteBuffer output = buffers.output.clear();
        for (int from = 0; from < length && state == State.READY; ) {
            int part = Math.min(RECORD_CONTENT_BYTES, length - from);
            SSLEngineResult result = engine().wrap(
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
    public boolean hasBegunHandshake() {
        return hasBegun;
    }

    @Override
    public void close() {
        if (state != State.SHAKING && state != State.CLOSED) {
            handshake.releaseEngine();
        }
        state = State.CLOSED;
    }

    /** Returns whether it got anywhere. */
    private boolean decrypt(ByteBuffer records) throws IOException {
        SSLEngineResult result = engine().unwrap(records, buffers.decrypted.clear());
        if (result.bytesProduced() > 0) {
            reader.content(buffers.decrypted.flip());
        }
        return switch (result.getStatus()) {
            case OK -> result.bytesConsumed() + result.bytesProduced() > 0;
            case BUFFER_UNDERFLOW -> false;
            case BUFFER_OVERFLOW -> throw new SSLException("a record is too long");
            case CLOSED -> throw new EOFException("the other end has ended TLS");
        };
    }

    /** Gives a worker all that has arrived. */
    private void shake() {
        ByteBuffer records = unread == null ? ByteBuffer.allocate(0) : unread;
        unread = null;
        state = State.SHAKING;
        workers.run(
                handshake.hasAnswered() ? Rank.UNDER_WAY : dialler ? Rank.OWN_DIAL : Rank.NEWCOMER,
                () -> state != State.CLOSED,
                () -> {
                    hasBegun = true;
                    handshake.step(records);
                },
                () -> stepped(records));
    }

    private void stepped(ByteBuffer rest) {
        if (state == State.CLOSED) {
            handshake.releaseEngine();
            return;
        }
        state = State.WAITING;
        try {
            ByteBuffer answer = handshake.takeAnswer();
            socket.write(buffers.output.clear().put(answer).position());
            ByteBuffer since = unread;
            unread = rest.hasRemaining() ? rest : null;
            engine = handshake.finishedEngine();
            if (engine != null) {
                state = State.READY;
                reader.ready();
            }
            if (since != null || engine != null) {
                read(since == null ? NOTHING : since);
            }
        } catch (IOException | RuntimeException e) {
            reader.ended(e);
        }
    }

    private SSLEngine engine() {
        return Objects.requireNonNull(engine);
    }

    /** Returns a copy of both. */
    private static ByteBuffer join(ByteBuffer first, ByteBuffer second) {
        return ByteBuffer.allocate(first.remaining() + second.remaining())
                .put(first)
                .put(second)
                .flip();
    }
}
