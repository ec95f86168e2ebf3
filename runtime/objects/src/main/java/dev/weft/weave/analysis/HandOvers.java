package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.regex.Pattern;

/** Which methods of the JDK and of Weft hand code to another thread as a task. */
public final class HandOvers {
    /** These start their receiver. */
    private static final Set<String> STARTING = Names.words("start fork invoke quietlyInvoke");

    /** Weft's other methods run their code on the calling thread. */
    private static final Set<String> OF_WEFT = Names.words("start fork firstOf");

    /** Any other method that is given a task counts as starting it. */
    private static final Set<String> NOT_STARTING = Names.words("""
            <init> unstarted remove adapt adaptInterruptible newTaskFor decorateTask beforeExecute afterExecute drainTasksTo""");

    private static final Pattern TASKS = Pattern.compile(
            "\\[?Ljava/(lang/Runnable|security/Privileged\\w*Action|util/(Collection|TimerTask|concurrent/(Callable|ForkJoinTask)));");

    private static final Set<String> SPAWNERS = Names.words("""
            java/lang/Thread java/lang/Thread$Builder java/util/Timer java/util/concurrent/Executor
            java/util/concurrent/CompletionService java/util/concurrent/ForkJoinTask
            java/util/concurrent/StructuredTaskScope""");

    private static final String STAGE = "java/util/concurrent/CompletionStage";

    private HandOvers() {}

    /** Whether the call starts its argument, or else its receiver, on another thread. */
    public static boolean spawns(Hierarchy hierarchy, String owner, String name, MethodTypeDesc type) {
        if (owner.equals("dev/weft/Weft")) {
            return OF_WEFT.contains(name);
        }
        if (name.endsWith("Async")) {
            return hierarchy.isSubtype(owner, STAGE);
        }
        boolean mayStart =
                type.parameterCount() == 0 ? STARTING.contains(name) : !NOT_STARTING.contains(name) && hasTasks(type);
        return mayStart
                && SPAWNERS.stream().anyMatch(spawner -> hierarchy.isSubtype(owner, spawner))
                && (!hierarchy.isWoven(owner) || hierarchy.unwovenOwner(owner, name) != null);
    }

    private static boolean hasTasks(MethodTypeDesc type) {
        return type.parameterList().stream()
                .anyMatch(
                        parameter -> TASKS.matcher(parameter.descriptorString()).matches());
    }

    /** Whether all that the method does with its arguments is to have them run. */
    public static boolean onlyRunsTasks(Hierarchy hierarchy, String owner, String name, MethodTypeDesc type) {
        return owner.startsWith("java/util/concurrent/") && spawns(hierarchy, owner, name, type);
    }

    /** Whether the call keeps its argument for another thread to run later. */
    public static boolean takesTask(Hierarchy hierarchy, String owner, String name, MethodTypeDesc type) {
        if (!hasTasks(type) && !type.descriptorString().contains("Ljava/util/function/")) {
            return false; // this spares reading the owner's class file
        }
        return keepsCallbacks(hierarchy, owner)
                || owner.equals("java/util/concurrent/Executors")
                || (name.startsWith("adapt") && hierarchy.isSubtype(owner, "java/util/concurrent/ForkJoinTask"))
                || (name.equals("newThread") && owner.equals("java/util/concurrent/ThreadFactory"))
                || ((owner.startsWith("java/lang/Thread") || owner.equals("java/util/concurrent/FutureTask"))
                        && (name.equals(Names.CONSTRUCTOR) || name.equals("unstarted")));
    }

    /** Whether a task that this type is given gets a Java thread of its own. */
    public static boolean makesThreads(Hierarchy hierarchy, String owner) {
        return owner.startsWith("java/lang/Thread")
                || owner.equals("java/util/concurrent/ThreadFactory")
                || hierarchy.isSubtype(owner, "java/lang/Thread");
    }

    /** Whether the type keeps callbacks for other threads to run. */
    private static boolean keepsCallbacks(Hierarchy hierarchy, String owner) {
        return hierarchy.isSubtype(owner, "java/util/concurrent/SubmissionPublisher")
                || hierarchy.isSubtype(owner, STAGE);
    }
}
