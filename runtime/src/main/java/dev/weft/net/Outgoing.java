package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.wire.Out;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;

/**
 * Gathers each connection's frames during a batch, and writes each connection once at its end. Buffers are lent for the
 * batch only, so that a quiet connection holds none. The system calls are made without the loop lock.
 */
final class Outgoing {
    private static final int SPARE_BUFFERS = 32;
    private static final int LARGEST_SPARE_BYTES = 1 << 20;

    private final CarrierLoop loop;
    private final Runnable flush = this::flush;

    // Guarded by the loop lock.
    private final ArrayDeque<Out> spare = new ArrayDeque<>();
    private final List<NettyConnection> due = new ArrayList<>();

    // Only on the loop's thread.
    private final ArrayDeque<NettyConnection> writing = new ArrayDeque<>();
    private final ArrayDeque<ByteBuf> bytes = new ArrayDeque<>();

    Outgoing(CarrierLoop loop) {
        this.loop = loop;
    }

    Out borrow() {
        Out buffer = spare.poll();
        return buffer == null ? new Out(256) : buffer;
    }

    /** The connection has frames to write. The caller holds the lock. */
    void add(NettyConnection connection) {
        if (due.isEmpty()) {
            onLoopThread(flush);
        }
        due.add(connection);
    }

    /** Runs the task at the end of the batch, after the writes asked for so far. */
    void onLoopThread(Runnable task) {
        try {
            loop.sockets().execute(task);
        } catch (RejectedExecutionException _) {
            // The loop has closed, and every socket with it.
        }
    }

    private void flush() {
        loop.runProtocol(this::collect);
        while (!writing.isEmpty()) {
            writing.remove().write(bytes.remove());
        }
    }

    private void collect() {
        for (NettyConnection connection : due) {
            Out frames = connection.takeFrames();
            bytes.add(NettyNetwork.ALLOCATOR.directBuffer(frames.size()).writeBytes(frames.array(), 0, frames.size()));
            writing.add(connection);
            if (spare.size() < SPARE_BUFFERS && frames.array().length <= LARGEST_SPARE_BYTES) {
                frames.truncate(0);
                spare.push(frames);
            }
        }
        due.clear();
    }
}
