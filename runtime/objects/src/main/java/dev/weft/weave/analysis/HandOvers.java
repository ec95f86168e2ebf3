package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.util.Set;

/** Which methods of the JDK and of Weft hand code to another thread as a task. */
public final class HandOvers {
    private static final Set<String> SPAWNING = Names.words("""
            start startVirtualThread execute submit fork schedule scheduleAtFixedRate scheduleWithFixedDelay invoke
            invokeAll invokeAny firstOf""");
    private static final Set<String> SPAWNERS = Names.words("""
            java/lang/Thread java/lang/Thread$Builder java/util/Timer java/util/concurrent/Executor
            java/util/concurrent/CompletionService java/util/concurrent/CompletionStage java/util/concurrent/ForkJoinTask
            java/util/concurrent/StructuredTaskScope dev/weft/Weft""");

    private HandOvers() {}

    /** Whether the call starts its argument, or else its receiver, on another thread. */
    public static boolean spawns(Hierarchy hierarchy, String owner, String name) {
        return (SPAWNING.contains(name) || name.endsWith("Async"))
                && SPAWNERS.stream().anyMatch(type -> hierarchy.isSubtype(owner, type));
    }

    /** Whether all that the method does with its arguments is to have them run. */
    public static boolean onlyRunsTasks(String owner, String name) {
        return owner.startsWith("java/util/concurrent/") && (SPAWNING.contains(name) || name.endsWith("Async"));
    }

    /** Whether the call keeps its argument for another thread to run later. */
    public static boolean takesTask(String owner, String name) {
        return keepsCallbacks(owner)
                || (owner.equals("java/util/concurrent/Executors") && name.equals("callable"))
                || (owner.equals("java/util/concurrent/ForkJoinTask") && name.startsWith("adapt"))
                || ((owner.startsWith("java/lang/Thread") || owner.equals("java/util/concurrent/FutureTask"))
                        && (name.equals(Names.CONSTRUCTOR) || name.equals("unstarted")));
    }

    /** Whether the type keeps callbacks for other threads to run. */
    public static boolean keepsCallbacks(String owner) {
        return owner.equals("java/util/concurrent/SubmissionPublisher")
                || owner.equals("java/util/concurrent/CompletableFuture")
                || owner.equals("java/util/concurrent/CompletionStage");
    }
}
