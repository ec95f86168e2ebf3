package dev.weft.objects.lines;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.task.TaskSignals;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Line;
import dev.weft.thread.api.Threads;
import dev.weft.thread.causality.Outbox;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.state.Frame;
import dev.weft.values.reflect.Classes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call in woven code that logs a line or changes a counter. Its operands are the receiver, and then the arguments. */
public final class LineSite {
    private final Class<?> caller;
    private final MethodType type;

    /** Takes the operands as an array. */
    private final MethodHandle target;

    /** Null for a counter. */
    private final @Nullable Levels levels;

    private final StackTraceElement place;

    /** As {@link #target}, but the logger finds the site's place on its stack. Null until a line has been put off. */
    private volatile @Nullable MethodHandle fromPlace;

    public LineSite(Class<?> caller, MethodHandle target, @Nullable Levels levels, StackTraceElement place) {
        this.caller = caller;
        this.type = target.type();
        this.target = target.asFixedArity()
                .asSpreader(Object[].class, type.parameterCount())
                .asType(MethodType.methodType(void.class, Object[].class));
        this.levels = levels;
        this.place = place;
    }

    /** True if the call is dealt with. Otherwise the woven code makes it, as any other that may reach the outside. */
    public boolean tell(@Nullable Object[] operands) throws Throwable {
        Object receiver = operands[0];
        Threads threads = CurrentThreads.maybe();
        if (threads == null || receiver == null || (FrameMemo.isExposed() && !Outbox.isInUse())) {
            return false;
        }
        if (levels != null && Levels.isTrusted(receiver) && levels.isOff(threads, operands)) {
            return true;
        }
        Frame frame = threads.frame();
        if (frame == null
                || frame.segment == null
                || !frame.segment.mayPutOff()
                || mayHoldOutsideLock(frame)
                || !mayPutOff(receiver, operands)) {
            if (Outbox.isInUse()) {
                threads.awaitLines(); // so that it does not pass an earlier holder's line
            }
            return false;
        }
        Line line = levels == null
                ? new Count(this, operands)
                : new Logged(this, Arguments.fix(type, operands), LogContext.capture(threads, frame, caller));
        TaskSignals.publishing(null, false); // it may tell of a write without the monitor
        threads.putOff(frame, line);
        return true;
    }

    /**
     * Whether code below the frame has reached outside, and so may hold a lock that the line needs, as {@code System.out.format} does.
     * The thread would wait for its line before it gave that up. A started thread's own code is outside, but a timer's has none.
     */
    private static boolean mayHoldOutsideLock(Frame frame) {
        Frame outermost = frame;
        while (outermost.outer != null) {
            outermost = outermost.outer;
            if (outermost.isExposed()) {
                return true;
            }
        }
        return frame.segment.isStarted()
                && !(outermost.hasBody()
                        && Identity.require(outermost.body()).type.timerMethod.equals(outermost.method()));
    }

    private boolean mayPutOff(Object receiver, @Nullable Object[] operands) {
        return !ClassInits.isRunning(Thread.currentThread())
                && (levels == null
                        ? !Parts.isClaimed(receiver)
                        : Levels.isTrusted(receiver) && Arguments.canBeFixed(type, operands));
    }

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Count(LineSite site, @Nullable Object[] operands) implements Line {
        @Override
        public boolean isQuick() {
            return Classes.isJdk(Objects.requireNonNull(operands[0]).getClass());
        }

        @Override
        public void run() {
            call(site.target, operands);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Logged(LineSite site, @Nullable Object[] operands, LogContext context) implements Line {
        @Override
        public boolean isQuick() {
            return false;
        }

        @Override
        public void run() {
            context.run(() -> call(site.fromPlace(), operands));
        }
    }

    private MethodHandle fromPlace() {
        MethodHandle known = fromPlace;
        if (known == null) {
            known = Places.calling(place, target);
            fromPlace = known;
        }
        return known;
    }

    private static void call(MethodHandle handle, @Nullable Object[] operands) {
        try {
            handle.invokeExact(operands);
        } catch (Throwable thrown) {
            throw SharedClasses.rethrow(thrown);
        }
    }
}
