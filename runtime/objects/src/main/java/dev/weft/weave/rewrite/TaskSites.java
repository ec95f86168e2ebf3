package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.HandOvers;
import dev.weft.weave.analysis.KeptFutures;
import dev.weft.weave.code.Names;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.security.PrivilegedAction;
import java.security.PrivilegedExceptionAction;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Weaves the calls that hand code to another thread: tasks, and the functions of a parallel stream. */
final class TaskSites {
    static final Set<ClassDesc> TASKS =
            descs(Runnable.class, Callable.class, Supplier.class, ForkJoinTask.class, TimerTask.class);

    /** What stages and adapters take besides. These are always wrapped. */
    private static final Set<ClassDesc> CALLBACKS = descs(
            Function.class,
            BiFunction.class,
            Consumer.class,
            BiConsumer.class,
            PrivilegedAction.class,
            PrivilegedExceptionAction.class);

    private static final Set<String> TAKE_THE_RUNNER = Names.words("task awaited queued threaded tasks");

    private TaskSites() {}

    private static Set<ClassDesc> descs(Class<?>... types) {
        return Stream.of(types).map(Names::desc).collect(Collectors.toUnmodifiableSet());
    }

    /** At the start of a method, since {@code parallel()} also affects the functions that came before it. */
    static void begin(WovenMethod site) {
        if (site.listing.elements.stream()
                .anyMatch(element -> element instanceof InvokeInstruction call && forks(call))) {
            site.hook("forking");
        }
    }

    static boolean forks(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        return call.name().stringValue().startsWith("parallel")
                || owner.equals("java/util/stream/StreamSupport")
                || (owner.equals("java/util/stream/Gatherers") && call.name().equalsString("mapConcurrent"))
                || (owner.startsWith("java/util/concurrent/ConcurrentHashMap")
                        && call.type().stringValue().startsWith("(J"));
    }

    /** Writes what goes before the call. */
    static void weave(WovenMethod site, int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        boolean spawns = HandOvers.spawns(site.owner.hierarchy, owner, name, type);
        if (spawns) {
            site.hook("spawning");
            if (type.parameterCount() == 0 && call.opcode() != Opcode.INVOKESTATIC) {
                // A thread or a ForkJoinTask, which is its own task.
                site.code.dup().dup();
                site.loadClass(ConstantDescs.CD_Object).swap();
                site.hook(name.equals("start") ? "task" : "awaited");
                site.code.pop();
            }
        }
        if (spawns || HandOvers.takesTask(site.owner.hierarchy, owner, name, type)) {
            wrapArguments(site, call, i -> hookForTask(site, index, call, type.parameterType(i)));
        } else if ((owner.startsWith("java/util/stream/") || forks(call)) && !site.isNamed(Names.INITIALISER)) {
            wrapArguments(
                    site,
                    call,
                    i -> isFunction(type.parameterType(i)) && !isPure(site, index, call, i) ? "step" : null);
        }
    }

    /** It matters to no hold who runs such a step, so it stays as fast as it is. */
    private static boolean isPure(WovenMethod site, int index, InvokeInstruction call, int argument) {
        return PureLambdas.makesOne(
                site.owner, site.listing.at(site.operands.producerOfArgument(index, call, argument)));
    }

    private static boolean isFunction(ClassDesc type) {
        return Names.matches(type.descriptorString(), "Ljava/util/(function/\\w+|Comparator);");
    }

    private static @Nullable String hookForTask(
            WovenMethod site, int index, InvokeInstruction call, ClassDesc parameter) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (TASKS.contains(parameter) || CALLBACKS.contains(parameter)) {
            if (HandOvers.makesThreads(site.owner.hierarchy, owner)) {
                return "threaded";
            }
            if (owner.equals("dev/weft/Weft")) {
                return "starting";
            }
            return name.equals("execute")
                    ? "queued"
                    : KeptFutures.isGivenBy(site.owner.hierarchy, site.listing, site.operands, index)
                            ? "awaited"
                            : "task";
        }
        boolean many = parameter.equals(ConstantDescs.CD_Collection) || parameter.isArray();
        if (many && owner.equals("dev/weft/Weft")) {
            return "startingAll";
        }
        return many && HandOvers.spawns(site.owner.hierarchy, owner, name, call.typeSymbol()) && !name.endsWith("Async")
                ? "tasks"
                : null;
    }

    /** Passes each argument for whose index there is a hook through it. */
    private static void wrapArguments(WovenMethod site, InvokeInstruction call, IntFunction<@Nullable String> hooks) {
        MethodTypeDesc type = call.typeSymbol();
        if (IntStream.range(0, type.parameterCount()).allMatch(i -> hooks.apply(i) == null)) {
            return;
        }
        int[] slots = site.storeArguments(type);
        for (int i = 0; i < slots.length; i++) {
            String hook = hooks.apply(i);
            if (hook == null) {
                continue;
            }
            if (TAKE_THE_RUNNER.contains(hook)) {
                boolean hasNone =
                        call.opcode() == Opcode.INVOKESTATIC || call.name().equalsString(Names.CONSTRUCTOR);
                if (hasNone) {
                    site.code.aconst_null();
                } else {
                    site.code.dup();
                }
            }
            site.loadClass(type.parameterType(i)).aload(slots[i]);
            site.hook(hook);
            site.code.checkcast(type.parameterType(i)).astore(slots[i]);
        }
        site.loadArguments(type, slots);
    }
}
