package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;

/** Runs each {@link Op} on the object's owner, on the thread that asked for it. */
final class Operations {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Site site;

    Operations(Site site) {
        this.site = site;
    }

    Reply run(Strand strand, Op op, Route route, byte[] payload) {
        Cell cell = route.cell;
        if (cell == null) {
            return site.shardOperations.run(strand, op, route, payload);
        }
        try {
            return switch (op) {
                case INVOKE -> Reply.done(invoke(strand, cell, route, payload));
                case INVOKE_IN_HOLD -> Reply.done(invokeInHold(strand, cell, route, RemoteHold.Request.read(payload)));
                case ENTER -> {
                    pass(new Entry(strand, cell, true, false));
                    yield Reply.DONE;
                }
                case EXIT -> {
                    site.monitors.exit(strand, cell);
                    yield Reply.DONE;
                }
                case WAIT -> Reply.of(site.monitors.await(strand, cell, new In(payload).varint()));
                case NOTIFY, NOTIFY_ALL -> {
                    strand.await(() -> site.monitors.signal(cell, op == Op.NOTIFY_ALL));
                    yield Reply.DONE;
                }
                case TOKEN -> Reply.of(Reply.Kind.DONE, site.monitors.token(strand, cell));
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
            site.loans.awaitStamp(strand, cell);
        } finally {
            try (var _ = site.loop.lock()) {
                site.meters.served(strand, route.frame, route.sinceNanos);
                site.cells.leave(cell);
            }
        }
    }

    private byte[] invoke(Strand strand, Cell cell, Route route, byte[] request) {
        try {
            Entry entry =
                    new Entry(strand, cell, site.app.isSynchronized(cell.ref, request) && cell.holder != strand, true);
            try {
                Frame frame = begin(entry);
                route.frame = frame;
                Meters.entered(frame);
                byte[] reply;
                try {
                    reply = site.app.invoke(frame, request);
                } finally {
                    end(frame);
                }
                if (frame.resultRefused && entry.holds()) {
                    site.saves.refuse(strand, cell);
                }
                return reply;
            } finally {
                if (entry.holds()) {
                    site.monitors.exit(strand, cell);
                }
            }
        } catch (RuntimeException | Error e) {
            return failure(strand, e);
        }
    }

    /** Gives no bytes, and runs nothing, if the hold is gone. */
    private byte[] invokeInHold(Strand strand, Cell cell, Route route, RemoteHold.Request request) {
        List<TaskGroup> groups;
        try (var _ = site.loop.lock()) {
            groups = request.groups(cell, site.strands.get(request.holder()));
        }
        if (groups == null) {
            return Reply.EMPTY;
        }
        List<TaskGroup> before = TaskGroup.join(groups);
        try {
            return invoke(strand, cell, route, request.call());
        } finally {
            TaskGroup.join(before);
        }
    }

    private byte[] failure(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return site.app.failure(thrown instanceof Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }

    /** Makes a new frame, which the thread must {@link #end}. */
    Frame begin(Entry entry) {
        pass(entry);
        Frame frame = Objects.requireNonNull(entry.strand.frame);
        site.saves.unlocked.entered(frame);
        return frame;
    }

    private void pass(Entry entry) {
        while (entry.stage != Entry.Stage.INSIDE) {
            try {
                entry.strand.await(entry);
                if (entry.stage == Entry.Stage.SAVE) {
                    site.saves.unlocked.holding(entry.strand, entry.cell);
                    entry.stage = Entry.Stage.FRAME;
                }
            } catch (Error e) {
                if (entry.stage == Entry.Stage.MONITOR || entry.stage == Entry.Stage.SAVE) {
                    site.monitors.giveUp(entry.strand, entry.cell);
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
            site.saves.unlocked.returning(frame);
        } finally {
            leave(frame);
        }
    }

    private void leave(Frame frame) {
        Cell cell = frame.cell;
        Strand strand = frame.strand;
        boolean mustStay = frame.body != null && site.app.mustStay(frame.body);
        try (var _ = site.loop.lock()) {
            if (frame.body == cell.body) {
                cell.mustStay = mustStay;
                if (mustStay && strand.pins > 0) {
                    site.cells.pin(strand, cell);
                }
                if (frame.isInHold()) {
                    cell.heldTouched |= cell.holder == null ? 0 : frame.touched();
                } else if (strand.death != null && frame.touched() != 0) {
                    site.rollbacks.stain(strand, cell, frame.touched());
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
            return site.app.load(cell.ref, state, body -> cell.body = body);
        } finally {
            strand.filling = outer;
            strand.loading = wasLoading;
        }
    }

    private Object construct(Strand strand, Cell cell) {
        site.app.initialise(cell.ref);
        Frame frame;
        try (var _ = site.loop.lock()) {
            frame = cell.push(strand);
        }
        try {
            Object body;
            try {
                body = site.app.construct(frame);
            } catch (Throwable e) {
                throw new Thrown(e);
            }
            frame.bind(body);
            site.saves.create(strand, cell);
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
            return site.causality.meet(strand, cell);
        });
        return exists[0];
    }

    /** Frames of the deleting thread go on in the old body, whose changes no longer count. */
    private boolean delete(Strand strand, Cell cell) {
        boolean entered = cell.holder != strand;
        if (entered) {
            site.monitors.enter(strand, cell);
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
                return site.saves.delete(strand, cell);
            } finally {
                try (var _ = site.loop.lock()) {
                    cell.maker = null;
                    cell.wakeSleepers();
                }
            }
        } finally {
            if (entered) {
                site.monitors.exit(strand, cell);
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
