package dev.weft.thread.jvm;

import dev.weft.RefusedError;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The threads that are running a class's static initialiser. The JVM runs that once, and an error in it ruins the class
 * for every healthy thread until the process restarts. So no failure may reach it: it may not use shared objects, and a
 * thread that dies in it is stopped only afterwards.
 */
public final class ClassInits {
    private static final String RECORDED = "Exception " + RefusedError.class.getName() + ": ";

    private record Running(String type, @Nullable Running outer) {}

    private static final Map<Thread, Running> RUNNING = new ConcurrentHashMap<>();

    private ClassInits() {}

    public static void begin(String type) {
        Thread thread = Thread.currentThread();
        RUNNING.put(thread, new Running(type, RUNNING.get(thread)));
    }

    public static void end() {
        RUNNING.computeIfPresent(Thread.currentThread(), (_, running) -> running.outer);
    }

    public static boolean isRunning(Thread thread) {
        return !RUNNING.isEmpty() && RUNNING.containsKey(thread);
    }

    /** Comes before a step that a failure elsewhere could end with an error. */
    public static void requireNone() {
        Running running = RUNNING.isEmpty() ? null : RUNNING.get(Thread.currentThread());
        if (running != null) {
            throw new RefusedError(
                    "The static initialiser of " + running.type + " uses a shared object or a logical"
                            + " thread. If that failed, as any call may, the JVM would never let this process use the class again."
                            + " Keep only the result of Weft.get in the static, and make the call when the value is first needed.");
        }
    }

    /** The JVM throws an initialiser's refusal once. Later users get another error, whose cause has only its text. */
    public static Throwable refusalBehind(Throwable thrown) {
        String text =
                thrown instanceof NoClassDefFoundError && thrown.getCause() instanceof ExceptionInInitializerError first
                        ? first.getMessage()
                        : null;
        return text != null && text.startsWith(RECORDED)
                ? new RefusedError(text.substring(RECORDED.length()).replaceFirst(" \\[in thread \".*\"]$", ""))
                : thrown;
    }
}
