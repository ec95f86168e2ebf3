package dev.weft.thread.state;

import dev.weft.thread.jvm.WriteBarrier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the changes that a call's code announces to the {@link Observer}, which must know them while another thread holds the
 * monitor, saves or has failed. It has no state. All of it runs on the frame's own thread, without the lock.
 */
public final class FrameReports {
    /** Hears, on a frame's own thread, of changes that the frame's code is about to make. */
    public interface Observer {
        /** The frame is about to make its first mark, and another thread may hold the monitor. */
        void beginBesideHolder(Frame frame);

        /** The thread is about to run code in a plain object that the proof does not cover. */
        void endingPlain(ThreadSegment segment, ResidentObject resident);

        /** The frame is a watched call, and is about to get at the parts of these fields. */
        void reaching(Frame frame, long fields);

        void changing(Frame frame, @Nullable Object target);

        void caching(Frame frame, Object target);

        void assigning(Frame frame, long field, @Nullable Object value);

        void assigningUnseen(Frame frame, long fields);

        /** The frame has just assigned these fields, and its caller may have its error. */
        void assignedLate(Frame frame, long fields);

        void changedLate(Frame frame, Object target);

        /** The frame has begun a step of a parallel stream, whose caller may have its error. */
        void beganLate(Frame step);

        /** The frame may start its first parallel stream, and its caller may have its error. */
        void forkedLate(Frame frame);
    }

    private FrameReports() {}

    private static Observer observer(Frame frame) {
        return frame.segment.upcalls.observer();
    }

    /** The calling thread is about to run code in the object that the proof does not cover. It may wait for others there to stop. */
    public static void endingPlain(ResidentObject resident) {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        if (segment != null) {
            segment.upcalls.observer().endingPlain(segment, resident);
        }
        resident.endPlain();
    }

    /** Whether the call may have to report an assignment. */
    public static boolean areWanted(Frame frame) {
        return WriteBarrier.armed != 0 || frame.isBesideHolder();
    }

    /** The call is about to get at the parts of these fields, and has not marked them yet. */
    static void reaching(Frame frame, long fields) {
        watchIfBesideHolder(frame);
        watchParts(frame, fields & ~frame.reachable());
    }

    /** If the call is watched, notes how these fields are before it can change their parts. */
    public static void watchParts(Frame frame, long fields) {
        if (frame.saves().log() != null
                && fields != 0
                && !frame.isInHold()
                && !frame.tasks().isUndone()) {
            observer(frame).reaching(frame, fields);
        }
    }

    /** A frame needs no watch until its first mark, and one that only passes through or takes the monitor never does. */
    private static void watchIfBesideHolder(Frame frame) {
        if (frame.isBesideHolder()
                && frame.saves().log() == null
                && frame.touched() == 0
                && !frame.isInHold()
                && !frame.onlyReads()) {
            observer(frame).beginBesideHolder(frame);
        }
    }

    /** The call is about to change the target, which may be a part of the state. Null stands for one that is not known. */
    public static void changing(Frame frame, @Nullable Object target) {
        if (frame.segment != null) {
            frame.failure().changing();
            observer(frame).changing(frame, target);
        }
    }

    /** The call gives objects to code whose changes no hook reports, now or later. */
    public static void hidingParts(Frame frame) {
        if (frame.reachable() != 0) {
            FrameSaves.hide(frame, frame.reachable());
        }
    }

    /** A getter in the call keeps a result in the target. */
    public static void caching(Frame frame, Object target) {
        if (frame.segment != null) {
            observer(frame).caching(frame, target);
        }
    }

    /** The call is about to give one field of the body this value. */
    public static void assigning(Frame frame, long field, @Nullable Object value) {
        if (frame.segment != null) {
            watchIfBesideHolder(frame);
            observer(frame).assigning(frame, field, value);
        }
    }

    /** The call may assign these fields in a way that does not show the values. This marks them too. */
    public static void assigning(Frame frame, long fields) {
        frame.read |= fields;
        if (frame.segment != null) {
            watchIfBesideHolder(frame);
            observer(frame).assigningUnseen(frame, fields);
        }
        frame.written |= fields;
    }

    /** The frame has just been tied to the call that it runs a step or a task for, if there is one. */
    public static void beganStep(Frame frame) {
        if (FrameTasks.originOf(frame) != frame && FrameFailure.mayHaveFailed(FrameTasks.originOf(frame))) {
            observer(frame).beganLate(frame);
        }
    }

    static void forked(Frame frame) {
        if (FrameFailure.isSuspected(frame)) {
            observer(frame).forkedLate(frame);
        }
    }

    /** The call has just assigned these fields. Its thread may have died since the check that came before the store. */
    public static void assigned(Frame frame, long fields) {
        if (FrameFailure.isSuspected(frame)) {
            observer(frame).assignedLate(frame, fields);
        }
    }

    /** The same, after a change to the target. */
    public static void changed(Frame frame, Object target) {
        if (FrameFailure.isSuspected(frame)) {
            observer(frame).changedLate(frame, target);
        }
    }
}
