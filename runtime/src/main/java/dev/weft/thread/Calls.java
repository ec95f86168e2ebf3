package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.thread.Message.Call;
import dev.weft.thread.Message.Return;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes a thread to an object's owner and back. A member that does not own the object redirects the caller and never
 * forwards, since a forwarder would be outside the footprint.
 */
final class Calls {
    private final Site site;
    private final Application app;
    private final Meters meters;
    private final Strands strands;
    private final Cells cells;
    private final Loans loans;
    private final Ledger ledger;
    private final Causality causality;
    private final UnlockedWrites unlocked;
    private final Operations operations;
    private final Heads heads;
    private final Pieces pieces;
    private final Fence fence;
    private final Joins joins;
    private final QueueReports queueReports;

    Calls(
            Site site,
            Application app,
            Meters meters,
            Strands strands,
            Cells cells,
            Loans loans,
            Ledger ledger,
            Causality causality,
            UnlockedWrites unlocked,
            Operations operations,
            Heads heads,
            Pieces pieces,
            Fence fence,
            Joins joins,
            QueueReports queueReports) {
        this.site = site;
        this.app = app;
        this.meters = meters;
        this.strands = strands;
        this.cells = cells;
        this.loans = loans;
        this.ledger = ledger;
        this.causality = causality;
        this.unlocked = unlocked;
        this.operations = operations;
        this.heads = heads;
        this.pieces = pieces;
        this.fence = fence;
        this.joins = joins;
        this.queueReports = queueReports;
    }

    /** Runs the operation wherever the object is. The frame that asks for it is paused meanwhile. */
    Reply perform(Strand strand, Op op, Ref ref, byte[] payload) {
        if (op != Op.EXIT) {
            TaskGroup.refuseIfUndone(ref);
            unlocked.calling(strand);
        }
        try {
            return route(strand, op, ref, payload);
        } finally {
            unlocked.resumed(strand);
        }
    }

    private Reply route(Strand strand, Op op, Ref ref, byte[] payload) {
        Route route = new Route(cells, loans, strand, op, ref, strand.waitedMillis);
        strand.waitedMillis = 0;
        if (strand.frame != null) {
            loans.awaitStamp(strand, strand.frame.cell);
        }
        route.begin();
        try {
            for (int bounces = 0; ; bounces++) {
                strand.await(route::find);
                if (route.isHere()) {
                    return operations.run(strand, op, route, payload);
                }
                if (strand.frame != null) {
                    strand.frame.hasRead = false; // it has just met its object
                }
                Reply reply = callOut(strand, route, payload);
                if (isFinal(strand, route, reply, bounces)) {
                    return reply;
                }
            }
        } finally {
            route.end();
            meters.returned(strand.frame, op, route.sinceNanos);
        }
    }

    private static boolean isFinal(Strand strand, Route route, Reply reply, int bounces) {
        if (reply.kind() == Reply.Kind.REFUSED) {
            throw new RefusedError(reply.text());
        }
        if (reply.kind() != Reply.Kind.MOVED) {
            return true;
        }
        route.redirect(reply.number());
        if (bounces > 1) {
            strand.pause(Limits.MILLI); // two members each name the other while an object passes between them
        }
        return false;
    }

    private Reply callOut(Strand strand, Route route, byte[] payload) {
        strand.context = app.context().capture();
        causality.beforeCall(strand, route.owner);
        Strand.Outcall call = depart(strand, route, pieces.sendAhead(strand, route.owner, route.op, payload));
        if (call == null) {
            return Reply.of(Reply.Kind.MOVED, 0);
        }
        try {
            strand.await(call);
            while (!call.answered) {
                serve(strand);
                strand.await(call);
            }
        } finally {
            endCall(strand, route, call);
        }
        app.context().update(strand.context);
        return pieces.whole(strand, route.op, Objects.requireNonNull(call.reply));
    }

    /** Null if the owner has gone meanwhile. */
    private Strand.@Nullable Outcall depart(Strand strand, Route route, byte[] payload) {
        long target = route.owner;
        try (var _ = site.loop.lock()) {
            strand.checkAlive();
            if (site.isGone(target)) {
                return null;
            }
            int before = strand.footprint.size();
            if (!strand.footprint.names(site.self)) {
                strand.footprint.push(site.self, 0);
            }
            Strand.Outcall call = strand.new Outcall(target, before, route.op == Op.ENTER);
            strand.outcall = call;
            int delay = route.delayMillis();
            strand.deps = ledger.unsavedOf(strand.deps);
            Baggage baggage = heads.depart(strand);
            heads.send(
                    strand,
                    target,
                    new Call(strand.id, strand.depth, delay, strand.footprint, baggage, route.op, route.ref, payload));
            return call;
        }
    }

    private void endCall(Strand strand, Route route, Strand.Outcall call) {
        try (var _ = site.loop.lock()) {
            boolean entered = call.enters
                    && call.answered
                    && Objects.requireNonNull(call.reply).kind() == Reply.Kind.DONE;
            strand.outcall = call.outer;
            // A block runs here, so this member stays in the footprint below its monitor; see Strand.popHold.
            strand.footprint.truncate(entered ? call.footprint : call.footprintBefore);
            strand.incoming = null;
            if (entered) {
                strand.footprint.push(call.target, strand.nameOf(route.ref));
            }
        }
    }

    void returned(long from, Return message) {
        pieces.headArrived(message.thread());
        Strand strand = strands.get(message.thread());
        if (strand == null || strand.death != null || strand.outcall == null || strand.outcall.target != from) {
            return;
        }
        strand.outcall.reply = message.reply();
        if (strand.held != null) {
            site.willUse(strand.held.ref); // its release probably comes next
        }
        heads.arrive(strand, message.baggage(), true);
    }

    void called(long from, Call call) {
        pieces.headArrived(call.thread());
        Strand strand = strands.get(call.thread());
        if (strand != null && strand.death != null) {
            return;
        }
        if (fence.goneFrom(call.footprint()) != 0) {
            return; // the caller will see the same eviction
        }
        if (strand == null) {
            strand = strands.create(call.thread(), call.footprint());
        }
        strand.footprint = call.footprint();
        strand.incoming = call;
        site.willUse(call.ref());
        strand.caller = from;
        strand.calledNanos = site.loop.nanoTime();

        Strand visitor = strand;
        Thread fresh = strand.thread == null ? strands.newThread(strand, () -> visit(visitor)) : null;
        heads.arrive(strand, call.baggage(), false);
        if (fresh != null) {
            fresh.start();
        }
    }

    /** The life of a Java thread that was made for an incoming call. It outlasts the call only while pinned. */
    private void visit(Strand strand) {
        try {
            while (serve(strand)) {
                strand.await(() -> strand.incoming != null);
            }
        } catch (ThreadFailedError e) {
            abandon(strand);
        }
    }

    private void abandon(Strand strand) {
        try (var _ = site.loop.lock()) {
            strand.incoming = null;
            strand.thread = null;
        }
    }

    /** Runs the incoming call and sends the head back. Returns whether the strand still needs its Java thread. */
    private boolean serve(Strand strand) {
        Call call = Objects.requireNonNull(strand.incoming);
        long caller = strand.caller;
        int depth = strand.depth;
        strand.depth = call.depth();
        ThreadContext.Attached context = app.context().attach(strand.context);
        Reply reply;
        try {
            byte[] payload = pieces.whole(strand, call.op(), call.payload());
            Route route = takeUp(strand, call);
            reply = route.isHere()
                    ? operations.run(strand, call.op(), route, payload)
                    : Reply.of(Reply.Kind.MOVED, route.owner);
        } catch (RuntimeException | Error e) {
            reply = refusal(strand, e);
        } finally {
            strand.depth = depth;
            strand.context = context == null ? Reply.EMPTY : context.detach();
        }
        return answer(strand, caller, pieces.sendAhead(strand, caller, call.op(), reply));
    }

    private Route takeUp(Strand strand, Call call) {
        Route route = new Route(cells, loans, strand, call.op(), call.ref(), call.delayMillis());
        strand.await(() -> {
            if (strand.incoming != null) {
                strand.incoming = null;
                queueReports.waited(strand.id, route.sinceNanos - strand.calledNanos);
            }
            return route.find();
        });
        return route;
    }

    private static Reply refusal(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return Reply.of(
                Reply.Kind.REFUSED, thrown instanceof RefusedError ? "" + thrown.getMessage() : thrown.toString());
    }

    private boolean answer(Strand strand, long caller, Reply reply) {
        boolean[] stays = {true};
        strand.await(() -> {
            if (!causality.mayReturn(strand, caller)) {
                return false;
            }
            heads.send(strand, caller, new Return(strand.id, heads.depart(strand), reply));
            stays[0] = headLeft(strand);
            return true;
        });
        return stays[0];
    }

    private boolean headLeft(Strand strand) {
        strand.footprint.leave(site.self, strand.outcall == null ? 0 : strand.outcall.footprint);
        if (strand.outcall != null) {
            return true;
        }
        if (strand.pins > 0) {
            joins.watch(strand);
            return true;
        }
        joins.unwatch(strand);
        strand.thread = null;
        if (strand.held == null) {
            strands.remove(strand);
        }
        return false;
    }
}
