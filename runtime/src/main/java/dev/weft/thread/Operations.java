package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;

/** Runs each {@link Op} on the object's owner, on the thread that asked for it. */
final class Operations {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Site site;
    private final Application app;
    private final Strands strands;
    private final Cells cells;
    private final Loans loans;
    private final Causality causality;
    private final Monitors monitors;
    private final Saves saves;
    private final UnlockedWrites unlocked;
    private final Rollbacks rollbacks;
    private final ShardOperations shardOperations;
    private final Meters meters;

    Operations(
            Site site,
            Application app,
            Strands strands,
            Cells cells,
            Loans loans,
            Causality causality,
            Monitors monitors,
            Saves saves,
            UnlockedWrites unlocked,
            Rollbacks rollbacks,
            ShardOperations shardOperations,
            Meters meters) {
        this.site = site;
        this.app = app;
        this.strands = strands;
        this.cells = cells;
        this.loans = loans;
        this.causality = causality;
        this.monitors = monitors;
        this.saves = saves;
        this.unlocked = unlocked;
        this.rollbacks = rollbacks;
        this.shardOperations = shardOperations;
        this.meters = meters;
    }

    Reply run(Strand strand, Op op, Route route, byte[] payload) {
        Cell cell = route.cell;
        if (cell == null) {
            return shardOperations.run(strand, op, route, payload);
        }
        try {
            return switch (op) {
                case INVOKE, INVOKE_EXISTING -> Reply.done(invoke(strand, cell, route, payload));
                case INVOKE_IN_HOLD -> Reply.done(invokeInHold(strand, cell, route, RemoteHold.Request.read(payload)));
                case ENTER -> {
                    pass(new Entry(causality, monitors, strand, cell, true, false));
                    yield Reply.DONE;
                }
                case EXIT -> {
                    monitors.exit(strand, cell);
                    yield Reply.DONE;
                }
                case WAIT -> Reply.of(monitors.await(strand, cell, new In(payload).varint()));
                case NOTIFY, NOTIFY_ALL -> {
                    strand.await(() -> monitors.signal(cell, op == Op.NOTIFY_ALL));
                    yield Reply.DONE;
                }
                case TOKEN -> Reply.of(Reply.Kind.DONE, monitors.token(strand, cell));
                case EXISTS -> Reply.of(exists(strand, cell));
                case DELETE -> Reply.of(delete(strand, cell));
                default -> throw new IllegalArgumentException(op + " is for a shard");
            };
        } finally {
            finish(strand, cell, route);
        }
    }

    private void finish(Strand strand, Cell cell, Route route) {
        try {
            loans.awaitStamp(strand, cell);
        } finally {
            try (var _ = site.loop.lock()) {
                meters.served(strand, route.frame, route.foundNanos);
                cells.leave(cell);
            }
        }
    }

    private byte[] invoke(Strand strand, Cell cell, Route route, byte[] request) {
        try {
            Entry entry = new Entry(
                    causality,
                    monitors,
                    strand,
                    cell,
                    app.isSynchronized(cell.ref, request) && cell.holder != strand,
                    true);
            entry.mustExist = route.op == Op.INVOKE_EXISTING;
            try {
                Frame frame = begin(entry);
                route.frame = frame;
                Meters.entered(frame);
                byte[] reply;
                try {
                    reply = app.invoke(frame, request);
                } finally {
                    end(frame);
                }
                if (frame.resultRefused && entry.holds()) {
                    saves.refuse(strand, cell);
                }
                return reply;
            } finally {
                if (entry.holds()) {
                    monitors.exit(strand, cell);
                }
            }
        } catch (Entry.Absent _) {
            return Reply.EMPTY;
        } catch (RuntimeException | Error e) {
            return failure(strand, e);
        }
    }

    /** Gives no bytes, and runs nothing, if the hold is gone. */
    private byte[] invokeInHold(Strand strand, Cell cell, Route route, RemoteHold.Request request) {
        List<TaskGroup> groups;
        try (var _ = site.loop.lock()) {
            groups = request.groups(cell, strands, rollbacks.undoing);
        }
        return groups == null
                ? Reply.EMPTY
                : TaskGroup.serve(groups, () -> invoke(strand, cell, route, request.call()));
    }

    private byte[] failure(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return app.failure(thrown instanceof Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }

    /** Makes a new frame without the monitor, which the thread must {@link #end}. */
    Frame begin(Strand strand, Cell cell) {
        return begin(new Entry(causality, monitors, strand, cell, false, true));
    }

    private Frame begin(Entry entry) {
        pass(entry);
        Frame frame = Objects.requireNonNull(entry.strand.frame);
        unlocked.entered(frame);
        return frame;
    }

    private void pass(Entry entry) {
        while (entry.stage != Entry.Stage.INSIDE) {
            try {
                entry.strand.await(entry);
                if (entry.stage == Entry.Stage.SAVE) {
                    unlocked.holding(entry.strand, entry.cell);
                    entry.stage = Entry.Stage.FRAME;
                }
            } catch (Error e) {
                if (entry.stage == Entry.Stage.MONITOR || entry.stage == Entry.Stage.SAVE) {
                    monitors.giveUp(entry.strand, entry.cell);
                }
                throw e;
            }
            if (entry.makesBody) {
                entry.makesBody = false;
                make(entry.strand, entry.cell);
            }
        }
    }

    /** Saves what the frame wrote without the monitor, and leaves it. */
    void end(Frame frame) {
        try {
            unlocked.returning(frame);
        } finally {
            leave(frame);
        }
    }

    private void leave(Frame frame) {
        Cell cell = frame.cell;
        Strand strand = frame.strand;
        boolean mustStay = frame.body != null && app.mustStay(frame.body);
        try (var _ = site.loop.lock()) {
            if (frame.body == cell.body) {
                cell.mustStay = mustStay;
                if (mustStay && strand.pins > 0) {
                    cells.pin(strand, cell);
                }
                if (frame.isInHold()) {
                    cell.heldTouched |= cell.holder == null ? 0 : frame.touched();
                } else if (strand.death != null && frame.touched() != 0) {
                    rollbacks.stain(strand, cell, frame.touched());
                }
            }
            // Others may read what a dead thread has written until it is undone.
            if (strand.death == null ? !Causality.isApart(frame) : frame.touched() != 0) {
                Causality.part(strand, cell);
            }
            cell.pop(frame);
        }
    }

    /** For the cell's maker: gives it a body, loaded or constructed. */
    private void make(Strand strand, Cell cell) {
        Object body = null;
        try {
            byte[] state = cell.state();
            body = state == null ? construct(strand, cell) : load(strand, cell, state);
        } finally {
            try (var _ = site.loop.lock()) {
                TaskGroup.end(cell, body == null ? TaskGroup.State.UNDONE : TaskGroup.State.RELEASED);
                cell.body = body;
                cell.maker = null;
                cell.loading = false;
                cell.wakeSleepers();
            }
        }
    }

    /** The strand is about to call an object. */
    void calling(Strand strand) {
        Cell cell = strand.filling;
        if (cell != null && !cell.loadCalled) {
            try (var _ = site.loop.lock()) {
                cell.loadCalled = true;
                cell.wakeSleepers();
            }
        }
    }

    private Object load(Strand strand, Cell cell, byte[] state) {
        Cell outer = strand.filling;
        boolean wasLoading = strand.loading;
        strand.filling = cell;
        strand.loading = true;
        try {
            Object loaded = app.load(cell.ref, state, body -> cell.body = body);
            if (app.loaded(loaded)) {
                calling(strand); // its hook counts as a call, so the body stays in the heap for a while
            }
            return loaded;
        } finally {
            strand.filling = outer;
            strand.loading = wasLoading;
        }
    }

    private Object construct(Strand strand, Cell cell) {
        app.initialise(cell.ref);
        Frame frame;
        try (var _ = site.loop.lock()) {
            frame = cell.push(strand);
        }
        try {
            Object body;
            try {
                body = app.construct(frame);
            } catch (Throwable e) {
                throw new Thrown(e);
            }
            frame.bind(body);
            saves.create(strand, cell);
            return body;
        } finally {
            frame.markSaved();
            leave(frame);
        }
    }

    private boolean exists(Strand strand, Cell cell) {
        boolean[] exists = {false};
        strand.await(() -> {
            exists[0] = cell.history != null;
            return causality.meet(strand, cell);
        });
        return exists[0];
    }

    /** Frames of the deleting thread go on in the old body, whose changes no longer count. */
    private boolean delete(Strand strand, Cell cell) {
        boolean entered = cell.holder != strand;
        if (entered) {
            monitors.enter(strand, cell);
        }
        try {
            long deadline = site.loop.nanoTime() + DELETE_WAIT_NANOS;
            strand.await(() -> {
                if (cell.maker == null && cell.saver == null && isAlone(strand, cell)) {
                    cell.maker = strand;
                    return true;
                }
                if (site.loop.nanoTime() - deadline > 0) {
                    throw new RefusedError(cell.ref + " cannot be deleted while another thread waits on it or runs in"
                            + " it. Let those calls end first.");
                }
                return strand.wakeAt(site.loop.nanoTime() + Limits.MILLI);
            });
            try {
                return saves.delete(strand, cell);
            } finally {
                try (var _ = site.loop.lock()) {
                    cell.maker = null;
                    cell.wakeSleepers();
                }
            }
        } finally {
            if (entered) {
                monitors.exit(strand, cell);
            }
        }
    }

    private static boolean isAlone(Strand strand, Cell cell) {
        for (Frame frame = cell.frames; frame != null; frame = frame.next) {
            if (frame.strand != strand) {
                return false;
            }
        }
        return !cell.hasWaiters();
    }

    /** Carries what a constructor threw, checked or not. */
    private static final class Thrown extends RuntimeException {
        private static final long serialVersionUID = 1;

        Thrown(Throwable cause) {
            super("the constructor threw " + cause, cause);
        }
    }
}
