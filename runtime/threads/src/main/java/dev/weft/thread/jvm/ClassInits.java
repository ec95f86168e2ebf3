package dev.weft.thread.jvm;

import dev.weft.RefusedError;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The threads that are running a class's static initialiser. The JVM runs that once, and an error in it ruins the class
 * for every healthy thread until the process restarts. So no failure may reach it: it may not use shared objects, and a
 * thread that dies in it is stopped only afterwards.
 */
public final class ClassInits {
    private static final String RECORDED = "Exception " + RefusedError.class.getName() + ": ";

    /** In a thread dump, a thread's ID and the class that it waits for. A blank line ends each thread's entry. */
    private static final Pattern AWAITED = Pattern.compile(
            "(?:\"|Mounted virtual thread) #(\\d+)\\b.*\\n(?:.+\\n){1,3}?\\s+- waiting on the Class initialization monitor for (\\S+)");

    private record Running(String type, @Nullable Running outer) {}

    private static final Map<Thread, Running> RUNNING = new ConcurrentHashMap<>();

    private ClassInits() {}

    public static void begin(String type) {
        Thread thread = Thread.currentThread();
        RUNNING.put(thread, new Running(type, RUNNING.get(thread)));
    }

    public static void end() {
        FrameMemo.forget(Thread.currentThread()); // an initialiser that reaches outside leaves its frame unexposed
        RUNNING.computeIfPresent(Thread.currentThread(), (_, running) -> running.outer);
    }

    public static boolean anyRunning() {
        return !RUNNING.isEmpty();
    }

    public static boolean isRunning(Thread thread) {
        return anyRunning() && RUNNING.containsKey(thread);
    }

    /**
     * Whether the thread waits for a class while some initialiser is waiting too. The JVM reports such a thread as runnable, and only
     * its thread dump says better, so this is slow.
     */
    public static boolean isHeldUp(Thread thread) {
        if (RUNNING.keySet().stream().allMatch(initialiser -> initialiser.getState() == Thread.State.RUNNABLE)) {
            return false;
        }
        return AWAITED.matcher(threadDump())
                .results()
                .anyMatch(
                        found -> Long.parseLong(found.group(1)) == thread.threadId() && isInitialising(found.group(2)));
    }

    private static boolean isInitialising(String type) {
        return RUNNING.values().stream()
                .flatMap(innermost -> Stream.iterate(innermost, Objects::nonNull, Running::outer))
                .anyMatch(running -> running.type.equals(type));
    }

    /** Empty if this JVM gives none. */
    private static String threadDump() {
        try {
            return (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "threadPrint",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
        } catch (JMException | RuntimeException _) {
            return "";
        }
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
