package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.check.record.Ids;
import java.util.Arrays;

/**
 * A counter that remembers how it got its value. Its journal keeps each write until some client has it on record, so
 * the judge learns the fate of every write, also those of failed threads, and the state stays small.
 *
 * <p>It is plain, so most of its calls need no thread. {@link GeneralCell} and {@link LargeCell} take the other paths.
 */
@Shared
public class Cell {
    private static final int ENTRY = 3;
    private static final int ENTRIES_PER_VIEW = 64;

    private long version;
    private long lastWrite;
    private long digest;
    /** The newest writes, as in {@code Event.Saw}. */
    private long[] journal = {};
    /** The operation inside the monitor, so 0 at every release. */
    private long holder;
    /** A holder that another found inside. Stays set, so that it is reported even if the finder fails. */
    private long clash;

    /** What a thread saw of a cell. */
    record View(
            int cell,
            long version,
            long write,
            boolean own,
            long first,
            long[] journal,
            long clash,
            long digest,
            boolean isWhole) {}

    /** What the rest of a plan brings back, with the last write that it released, and how many {@link Courier}s it has come back through. */
    record Trip(View[] views, long released, boolean sawOwnWrite, int couriers) {
        Trip carried() {
            return new Trip(views, released, sawOwnWrite, couriers + 1);
        }
    }

    /**
     * Does a plan from this step on.
     *
     * @param saw a released write that the thread has read, or 0
     * @param released the last write that it has released, or 0
     */
    Trip visit(Route route, int step, long saw, long released) {
        Route.Stop stop = route.stops().get(step);
        long write = stop.write();
        View view;
        long seen;
        synchronized (this) {
            seen = lastWrite == 0 ? saw : lastWrite;
            if (stop.writes()) {
                open(route.op());
            }
            if (stop.held()) {
                Trip rest = onward(route, step, seen, released);
                rest.views()[step] = stop.writes() ? close(stop, saw, rest.released()) : view(stop, false);
                return new Trip(
                        rest.views(), stop.writes() ? write : rest.released(), rest.sawOwnWrite(), rest.couriers());
            }
            view = stop.writes() ? close(stop, saw, released) : view(stop, false);
        }
        Trip rest = onward(route, step, seen, stop.writes() ? write : released);
        rest.views()[step] = view;
        return rest;
    }

    private Trip onward(Route route, int step, long saw, long released) {
        if (step + 1 < route.stops().size()) {
            int more = route.couriers() - 1;
            return more < 0
                    ? route.cell(step + 1).visit(route, step + 1, saw, released)
                    : route.courier(step + 1, more).carry(route, step + 1, more, saw, released);
        }
        return new Trip(
                new View[step + 1],
                released,
                !route.callsBack() || route.cell(0).isHeldBy(route.op()),
                0);
    }

    /** Writes the cells from this step to the last one given, in a transaction. Returns that one's version. */
    synchronized long book(Route route, int step, int last, long saw, boolean declines) {
        long seen = lastWrite == 0 ? saw : lastWrite;
        open(route.op());
        append(route.stops().get(step), saw, 0);
        if (step < last) {
            return route.cell(step + 1).book(route, step + 1, last, seen, declines);
        }
        if (declines) {
            throw new Bookings.Declined();
        }
        return version;
    }

    synchronized void open(long op) {
        if (holder != 0) {
            clash = holder;
        }
        holder = op;
    }

    /** As {@link #open}. Returns the cell's node. */
    synchronized String openAndLocate(long op) {
        open(op);
        return Weft.nodeName();
    }

    synchronized boolean isHeldBy(long op) {
        return holder == op;
    }

    synchronized View close(Route.Stop stop, long saw, long followed) {
        append(stop, saw, followed);
        return view(stop, true);
    }

    private void append(Route.Stop stop, long saw, long followed) {
        long write = stop.write();
        int recorded = Math.clamp(stop.recorded() - firstVersion() + 1, 0, journal.length / ENTRY);
        journal = Arrays.copyOfRange(journal, recorded * ENTRY, journal.length + ENTRY);
        journal[journal.length - 3] = write;
        journal[journal.length - 2] = saw;
        journal[journal.length - 1] = followed;
        version++;
        lastWrite = write;
        digest = takeIn(stop.cell(), digest, write);
        holder = 0;
    }

    /** Runs for each write, and gives the next digest. */
    long takeIn(int cell, long digest, long write) {
        return digest * Ids.DIGEST_FACTOR + write;
    }

    /** Whether the parts that a subclass adds fit together. */
    boolean isWhole() {
        return true;
    }

    synchronized View readAll(int cell) {
        return new View(cell, version, lastWrite, false, firstVersion(), journal, clashOrHolder(), digest, isWhole());
    }

    private View view(Route.Stop stop, boolean own) {
        long[] oldest = Arrays.copyOf(journal, Math.min(journal.length, ENTRIES_PER_VIEW * ENTRY));
        return new View(
                stop.cell(), version, lastWrite, own, firstVersion(), oldest, clashOrHolder(), digest, isWhole());
    }

    private long clashOrHolder() {
        return clash != 0 ? clash : holder;
    }

    private long firstVersion() {
        return version - journal.length / ENTRY + 1;
    }
}
