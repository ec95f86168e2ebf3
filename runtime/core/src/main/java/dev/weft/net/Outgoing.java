package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.wire.Out;
import java.util.ArrayDeque;

/**
 * Gathers each connection's frames during a batch, and writes each connection once at its end. Buffers are lent for the
 * batch only, so that a quiet connection holds none. The system calls are made without the loop lock.
 */
final class Outgoing implements CarrierLoop.Output {
    private static final int SPARE_BUFFERS = 32;
    private static final int LARGEST_SPARE_BYTES = 1 << 20;

    private final CarrierLoop loop;

    // Guarded by the loop lock.
    private final ArrayDeque<Out> spare = new ArrayDeque<>();
    private final ArrayDeque<NettyConnection> due = new ArrayDeque<>();
    private final ArrayDeque<Runnable> asked = new ArrayDeque<>();

    // Only in the loop's turn.
    private final ArrayDeque<NettyConnection> writing = new ArrayDeque<>();
    private final ArrayDeque<Out> frames = new ArrayDeque<>();
    private final ArrayDeque<Out> written = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    Outgoing(CarrierLoop loop) {
        this.loop = loop;
    }

    Out borrow() {
        Out buffer = spare.poll();
        return buffer == null ? new Out(256) : buffer;
    }

    /** The connection has frames to write. The caller holds the lock. */
    void add(NettyConnection connection) {
        askForFlush();
        due.add(connection);
    }

    /** Runs the task in the loop's turn and without the lock, after the writes asked for so far. The caller holds the lock. */
    void later(Runnable task) {
        askForFlush();
        asked.add(task);
    }

    /** As {@link #later}, for a caller without the lock. */
    void post(Runnable task) {
        loop.execute(() -> later(task));
    }

    @Override
    public void collect() {
        for (Out buffer = written.poll(); buffer != null && spare.size() < SPARE_BUFFERS; buffer = written.poll()) {
            buffer.truncate(0);
            spare.push(buffer);
        }
        for (NettyConnection connection = due.poll(); connection != null; connection = due.poll()) {
            writing.add(connection);
            frames.add(connection.takeFrames());
        }
        for (Runnable task = asked.poll(); task != null; task = asked.poll()) {
            tasks.add(task);
        }
    }

    @Override
    public void write() {
        for (NettyConnection connection = writing.poll(); connection != null; connection = writing.poll()) {
            Out buffer = frames.remove();
            connection.write(buffer);
            if (written.size() < SPARE_BUFFERS && buffer.array().length <= LARGEST_SPARE_BYTES) {
                written.add(buffer);
            }
        }
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    private void askForFlush() {
        if (due.isEmpty() && asked.isEmpty()) {
            loop.afterBatch(this);
        }
    }
}
