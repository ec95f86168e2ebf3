package dev.weft.thread.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.state.Monitor.Place;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.junit.jupiter.api.Test;

/** An object's monitor, frames and status, with no protocol above them. */
class ResidentObjectTest {
    private final LocalMember local = new LocalMember(
            inert(Loop.class), inert(Links.class), inert(Membership.class), null, new MonitorNames(new byte[0]));
    private final ThreadSegments segments =
            new ThreadSegments(local, inert(Upcalls.class), (_, body) -> new Thread(body));
    private final ThreadSegment first = thread(1);
    private final ThreadSegment second = thread(2);
    private final ThreadSegment third = thread(3);
    private final ResidentObject resident = object("a");

    private ThreadSegment thread(int number) {
        return segments.create(new ThreadId(1, number), new CallChain(1));
    }

    private static ResidentObject object(String key) {
        return new ResidentObject(Ref.of("Dock", key), 0, 1, null);
    }

    /** Each method does nothing, and gives 0 or null. */
    private static <T> T inert(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> method.getReturnType() == long.class ? 0L : null));
    }

    @Test
    void theMonitorPassesInOrderOfArrival() {
        resident.beginHold(first);
        resident.putInLine(third, Place.QUEUED);
        resident.putInLine(second, Place.QUEUED);

        assertThat(resident.endHold(first)).isSameAs(third);
        resident.beginHold(third);
        assertThat(third.awaitedMonitor).isNull();
        assertThat(third.isUrgent()).as("another thread queues behind it").isTrue();
        assertThat(resident.endHold(third)).isSameAs(second);
        assertThat(third.isUrgent()).isFalse();
    }

    @Test
    void aThreadThatOthersQueueBehindGoesEarly() {
        ThreadSegment heldUpFew = holdingUp(10, 1);
        ThreadSegment heldUpMany = holdingUp(20, 5);
        resident.beginHold(first);
        resident.putInLine(heldUpFew, Place.QUEUED);
        resident.putInLine(second, Place.QUEUED);
        resident.putInLine(heldUpMany, Place.QUEUED);
        resident.putInLine(third, Place.QUEUED);

        assertThat(resident.queued(9)).containsExactly(heldUpMany, heldUpFew, second, third);
    }

    @Test
    void aStreamOfSuchThreadsKeepsNobodyOut() {
        resident.beginHold(first);
        resident.putInLine(second, Place.QUEUED);
        resident.putInLine(third, Place.QUEUED);

        List<ThreadSegment> holders = new ArrayList<>(List.of(first));
        for (int i = 1; i <= 10; i++) {
            resident.putInLine(holdingUp(100 * i, i), Place.QUEUED);
            holders.add(Objects.requireNonNull(resident.endHold(holders.getLast())));
            resident.beginHold(holders.getLast());
        }

        assertThat(holders.indexOf(second)).isEqualTo(3);
        assertThat(holders.indexOf(third)).isEqualTo(6);
    }

    @Test
    void aThreadThatQueuedAloneIsUrgentOnlyIfOthersDidBefore() {
        resident.beginHold(first);
        resident.putInLine(second, Place.QUEUED);
        resident.beginHold(Objects.requireNonNull(resident.endHold(first)));
        assertThat(second.isUrgent()).isFalse();

        resident.putInLine(third, Place.QUEUED);
        resident.beginHold(Objects.requireNonNull(resident.endHold(second)));
        assertThat(third.isUrgent()).isTrue();

        resident.putInLine(first, Place.NOTIFIED);
        resident.beginHold(Objects.requireNonNull(resident.endHold(third)));
        assertThat(third.isUrgent()).isFalse();
        assertThat(first.isUrgent()).as("it only followed its notifier").isFalse();
    }

    /** A thread that has got another monitor, and left that many in its queue. All take numbers from its own on. */
    private ThreadSegment holdingUp(int number, int others) {
        ResidentObject other = object("other-" + number);
        ThreadSegment earlier = thread(number + others + 1);
        other.beginHold(earlier);
        for (int i = 0; i <= others; i++) {
            other.putInLine(thread(number + i), Place.QUEUED);
        }
        ThreadSegment holder = Objects.requireNonNull(other.endHold(earlier));
        other.beginHold(holder);
        return holder;
    }

    @Test
    void aWaiterGetsTheMonitorOnlyOnceItIsNotified() {
        resident.putInLine(second, Place.WAITING);
        resident.beginHold(first);
        assertThat(resident.endHold(first)).isNull();

        resident.beginHold(first);
        resident.putInLine(second, Place.NOTIFIED);
        assertThat(resident.hasWaiters()).isFalse();
        assertThat(resident.endHold(first)).isSameAs(second);
        resident.beginHold(second);
        assertThat(resident.wasHolderNotified()).isTrue();
    }

    @Test
    void aThreadCanReleaseAnOuterMonitor() {
        ResidentObject inner = object("b");
        resident.beginHold(first);
        inner.beginHold(first);
        resident.endHold(first);
        assertThat(first.heldMonitor).isSameAs(inner);
        assertThat(inner.heldBelow).isNull();
    }

    @Test
    void theUndoerOfAHoldTakesOverItsChanges() {
        resident.beginHold(first);
        resident.addToHold(0b101);
        resident.transferHold(first, second);
        assertThat(resident.touchedBy(second)).isEqualTo(0b101);
        assertThat(resident.touchedBy(first)).isZero();
        assertThat(resident.holdIsVoid()).isTrue();
    }

    @Test
    void aFrameOwesItsChangesAgainIfTheirSaveIsNotWritten() {
        Frame frame = resident.push(first);
        frame.written = 0b10;
        resident.frames.cover(List.of(frame));
        frame.markSaved();
        assertThat(frame.touched()).isZero();

        resident.frames.uncover(false);
        assertThat(frame.touched()).isEqualTo(0b10);
        assertThat(resident.frames.anyWatchedOrUnsaved()).isTrue();
    }

    @Test
    void anOrdinaryCallMakesNoLazyPart() {
        resident.beginMaking(first, ResidentBody.Making.LOADING);
        resident.setBody(new Object());
        resident.endMaking();
        resident.beginHold(first);
        resident.holdBegun();
        Frame frame = resident.push(first);
        frame.reach(0b01);
        frame.fill(0b10);
        FrameReports.assigned(frame, 0b100);
        frame.pause();
        frame.unpause();
        frame.markSaved();
        resident.pop(frame);
        resident.endHold(first);

        assertThat(new Object[] {frame.saves, frame.updates, frame.tasks, frame.locks, frame.failure})
                .containsOnlyNulls();
        assertThat(new Object[] {resident.loan, resident.entrants, resident.locks, resident.refusal, resident.idleLink})
                .containsOnlyNulls();
    }

    @Test
    void theLoserOfARaceToMakeAPartGetsTheWinners() {
        Frame frame = resident.push(first);
        var field = AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameTasks.class, "tasks");
        FrameTasks part = LazyPart.of(frame, field, () -> {
            FrameTasks.fork(frame); // another writer comes between the check and the store
            return FrameTasks.NONE;
        });
        assertThat(part).isSameAs(frame.tasks());
        assertThat(part.hasForked()).isTrue();
    }

    @Test
    void idleObjectsAreDroppedOldestFirst() {
        IdleObjects idle = new IdleObjects();
        ResidentObject used = object("b");
        ResidentObject newest = object("c");
        idle.add(resident, 1);
        idle.add(used, 10);
        idle.add(newest, 100);
        idle.remove(used);
        idle.remove(used);
        assertThat(idle.bytes()).isEqualTo(101);
        assertThat(idle.oldest()).isSameAs(resident);
        idle.remove(resident);
        assertThat(idle.oldest()).isSameAs(newest);
    }
}
