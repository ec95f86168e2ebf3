package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.thread.api.Calling;
import dev.weft.thread.api.Locking;
import dev.weft.thread.call.MonitorOps;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.ResidentLocks;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Out;
import java.util.Objects;

/** How {@link ThreadRuntime} implements {@link Locking}. */
interface LockingFacade extends Locking, Calling, Facade {
    @Override
    default void enter(Ref ref) {
        ThreadSegment segment = process().segment();
        CallParts.of(segment).blocks().enter(segment, ref);
    }

    @Override
    default void exit(Ref ref) {
        ThreadSegment segment = Objects.requireNonNull(process().segments().get());
        try {
            CallParts.of(segment).blocks().exit(segment, ref);
        } finally {
            if (segment.death() != null) {
                CallParts.of(segment).fencing().leftBlock(segment, ref);
            }
        }
    }

    @Override
    default void await(Ref ref, long nanos) throws InterruptedException {
        var _ = hasEnded(useMonitor(Op.WAIT, ref, limit(nanos)));
    }

    @Override
    default boolean awaitOrUnwind(Ref ref, long nanos) throws InterruptedException {
        ThreadSegment segment = process().segment();
        return hasEnded(CallParts.of(segment).blocks().awaitOrUnwind(segment, ref, limit(nanos)));
    }

    @Override
    default Wait resumeWait(Frame frame) {
        Reply wait = CallParts.of(frame.segment).calls().resume(frame.segment);
        return wait.isUnwound() ? Wait.GOES_ON : wait.yes() ? Wait.INTERRUPTED : Wait.OVER;
    }

    private static byte[] limit(long nanos) {
        return new Out(10).varint(nanos).toBytes();
    }

    private static boolean hasEnded(Reply wait) throws InterruptedException {
        if (!wait.isUnwound() && wait.yes()) {
            throw new InterruptedException();
        }
        return !wait.isUnwound();
    }

    @Override
    default void signal(Ref ref, boolean all) {
        Attempt attempt = Attempt.current();
        if (attempt != null && attempt.holdsMonitor() && attempt.ref().equals(ref)) {
            attempt.signal(all);
            return;
        }
        ThreadSegment segment = process().segment();
        CallParts.of(segment).blocks().signal(segment, ref, all);
    }

    @Override
    default boolean holds(Ref ref) {
        ThreadSegment segment = process().segments().get();
        return segment != null && segment.holdingMember(ref) != 0;
    }

    @Override
    default long fencingToken(Ref ref) {
        expose();
        return useMonitor(MonitorOps.TOKEN, ref, Reply.EMPTY).number();
    }

    private Reply useMonitor(Op op, Ref ref, byte[] payload) {
        ThreadSegment segment = process().segment();
        return CallParts.of(segment).blocks().use(segment, op, ref, payload);
    }

    @Override
    default void locking() {
        Frame frame = frame();
        if (frame != null) {
            frame.segment.checkStack();
            if (frame.resident.locks().mayHaveOldLocks()) {
                CallParts.of(frame.segment).fencing().awaitOldLocks(frame);
            }
            FrameLocks.locksPrivately(frame);
        }
    }

    @Override
    default void saveBeforeSignal(boolean savesOwn) {
        ThreadSegment segment = process().segment();
        if (segment.death() == null && segment.snapshots() == 0 && !ClassInits.isRunning(Thread.currentThread())) {
            try {
                CallParts.of(segment).unlocked().signalling(Objects.requireNonNull(segment.frame()), savesOwn);
                segment.resume();
            } catch (ThreadFailedError e) {
                Objects.requireNonNull(segment.death()).postponeError(); // the signal may be a handler's clean-up
            }
        }
    }

    @Override
    default void checkpoint() {
        ThreadSegment segment = process().segments().get();
        if (segment != null && segment.frame() != null) {
            segment.frame().locks().endPrivateWait();
            ResidentLocks.noteUse(segment.frame().resident);
        }
        // An initialiser's locks guard none of the call's changes, and its save would wait for threads that wait for
        // the class.
        if (segment != null && segment.death() == null && !ClassInits.isRunning(Thread.currentThread())) {
            try {
                CallParts.of(segment).unlocked().checkpoint(segment);
                segment.resume();
            } catch (ThreadFailedError e) {
                Objects.requireNonNull(segment.death()).postponeError(); // let it unlock; its next poll or call throws
            }
        }
    }

    @Override
    default void pin(int change) {
        ThreadSegment segment = process().segments().get();
        if (segment == null) {
            return;
        }
        CallParts parts = CallParts.of(segment);
        Frame frame = segment.frame();
        try (var _ = process().loop().lock()) {
            segment.ownLocks().count(change);
            if (segment.locks().held() <= 0) {
                parts.residents().unpinAll(segment);
            }
            if (change <= 0 || frame == null || parts.fencing().mayLockIn(segment, frame.resident.ref)) {
                return;
            }
        }
        segment.await(() -> parts.fencing().mayLockIn(segment, frame.resident.ref));
    }
}
