package dev.weft.loop.log;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * A logger that never waits, since another thread writes its lines, in order. An application's thread may have the lock of a
 * stream or an appender while it calls a shared object's {@code toString}, and so waits for the loop.
 */
@SuppressWarnings("serial")
public final class LoopLog extends LegacyAbstractLogger {
    /** Marks a logger that takes no lock, such as the simulation's, whose lines must come at once. */
    public interface NeverWaits {}

    /** While this many lines wait, more are dropped. */
    private static final int MOST_LINES = 10_000;

    private static final Queue<Runnable> LINES = new ConcurrentLinkedQueue<>();
    private static final AtomicInteger WAITING = new AtomicInteger();

    private static final Thread WRITER = Thread.ofPlatform()
            .name("weft-log")
            .daemon()
            .inheritInheritableThreadLocals(false)
            .start(LoopLog::writeLines);

    private final Logger target;

    LoopLog(Logger target) {
        this.target = target;
        name = target.getName();
    }

    public static Logger of(Class<?> type) {
        Logger target = LoggerFactory.getLogger(type);
        return target instanceof NeverWaits ? target : new LoopLog(target);
    }

    private static void writeLines() {
        while (true) {
            Runnable line = LINES.poll();
            if (line == null) {
                Thread.interrupted();
                LockSupport.park();
            } else {
                WAITING.decrementAndGet();
                try {
                    line.run();
                } catch (RuntimeException _) {
                    // The log is the only place to say so, and may take the next line.
                }
            }
        }
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level,
            @Nullable Marker marker,
            String pattern,
            @Nullable Object @Nullable [] arguments,
            @Nullable Throwable cause) {
        if (WAITING.get() < MOST_LINES) {
            String text = MessageFormatter.basicArrayFormat(pattern, arguments);
            WAITING.incrementAndGet();
            LINES.add(() -> target.atLevel(level).setCause(cause).log(text));
            LockSupport.unpark(WRITER);
        }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    public boolean isTraceEnabled() {
        return target.isTraceEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
        return target.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
        return target.isInfoEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
        return target.isWarnEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
        return target.isErrorEnabled();
    }
}
