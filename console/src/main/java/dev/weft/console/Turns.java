package dev.weft.console;

import dev.weft.ThreadFailedError;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets those with one key ask the cluster one at a time. A fault also fails all who are waiting, so none waits for a second. */
final class Turns {
    private static final class Line {
        final ReentrantLock lock = new ReentrantLock();

        /** Guarded by the whole. */
        int members;

        volatile @Nullable ThreadFailedError lastFault;
    }

    private final Map<String, Line> lines = new HashMap<>();

    <T> T take(String key, Supplier<T> question) {
        Line line = join(key);
        ThreadFailedError earlier = line.lastFault;
        line.lock.lock();
        try {
            ThreadFailedError fault = line.lastFault;
            if (fault != null && !fault.equals(earlier)) {
                throw fault;
            }
            return question.get();
        } catch (ThreadFailedError fault) {
            line.lastFault = fault;
            throw fault;
        } finally {
            line.lock.unlock();
            leave(key, line);
        }
    }

    private synchronized Line join(String key) {
        Line line = lines.computeIfAbsent(key, _ -> new Line());
        line.members++;
        return line;
    }

    private synchronized void leave(String key, Line line) {
        if (--line.members == 0) {
            lines.remove(key);
        }
    }
}
