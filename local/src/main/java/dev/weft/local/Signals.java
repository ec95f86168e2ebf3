package dev.weft.local;

/** The signals that the JDK cannot send. */
public final class Signals {
    private Signals() {}

    /** Sends a signal by name, such as {@code STOP}. Returns whether the process was there. */
    public static boolean send(String signal, long pid) {
        if (pid < 1) {
            throw new IllegalArgumentException("not one process: " + pid);
        }
        ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(pid))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        return Lifetime.DETACHED.start(kill).onExit().join().exitValue() == 0;
    }
}
