package dev.weft.tests.harness;

/** What a client of a {@link TestCluster} can ask the test's JVM to do to the cluster. Each call waits until it is done. */
public final class Faults {
    static final String REQUEST = "@fault ";
    static final String DONE = "done ";

    private Faults() {}

    /** Kills a node or controller. */
    public static void kill(String process) {
        ask("kill", process);
    }

    /** Kills a spawned client. */
    public static void killClient(String client) {
        ask("signal", client, "KILL");
    }

    /** Starts a dead node or controller again, and returns once it listens. */
    public static void start(String process) {
        ask("start", process);
    }

    /** Freezes a node, a controller or a spawned client. */
    public static void pause(String process) {
        ask("signal", process, "STOP");
    }

    public static void resume(String process) {
        ask("signal", process, "CONT");
    }

    /** Runs a command of {@code weft} on the cluster, and gives its output on one line. */
    public static String weft(String arguments) {
        return ask("weft", arguments);
    }

    public static void awaitReady() {
        ask("ready", "");
    }

    /** Waits until all nodes have equal shares, so that no shard moves. */
    public static void awaitBalance() {
        ask("balance", "");
    }

    /** The nodes that have been evicted so far and why, as a text to compare with a later one. */
    public static String evictions() {
        return ask("evictions", "");
    }

    /** Whether the controllers list a dead thread that has not stopped. */
    public static boolean hasStuckThreads() {
        return Boolean.parseBoolean(ask("stuck", ""));
    }

    /** Starts another client, which runs a method that takes no arguments. */
    public static void spawn(String client, Class<?> type, String method) {
        ask("spawn", client, type.getName(), method);
    }

    /** Waits for a spawned client, and throws unless its method returned. */
    public static void awaitSuccess(String client) {
        ask("succeed", client);
    }

    private static String ask(String... words) {
        System.out.println(REQUEST + String.join(" ", words));
        String answer = IO.readln();
        if (!answer.startsWith(DONE)) {
            throw new AssertionError(answer.replace('\t', '\n'));
        }
        return answer.substring(DONE.length());
    }
}
