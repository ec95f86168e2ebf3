package dev.weft.net;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Makes a TLS engine and takes it through its handshake, in steps. It touches no socket. One thread at a time uses it. */
final class TlsHandshake {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    /** What a step's engine writes. It is direct, or the engine would make such a buffer for each call. */
    private static final ThreadLocal<ByteBuffer> OUTPUT =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(2 * Buffers.RECORD_BYTES));

    private final Supplier<SSLEngine> engines;
    private @Nullable SSLEngine engine;
    private ByteBuffer answer = NOTHING;
    private @Nullable SSLException failure;
    private boolean hasAnswered;
    private boolean isFinished;

    TlsHandshake(Supplier<SSLEngine> engines) {
        this.engines = engines;
    }

    /** Goes as far as the whole records allow. It leaves those that follow the handshake. */
    void step(ByteBuffer records) {
        try {
            if (engine == null) {
                engine = engines.get();
                engine.beginHandshake();
            }
            ByteBuffer output = OUTPUT.get().clear();
            isFinished = advance(engine, records, output);
            hasAnswered |= output.position() > 0;
            answer = ByteBuffer.allocate(output.position()).put(output.flip()).flip();
        } catch (SSLException e) {
            failure = e;
        } catch (RuntimeException e) {
            failure = new SSLException(e);
        }
    }

    boolean hasAnswered() {
        return hasAnswered;
    }

    /** What the last step has for the other end. */
    ByteBuffer takeAnswer() throws SSLException {
        if (failure != null) {
            throw failure;
        }
        ByteBuffer taken = answer;
        answer = NOTHING;
        return taken;
    }

    /** Null until the handshake has succeeded. */
    @Nullable
    SSLEngine finishedEngine() {
        return isFinished ? engine : null;
    }

    void releaseEngine() {
        ReferenceCountUtil.release(engine);
    }

    private static boolean advance(SSLEngine engine, ByteBuffer records, ByteBuffer output) throws SSLException {
        HandshakeStatus status = engine.getHandshakeStatus();
        while (status != HandshakeStatus.FINISHED) {
            if (status == HandshakeStatus.NOT_HANDSHAKING) {
                throw new SSLException("the handshake was given up");
            }
            SSLEngineResult result = switch (status) {
                case NEED_WRAP -> engine.wrap(NOTHING, output);
                case NEED_TASK -> runTasks(engine, output);
                default -> engine.unwrap(records, output);
            };
            if (result.getStatus() == SSLEngineResult.Status.CLOSED
                    || result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW
                    || (status != HandshakeStatus.NEED_WRAP && result.bytesProduced() > 0)) {
                throw new SSLException("the handshake ended with " + result);
            }
            boolean lacksInput = status == HandshakeStatus.NEED_UNWRAP && result.bytesConsumed() == 0;
            status = result.getHandshakeStatus();
            if (lacksInput && status == HandshakeStatus.NEED_UNWRAP) {
                return false;
            }
        }
        return true;
    }

    /** The engine then goes on only when it is called. It gets no record yet, since the next may be the first of the content. */
    private static SSLEngineResult runTasks(SSLEngine engine, ByteBuffer output) throws SSLException {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
        return engine.unwrap(NOTHING, output);
    }
}
