package dev.weft.objects.task;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.PartType;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Deletion;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameSaves;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.TaskGroup;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.reflect.Classes;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.Closeable;
import java.io.StringWriter;
import java.util.Collections;
import java.util.Formatter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a task's changes saved before it lets anyone know that it went on. The save at its end is not enough, since a
 * worker may never end. A call's signals go on to {@link CallSignals}.
 */
public final class TaskSignals {
    private static final Set<Class<?>> IN_MEMORY = Set.of(
            Object.class, StringWriter.class, CharArrayWriter.class, ByteArrayOutputStream.class, StringBuilder.class);

    /** Whether a body has ever given code to another thread in this process. */
    private static volatile boolean any;

    /** The code of a woven class has hooks of its own, so only what it has from the JDK counts. */
    private static final ClassValue<Boolean> SIGNALS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (!Classes.isJdk(type)) {
                return get(type.getSuperclass());
            }
            return (type.getPackageName().equals("java.util") && type != Formatter.class)
                    ? JdkTypes.isConcurrent(type)
                    : !IN_MEMORY.contains(type);
        }
    };

    /** The wrappers that {@link Collections} makes signal if what they wrap does. */
    private static final ClassValue<Boolean> WRAPS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.getNestHost() == Collections.class;
        }
    };

    private TaskSignals() {}

    /** Woven code asks first. */
    public static boolean any() {
        return any || TaskGroup.anyTies();
    }

    static void enable() {
        if (!any) {
            any = true; // each store would take the flag out of every worker's cache
        }
    }

    /** Whether a call on it may tell another thread or the outside anything. */
    public static boolean maySignal(Object via) {
        return SIGNALS.get(via.getClass());
    }

    /** Before the thread signals by a call on that object, or in a way that is not known. */
    public static void publishing(@Nullable Object via, boolean maySend) {
        if (FrameMemo.isInNoFrame()) {
            return;
        }
        if (via == null || SIGNALS.get(via.getClass())) {
            publishingIn(via, maySend && (via == null || CallSignals.carriesMessages(via)));
        } else if (WRAPS.get(via.getClass())) {
            Object wrapped = PartType.behind(via, each -> JdkTypes.isConcurrent(each.getClass()));
            if (wrapped != null) {
                publishingIn(wrapped, maySend && CallSignals.carriesMessages(wrapped));
            }
        }
    }

    /** No other thread can have this {@code StringBuffer} before the calling one next signals. */
    public static void made(Object buffer) {
        Frame frame = FrameMemo.isInNoFrame() ? null : CurrentThreads.frame();
        // What computeIfAbsent makes is published with no further signal.
        if (frame != null
                && frame.segment != null
                && !frame.isInHold()
                && !frame.updates().isInAnEntry()) {
            FrameSaves.noteScratch(frame, buffer);
        }
    }

    /** As {@link #publishing}, for a {@code StringBuffer}. Most are scratch, so only a frame that has something new saves for one. */
    public static void appending(Object buffer) {
        Frame frame = FrameMemo.isInNoFrame() ? null : CurrentThreads.frame();
        if (frame != null
                && (frame.tasks().isVisiting()
                        ? frame.hasSeenChanges() || TaskRun.current().changesUnseen
                        : frame.isExposed() && !frame.isInHold() && frame.hasNewsForSignal())
                && !frame.saves().isScratch(buffer)) {
            publishingIn(buffer, true);
        }
    }

    /**
     * As {@link #publishing}, whatever the object's class. A change to a part is saved by whoever reads it.
     *
     * @param sends whether the signal is one that threads tell each other things by. Its save is never left out
     */
    public static void publishingIn(@Nullable Object via, boolean sends) {
        Threads threads = CurrentThreads.maybe();
        if (threads == null || FrameMemo.isInNoFrame() || Attempt.current() != null) {
            return; // an attempt can get at nothing that another thread can
        }
        Frame frame = threads.frame();
        if (frame != null) {
            boolean isOutside = sends && !frame.isInHold() && (via == null || !isInState(via));
            FrameSaves.signalling(frame, isOutside);
            if (isOutside
                    && via != null
                    && CallSignals.wakes(via)
                    && frame.updates().anyIsTorn()) {
                refuseInUpdate(frame, via);
            }
        }
        if (frame != null && !frame.tasks().isVisiting()) {
            CallSignals.publishing(threads, frame, via);
            return;
        }
        if (via != null && frame != null && isInState(via)) {
            FrameTasks.publish(frame);
            if (HandedParts.canBeAwaited(via)) {
                FrameTasks.wake(frame);
            }
            FrameTasks.failWaitersIfLost(frame);
            return;
        }
        try {
            pausing();
        } finally {
            if (frame != null && !(via instanceof Appendable || via instanceof Closeable)) {
                FrameTasks.failWaitersIfLost(frame);
            }
        }
    }

    /** A container that is half done cannot be saved, and nor can the writes beside it. */
    private static void refuseInUpdate(Frame frame, Object via) {
        if (frame.touched() != 0 && !frame.isDead()) {
            throw new RefusedError("Code without the monitor may not signal by a "
                    + via.getClass().getName()
                    + " while the JDK is reordering or filling a collection, since its writes to "
                    + frame.ref() + " cannot be saved first. Signal after the update.");
        }
    }

    static boolean isInState(Object via) {
        return Identity.of(via) != null || Parts.isClaimed(via);
    }

    /** Before the thread leaves a private lock. That signal cannot be stopped, since an error leaves the lock too. */
    public static void unlocking() {
        try {
            CurrentThreads.tell(Threads::checkpoint);
        } finally {
            Frame frame = any ? CurrentThreads.frame() : null;
            if (frame != null) {
                FrameTasks.failWaitersIfLost(frame);
            }
        }
    }

    /** The calling code may change a part that no hook names. A task then saves before its next signal. */
    public static void changingUnseen() {
        if (any) {
            TaskRun.current().changesUnseen = true;
        }
    }

    /** Before the thread may block, or hand work on. */
    public static void pausing() {
        Threads threads = CurrentThreads.maybe();
        Frame frame = threads == null ? null : threads.frame();
        if (threads != null && frame != null && frame.tasks().isVisiting()) {
            TaskRun run = TaskRun.current();
            if (!run.onlyReadsIn(frame)) {
                Deletion.refuseLateChanges(frame);
                threads.checkpoint();
                FrameTasks.failIfPutOff(frame);
                run.saved(frame);
            }
            CurrentThreads.tell(
                    CurrentThreads.POLL); // a dead thread has saved nothing, and the checkpoint does not say so
        } else {
            HandedParts leftBehind =
                    frame == null && any && ThreadLocals.areInUse() ? TaskRun.current().leftBehind : null;
            if (leftBehind != null) {
                leftBehind.refuseToWait();
            }
            Parts.memoiseFrame();
        }
    }
}
