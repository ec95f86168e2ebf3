package dev.weft.objects.hooks;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.lines.Levels;
import dev.weft.objects.lines.LineSite;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.causality.Outbox;
import dev.weft.thread.jvm.FrameMemo;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** As hooks, for loggers and counters. */
public final class LineHooks {
    private static final MethodHandles.Lookup OWN = MethodHandles.lookup();

    private LineHooks() {}

    /** Links a site that takes the operands of a logger's or a counter's method, and gives whether it has dealt with that call. */
    public static CallSite linkLine(
            MethodHandles.Lookup lookup,
            String name,
            MethodType type,
            MethodHandle target,
            int isCount,
            String method,
            String file,
            int line)
            throws ReflectiveOperationException {
        Class<?> caller = lookup.lookupClass();
        LineSite site = new LineSite(
                caller,
                target,
                isCount != 0 ? null : Levels.of(lookup, name, target.type()),
                new StackTraceElement(caller.getName().replace('/', '_'), method, file.isEmpty() ? null : file, line));
        return new ConstantCallSite(OWN.bind(site, "tell", MethodType.methodType(boolean.class, Object[].class))
                .asCollector(Object[].class, type.parameterCount())
                .asType(type));
    }

    /** Links a call that asks a logger or sets the thread's log context. That tells the outside nothing, whatever statics it uses. */
    public static CallSite linkAside(
            MethodHandles.Lookup lookup, String name, MethodType type, MethodHandle target, int hasReceiver)
            throws ReflectiveOperationException {
        MethodHandle direct = target.asFixedArity().asType(type);
        MethodHandle spread = direct.asSpreader(Object[].class, type.parameterCount())
                .asType(MethodType.methodType(Object.class, Object[].class));
        MethodHandle aside = OWN.findStatic(
                LineHooks.class,
                "callAside",
                MethodType.methodType(Object.class, MethodHandle.class, boolean.class, Object[].class));
        return new ConstantCallSite(MethodHandles.guardWithTest(
                OWN.findStatic(FrameMemo.class, "isExposed", MethodType.methodType(boolean.class)),
                direct,
                MethodHandles.insertArguments(aside, 0, spread, hasReceiver != 0)
                        .asCollector(Object[].class, type.parameterCount())
                        .asType(type)));
    }

    @SuppressWarnings("unused") // linkAside finds it
    private static @Nullable Object callAside(MethodHandle target, boolean hasReceiver, @Nullable Object[] operands) {
        Threads threads = CurrentThreads.maybe();
        Object receiver = hasReceiver ? operands[0] : null;
        if (threads == null || (receiver != null && (!Levels.isTrusted(receiver) || callsBack(receiver, operands)))) {
            Parts.expose();
            return call(target, operands);
        }
        return threads.aside(() -> call(target, operands));
    }

    /** The builder of a line that is on asks a supplier at once. That is the application's code, and may do anything. */
    private static boolean callsBack(Object receiver, @Nullable Object[] operands) {
        return operands.length > 1
                && operands[operands.length - 1] instanceof Supplier
                && Levels.isRealBuilder(receiver);
    }

    private static @Nullable Object call(MethodHandle target, @Nullable Object[] operands) {
        try {
            return (Object) target.invokeExact(operands);
        } catch (Throwable thrown) {
            throw SharedClasses.rethrow(thrown);
        }
    }

    /** Before one of the JDK's counters is read. It must show the counts of every thread that has gone before this one. */
    public static void readingCounter() {
        if (Outbox.isInUse()) {
            CurrentThreads.tell(Threads::settleCounts);
        }
    }

    /** The same for a library's. */
    public static void readingMeter() {
        if (Outbox.isInUse()) {
            CurrentThreads.tell(Threads::awaitLines);
        }
    }
}
