package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Moving;
import dev.weft.thread.call.Resumption.ForTails;
import dev.weft.thread.call.Resumption.Outcome;
import dev.weft.thread.call.Resumption.Waiting;
import dev.weft.thread.head.Journey;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Travel;
import dev.weft.thread.monitor.Landing;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs each {@link Resumption} on its object's owner. It makes a frame that is as the stub's was, unwound and with its call or wait open, and
 * then rewinds that as any other.
 */
public final class Resumptions {
    private final Application app;
    private final ResidentObjects residents;
    private final Monitors monitors;
    private final Entries entries;
    private final Invocations invocations;
    private final Calls calls;
    private final Journeys journeys;
    private final Lives lives;

    /** Guarded by the loop lock. */
    private final Map<Ref, Landing> landings = new HashMap<>();

    public Resumptions(
            Application app,
            ResidentObjects residents,
            Monitors monitors,
            Entries entries,
            Invocations invocations,
            Calls calls,
            Journeys journeys,
            Lives lives) {
        this.lives = lives;
        this.journeys = journeys;
        this.app = app;
        this.residents = residents;
        this.monitors = monitors;
        this.entries = entries;
        this.invocations = invocations;
        this.calls = calls;
    }

    /** Under the lock, as is {@link #forget}. */
    public void expect(Landing landing) {
        landings.put(landing.resident.ref, landing);
    }

    public void forget(Landing landing) {
        landings.remove(landing.resident.ref, landing);
    }

    /** As {@link Invocations#invoke}. Part of the method has run, so no error may say that the call had no effect: the thread fails instead. */
    Reply run(Route call) {
        try {
            Resumption request = Resumption.read(call.takePayload());
            if (request.awaited() instanceof ForTails(byte[] reply)) {
                call.reply = finishTails(call.segment, request.frame(), reply);
            } else if (request.awaited() instanceof Waiting) {
                prepareWaiter(call, request);
            } else {
                prepare(call, request);
            }
        } catch (Throwable e) {
            OutOfMemory.inRuntime(e);
            fail(call, e);
            call.thrown = e;
        }
        if (call.thrown != null || call.reply != null) {
            return invocations.leave(call);
        }
        Objects.requireNonNull(call.frame).beginRewinding();
        return invocations.run(call);
    }

    /** They need no object. Its owner is only a node that has been asked whether it has their code. */
    private Reply finishTails(ThreadSegment segment, byte[] travel, byte[] reply) {
        Journey journey;
        try (var _ = segment.loop().lock()) {
            journey = journeys.brought(Travel.read(new In(travel)), 0);
        }
        return journeys.finishTails(segment, journey, Reply.done(reply));
    }

    static void fail(Route call, Throwable thrown) {
        Throwable cause = thrown instanceof BodyMaker.Thrown ? thrown.getCause() : thrown;
        String why = thrown instanceof Entries.Absent
                ? "the object has been deleted, or has lost its new node just as it came"
                : String.valueOf(cause);
        try (var _ = call.segment.loop().lock()) {
            call.segment.kill("its call in " + call.ref + " has moved, and could not be resumed: " + why);
        }
    }

    /** Its usher is to wait for it meanwhile. */
    private void prepareWaiter(Route call, Resumption request) {
        Landing landing;
        try (var _ = call.segment.loop().lock()) {
            landing = landings.get(call.ref);
            if (landing != null) {
                landing.beginUnpacking();
            }
        }
        try {
            prepare(call, request);
        } finally {
            if (landing != null) {
                try (var _ = call.segment.loop().lock()) {
                    landing.endUnpacking();
                }
            }
        }
    }

    private void prepare(Route call, Resumption request) {
        ThreadSegment segment = call.segment;
        Frame frame = enter(call);
        Landing landing = request.awaited() instanceof Waiting ? landingOf(frame, request.term()) : null;
        if (landing == null || !landing.isGuarded()) {
            requireSameObject(frame, request);
        }
        Ref callee = request.awaited() instanceof Outcome outcome ? outcome.callee() : null;
        Calls.Outgoing open = callee == null
                ? calls.begin(segment, Op.WAIT, call.ref, Reply.EMPTY)
                : calls.begin(segment, Op.INVOKE, callee, Reply.EMPTY);
        open.canUnwind = call.canUnwind;
        try {
            app.invoking()
                    .moving()
                    .unpack(
                            frame,
                            request.frame(),
                            callee,
                            landing == null ? takeHold(frame, request.holds()) : landing.berth);
            switch (request.awaited()) {
                case Waiting waiting -> segment.await(() -> rejoin(open, frame.resident, waiting, landing));
                case Outcome outcome -> {
                    segment.enterCall();
                    open.standHere();
                    open.reply = Reply.done(outcome.reply());
                }
                case ForTails _ -> throw new IllegalArgumentException("tails have no frame");
            }
        } catch (Throwable e) {
            frame.skipRewinding();
            calls.end(open);
            throw e;
        }
        call.isSynchronized = request.ownsHold();
        call.holds = request.ownsHold();
    }

    /** An usher keeps a waiter's object from being deleted, and a hold does so for all but its own thread. */
    private void requireSameObject(Frame frame, Resumption request) {
        boolean isSame = request.holds() > 0
                ? !frame.resident.isDeletedInHold()
                : lives.goesBackTo(frame.segment, frame.resident, request.term());
        if (!isSame) {
            throw new Entries.Absent();
        }
    }

    /** An object that has been deleted is not made anew for a stub. */
    private Frame enter(Route call) {
        Route existing = new Route(call.segment, InvocationOps.INVOKE_EXISTING, call.ref, Reply.EMPTY, 0, 0);
        existing.resident = call.resident;
        try {
            Frame frame = entries.begin(existing, false);
            if (call.canUnwind) {
                frame.allowUnwinding(call);
            }
            return frame;
        } finally {
            call.frame = existing.frame;
        }
    }

    /** If the frame has made the hold's first entry, that is this member's to end from now on. Gives what the hold has moved here with. */
    private static Moving.@Nullable Berth takeHold(Frame frame, int holds) {
        ThreadSegment segment = frame.segment;
        try (var _ = segment.loop().lock()) {
            Object berth = segment.edits().berthIn(frame.resident);
            CallChain chain = segment.callChain();
            if (holds > 0 && chain.indexOfHold(segment.monitorName(frame.resident)) == chain.size() - holds) {
                segment.edits().stopHoldingForOthers(frame.resident);
            }
            return (Moving.Berth) berth;
        }
    }

    private @Nullable Landing landingOf(Frame frame, int term) {
        try (var _ = frame.segment.loop().lock()) {
            Landing landing = landings.get(frame.ref());
            return landing != null && landing.resident == frame.resident && landing.term == term ? landing : null;
        }
    }

    /** A step that is always done. */
    private boolean rejoin(Calls.Outgoing open, ResidentObject resident, Waiting waiting, @Nullable Landing landing) {
        boolean isInTime = landing != null && landing.admit(open.segment, waiting.ticket());
        residents.use(resident);
        open.resident = resident;
        open.standHere();
        open.wait = monitors.rejoin(open.segment, resident, waiting.holds(), waiting.nanos(), isInTime);
        return true;
    }
}
