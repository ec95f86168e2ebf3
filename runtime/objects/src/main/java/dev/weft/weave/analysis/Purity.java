package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/**
 * Tells which instructions could show the outside that a thread went on, or reach memory outside its object.
 *
 * <p>Unwoven code counts unless it is listed here. Collections and functional interfaces are safe to list: one that
 * leads outside was itself made by an unlisted call, or came from a static or a transient field, and those count.
 */
public final class Purity {
    private static final Set<String> PACKAGES = Names.words("""
            java/lang java/lang/runtime java/math java/text java/time java/time/chrono java/time/format
            java/time/temporal java/util java/util/concurrent java/util/concurrent/atomic java/util/concurrent/locks
            java/util/function java/util/random java/util/regex java/util/stream java/nio/charset dev/weft""");

    /** Classes of those packages, with their nested ones, that do lead outside. */
    private static final Set<String> CLASSES = Names.words("""
            System Thread ThreadGroup ThreadLocal InheritableThreadLocal ScopedValue Runtime Process ProcessBuilder
            ProcessHandle IO ClassLoader Module ModuleLayer Timer TimerTask Scanner Formatter ServiceLoader
            ResourceBundle Executor Executors ExecutorService ScheduledExecutorService ThreadPoolExecutor
            ScheduledThreadPoolExecutor ExecutorCompletionService ThreadFactory CompletableFuture CompletionStage
            ForkJoinPool ForkJoinTask RecursiveTask RecursiveAction CountedCompleter StructuredTaskScope
            SubmissionPublisher LockSupport StreamSupport Gatherers""");

    private static final Set<String> PURE_METHODS = Names.words("""
            System.nanoTime System.currentTimeMillis System.arraycopy System.identityHashCode System.lineSeparator
            Thread.sleep Thread.currentThread Thread.interrupted Thread.isInterrupted Thread.holdsLock Thread.yield
            Thread.onSpinWait Thread.threadId Thread.getId LockSupport.parkNanos""");

    private static final Set<String> IMPURE_METHODS = Names.words("printStackTrace setDefault forName newInstance");

    private final Hierarchy hierarchy;

    public Purity(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    public boolean exposes(String owner, String method, MethodTypeDesc type) {
        if (method.equals("printStackTrace")) {
            return true;
        }
        if (hierarchy.isWoven(owner)) {
            return isNative(owner, method);
        }
        if (owner.startsWith("[")) {
            return false;
        }
        int slash = owner.lastIndexOf('/');
        if (slash < 0 || !PACKAGES.contains(owner.substring(0, slash))) {
            return true;
        }
        int nested = owner.indexOf('$');
        String simple = owner.substring(slash + 1, nested < 0 ? owner.length() : nested);
        if (CLASSES.contains(simple)) {
            return !PURE_METHODS.contains(simple + "." + method);
        }
        boolean parallel = method.startsWith("parallel")
                || (simple.equals("ConcurrentHashMap")
                        && type.descriptorString().startsWith("(J"));
        return parallel || IMPURE_METHODS.contains(method);
    }

    public boolean isNative(String owner, String method) {
        return hierarchy.wovenChain(owner).stream()
                .anyMatch(info -> info.unwovenMethods().contains(method));
    }

    /** For a read or a write of a static field. */
    public boolean exposes(FieldInstruction access) {
        FieldInfo field =
                hierarchy.field(access.owner().asInternalName(), access.name().stringValue());
        if (field == null) {
            return true;
        }
        // Only a class's own initialiser writes its finals. Synthetic statics are the compiler's tables.
        return !field.is(ClassFile.ACC_SYNTHETIC)
                && !(field.is(ClassFile.ACC_FINAL)
                        && (access.opcode() == Opcode.PUTSTATIC || hierarchy.isImmutable(field.type())));
    }
}
