package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.Monitor.Place;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An object's monitor, frames and status, with no protocol above them. */
class CellTest {
    private final Site site = new Site(
            inert(Loop.class), inert(Links.class), inert(Membership.class), null, new MonitorNames(new byte[0]));
    private final Strands strands = new Strands(site, inert(Upcalls.class), (_, body) -> new Thread(body));
    private final Strand first = thread(1);
    private final Strand second = thread(2);
    private final Strand third = thread(3);
    private final Cell cell = object("a");

    private Strand thread(int number) {
        return strands.create(new ThreadId(1, number), new Footprint(1));
    }

    private static Cell object(String key) {
        return new Cell(Ref.of("Dock", key), 0, 1, null);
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
        cell.beginHold(first);
        cell.putInLine(third, Place.QUEUED);
        cell.putInLine(second, Place.QUEUED);

        assertThat(cell.endHold(first)).isSameAs(third);
        cell.beginHold(third);
        assertThat(third.monitors.awaited).isNull();
        assertThat(third.isUrgent()).as("another thread queues behind it").isTrue();
        assertThat(cell.endHold(third)).isSameAs(second);
        assertThat(third.isUrgent()).isFalse();
    }

    @Test
    void aWaiterGetsTheMonitorOnlyOnceItIsNotified() {
        cell.putInLine(second, Place.WAITING);
        cell.beginHold(first);
        assertThat(cell.endHold(first)).isNull();

        cell.beginHold(first);
        cell.putInLine(second, Place.NOTIFIED);
        assertThat(cell.hasWaiters()).isFalse();
        assertThat(cell.endHold(first)).isSameAs(second);
        cell.beginHold(second);
        assertThat(cell.holderNotified).isTrue();
    }

    @Test
    void aThreadCanReleaseAnOuterMonitor() {
        Cell inner = object("b");
        cell.beginHold(first);
        inner.beginHold(first);
        cell.endHold(first);
        assertThat(first.monitors.held).isSameAs(inner);
        assertThat(inner.heldBelow).isNull();
    }

    @Test
    void theUndoerOfAHoldTakesOverItsChanges() {
        cell.beginHold(first);
        cell.addToHold(0b101);
        cell.transferHold(first, second);
        assertThat(cell.touchedBy(second)).isEqualTo(0b101);
        assertThat(cell.touchedBy(first)).isZero();
        assertThat(cell.holdIsVoid).isTrue();
    }

    @Test
    void aFrameOwesItsChangesAgainIfTheirSaveIsNotWritten() {
        Frame frame = cell.push(first);
        frame.written = 0b10;
        cell.frames.cover(List.of(frame));
        frame.markSaved();
        assertThat(frame.touched()).isZero();

        cell.frames.uncover(false);
        assertThat(frame.touched()).isEqualTo(0b10);
        assertThat(cell.frames.anyWatchedOrUnsaved()).isTrue();
    }

    @Test
    void theEndOfARepairDoesNotReviveADiscardedObject() {
        cell.beginRepair();
        cell.discard();
        cell.endRepair();
        assertThat(cell.isDiscarded()).isTrue();
    }

    @Test
    void idleObjectsAreDroppedOldestFirst() {
        IdleCells idle = new IdleCells();
        Cell used = object("b");
        Cell newest = object("c");
        idle.add(cell, 1);
        idle.add(used, 10);
        idle.add(newest, 100);
        idle.remove(used);
        idle.remove(used);
        assertThat(idle.bytes()).isEqualTo(101);
        assertThat(idle.oldest()).isSameAs(cell);
        idle.remove(cell);
        assertThat(idle.oldest()).isSameAs(newest);
    }
}
