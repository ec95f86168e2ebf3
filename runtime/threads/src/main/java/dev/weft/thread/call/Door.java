package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets calls from the {@link Lobby} into one of the scheduler's queues, in <em>groups</em>. A marker follows each group through that
 * queue, and then makes room for the next. The other calls stand in three lines, each in the order of arrival.
 *
 * <ul>
 *   <li>The calls to an object for which many wait are a <em>crowd</em>. Crowds take turns with the <em>few</em>, so a hot object holds up
 *       no other.
 *   <li>A call that has waited long goes to the <em>backlog</em>. It is dearer from then on, since its origin must be told of it, and
 *       its memory has gone cold. If all calls went that way, overload would lower what the node can do. So the backlog gets only a
 *       share of the turns, and those that no other call wants.
 * </ul>
 *
 * <p>Used under the loop lock.
 */
final class Door implements Loop.Gate {
    /** So many groups may be in the scheduler's queue. */
    static final int GROUPS = 4;

    /** An object with more waiting calls than this has a crowd. */
    static final int FEW = 16;

    static final long RECENT_NANOS = 100 * Limits.MILLI;
    static final int TURNS_PER_BACKLOGS = 8;

    private static final int SHORT_LINE_GROUPS = 4;

    /** Objects are told apart by this many hashes. */
    private static final int SLOTS = 4096;

    /** The backlog stands still while so many from its front may not enter yet. */
    private static final int MOST_ASIDE = 512;

    private static final long ASIDE_NANOS = 10 * Limits.MILLI;

    interface Caller {
        long arrivedNanos();

        /** False once it needs no turn. That is for good. */
        boolean waits();

        /** Asked when its turn has come after a long wait, and until it gives true. */
        default boolean mayEnter() {
            return true;
        }

        /** It still waits, and is about to go to the backlog. */
        default void growsOld() {}

        /** Puts it in the scheduler's queue. */
        void enter(boolean isUrgent);

        /** Comes once, whether or not it has entered. */
        default void leftLine() {}
    }

    private record Place(Caller caller, int slot) {}

    private final Loop loop;
    private final boolean isUrgent;
    private final int group;
    private final ArrayDeque<Place> few = new ArrayDeque<>();
    private final ArrayDeque<Place> crowds = new ArrayDeque<>();
    private final ArrayDeque<Place> backlog = new ArrayDeque<>();
    private List<Place> aside = new ArrayList<>();
    private boolean isAsideDue;

    /** By slot, how many wait. It is made when the first does. */
    private int @Nullable [] waiting;

    private int turn;

    /** The calls that have gone through, less the groups whose markers have come. */
    private int ahead;

    Door(Loop loop, boolean isUrgent) {
        this.loop = loop;
        this.isUrgent = isUrgent;
        group = loop.jobsInAGroup();
    }

    /** If so, none waits that could enter. */
    boolean isOpen() {
        return ahead < GROUPS * group;
    }

    /** A call has just been put in the scheduler's queue. */
    void passed() {
        if (++ahead % group != 0) {
            return;
        }
        if (isUrgent) {
            loop.newThread(this::markerCame, this).start();
        } else {
            loop.submit(this::markerCame, this);
        }
    }

    /** For a door that is not open. */
    void hold(Caller caller, Ref target) {
        ArrayDeque<Place> line = isOld(caller) ? backlog : hasCrowdFor(target) ? crowds : few;
        line.add(new Place(caller, slot(target)));
        count(slot(target), 1);
    }

    boolean hasCrowdFor(Ref target) {
        return waiting != null && waiting[slot(target)] >= FEW;
    }

    private static int slot(Ref target) {
        return (int) target.hash() & (SLOTS - 1);
    }

    private void count(int slot, int change) {
        if (waiting == null) {
            waiting = new int[SLOTS];
        }
        waiting[slot] += change;
    }

    private boolean isOld(Caller caller) {
        return loop.heldNanos() - caller.arrivedNanos() > RECENT_NANOS;
    }

    /** Returns true, as a job that has left its thread as good as new. */
    private boolean markerCame() {
        try (var _ = loop.lock()) {
            moveOld(few);
            moveOld(crowds);
            ahead -= group;
            letIn();
        }
        return true;
    }

    private void letIn() {
        for (ArrayDeque<Place> line = nextLine(); line != null; line = nextLine()) {
            Place first = line.remove();
            if (line != backlog || isReady(first)) {
                enter(first);
            } else {
                setAside(first);
            }
        }
    }

    /** A short line stays, however slow the node. Or the backlog's calls would make the recent ones wait, and so feed it. */
    private void moveOld(ArrayDeque<Place> line) {
        while (line.size() > SHORT_LINE_GROUPS * group && isOld(line.getFirst().caller)) {
            Place old = line.remove();
            if (old.caller.waits()) {
                old.caller.growsOld();
            }
            if (old.caller.waits()) {
                backlog.add(old);
            } else {
                enter(old);
            }
        }
    }

    private @Nullable ArrayDeque<Place> nextLine() {
        if (!isOpen()) {
            return null;
        }
        turn = (turn + 1) % TURNS_PER_BACKLOGS;
        ArrayDeque<Place> recent = crowds.isEmpty() || (!few.isEmpty() && turn % 2 == 0) ? few : crowds;
        if ((turn == 0 || recent.isEmpty()) && !backlog.isEmpty() && aside.size() < MOST_ASIDE) {
            return backlog;
        }
        return recent.isEmpty() ? null : recent;
    }

    private static boolean isReady(Place place) {
        return !place.caller.waits() || place.caller.mayEnter();
    }

    /** One that no longer waits only gives up its place. */
    private void enter(Place place) {
        count(place.slot, -1);
        place.caller.leftLine();
        if (place.caller.waits()) {
            loop.heldBack(loop.heldNanos() - place.caller.arrivedNanos());
            place.caller.enter(isUrgent);
            passed();
        }
    }

    private void setAside(Place place) {
        aside.add(place);
        if (!isAsideDue) {
            isAsideDue = true;
            loop.schedule(ASIDE_NANOS, this::reviewAside);
        }
    }

    /** Those that are ready go back to the backlog's front. */
    private void reviewAside() {
        isAsideDue = false;
        List<Place> places = aside;
        aside = new ArrayList<>();
        List<Place> ready = new ArrayList<>();
        for (Place place : places) {
            if (isReady(place)) {
                ready.add(place);
            } else {
                setAside(place);
            }
        }
        ready.reversed().forEach(backlog::addFirst);
        letIn();
    }

    // It is the gate of its markers.

    @Override
    public boolean isUrgent() {
        return isUrgent;
    }

    @Override
    public boolean tryMount() {
        return true;
    }

    @Override
    public void unmounted() {}
}
