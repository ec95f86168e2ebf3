package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentBody.Making;
import dev.weft.thread.state.ResidentEntrants;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives an object its body, loaded or constructed, on the thread that has become its maker. */
public final class BodyMaker {
    /**
     * The one way in which making a body fails. It carries what was thrown, checked or not, so that the runtime cannot
     * take that for a refusal or a cancellation of its own.
     */
    static final class Thrown extends RuntimeException {
        private static final long serialVersionUID = 1;

        Thrown(Throwable cause) {
            super("the object could not be loaded or constructed", cause);
        }
    }

    /** Each of many threads that meet a cold object may load it ahead, and all but one in vain. */
    private static final int MOST_BYTES_AHEAD = 16 << 10;

    /** Loads that are nested this deep go no further, whatever that costs. */
    private static final int DEEP_CALLS = 100;

    private final LocalMember local;
    private final Application app;
    private final Saves saves;
    private final Frames frames;
    private final Migration migration;

    public BodyMaker(LocalMember local, Application app, Saves saves, Frames frames, Migration migration) {
        this.local = local;
        this.app = app;
        this.saves = saves;
        this.frames = frames;
        this.migration = migration;
    }

    /**
     * Loads a small state before the thread enters, and without becoming the maker. That spares nearly every call on a cold object a
     * step. The body counts only if the object then still has that state and no other body. Null if it takes a maker.
     *
     * @throws Thrown if a class of the state cannot be initialised
     */
    @Nullable
    Object maybeLoadAhead(ThreadSegment segment, ResidentObject resident, byte[] state) {
        if (state.length > MOST_BYTES_AHEAD
                || segment.isInsideLoad()
                || segment.transaction() != null
                || migration.mayRefuseToOpen()) {
            return null;
        }
        ResidentObject outer = segment.loadingHere();
        segment.setLoading(resident, true); // a static initialiser may run
        try {
            return app.lifecycle().maybeLoadAhead(resident.ref, state, segment::setBodyAhead);
        } catch (Throwable e) {
            OutOfMemory.inRuntime(e);
            throw new Thrown(e);
        } finally {
            segment.setBodyAhead(null);
            segment.setLoading(outer, false);
        }
    }

    /** Runs a load whose body belongs to no resident object yet. The function is given what takes the body before that is filled. */
    public <T> T loadApart(ThreadSegment segment, Ref ref, Function<Consumer<Object>, T> load) {
        ResidentObject apart = new ResidentObject(ref, 0, 0, null);
        segment.setLoading(apart, true);
        try {
            return load.apply(apart::setBody);
        } finally {
            segment.setLoading(null, false);
        }
    }

    void make(ThreadSegment segment, ResidentObject resident) {
        Object body = null;
        try {
            body = resident.making() == Making.CONSTRUCTING ? construct(segment, resident) : reload(segment, resident);
        } catch (Thrown e) {
            throw e;
        } catch (Throwable e) {
            OutOfMemory.inRuntime(e);
            throw new Thrown(e);
        } finally {
            try (var _ = local.loop.lock()) {
                if (body == null || segment.death() != null) {
                    giveUp(segment, resident);
                } else {
                    finish(resident, body);
                }
                resident.endMaking();
            }
        }
    }

    /** Under the lock, before the making ends. A thread that was let in might be ending the body's plainness unseen. */
    public void finish(ResidentObject resident, Object body) {
        resident.setBody(body);
        if (!resident.entrants().hasLetIn()
                && resident.frames.first() == null
                && app.lifecycle().keepPlain(body, resident)) {
            resident.beginPlain();
        }
    }

    /**
     * The half-made body goes, with all that is unsaved in it. So a dead maker's hold leaves nothing to undo. Those who were
     * let in fail.
     */
    private static void giveUp(ThreadSegment maker, ResidentObject resident) {
        String reason = "it was inside " + resident.ref + ", which could not be loaded or constructed";
        for (Frame frame : resident.frames.all()) {
            if (frame.segment != maker && frame.maybeBody() == resident.body()) {
                frame.segment.kill(reason);
            }
        }
        if (resident.entrants().hasLetIn() && resident.holder() != null && resident.holder() != maker) {
            resident.holder().kill(reason);
        }
        resident.dropBody();
    }

    /** The segment is about to call an object. */
    public static void calling(ThreadSegment segment) {
        ResidentObject resident = segment.loadingHere();
        if (resident != null && !resident.isCostlyToLoad()) {
            try (var _ = segment.loop().lock()) {
                resident.markCostlyToLoad();
            }
        }
    }

    /** A call from outside is about to run. Returns the state of a body that is being constructed, if it can be saved. */
    byte @Nullable [] entering(Frame call) {
        if (call.resident.maker() == null || call.resident.making() != Making.CONSTRUCTING) {
            return null;
        }
        try {
            return app.encoding().save(call.body());
        } catch (RefusedError | ConcurrentModificationException _) {
            return null; // the call then counts as a change if it reaches any part
        }
    }

    /**
     * A call from outside is about to return. If it has come into a body that is not yet saved like any other, its changes
     * must not depend on how the making ends: its caller will build on them. A save makes the object exist as it stands,
     * so a call that has only read makes none.
     *
     * @param unfinished what {@link #entering} gave
     */
    void returning(Frame call, byte @Nullable [] unfinished) {
        ResidentObject resident = call.resident;
        ThreadSegment segment = call.segment;
        if (resident.maker() == null
                || call.touched() == 0
                || resident.entrants().helpsToMake()) {
            return;
        }
        boolean savesNow;
        try (var _ = local.loop.lock()) {
            savesNow = resident.making() == Making.CONSTRUCTING && !(resident.isDeletedInHold() && call.isInHold());
            if (resident.making() == Making.LOADING) {
                ResidentEntrants.markLetIn(resident);
                if (resident.maker() != segment && (call.written != 0 || !segment.isInsideLoad())) {
                    segment.kill("it may have changed " + resident.ref + ", whose state could not be read to the end"
                            + " before this thread went on");
                }
            }
        }
        if (savesNow && (call.written != 0 || unfinished == null || !Arrays.equals(unfinished, entering(call)))) {
            app.lifecycle().savingUnfinished(call.body());
            saves.saveMade(segment, resident);
        }
    }

    /**
     * For a call that a load makes to one of its keys. Null unless it can be answered without making the body, which would
     * call that object's keys in turn; or without waiting for its saver, which may be asking the caller's object the same.
     */
    byte @Nullable [] peek(ThreadSegment segment, ResidentObject resident, byte[] request) {
        boolean isBusy;
        byte[] state;
        try (var _ = local.loop.lock()) {
            // The undoing of another object of the transaction may be asking, and must not get an undone hash.
            isBusy = KeptHold.isAborted(resident)
                    || resident.making() == Making.LOADING
                    || (resident.saver() != null && resident.saver() != segment);
            state = (resident.body() == null || isBusy) && resident.exists() ? resident.state() : null;
            segment.dependOn(resident.deps());
        }
        if (state == null) {
            return null;
        }
        migration.requireOpenable(resident, state);
        return app.invoking().peek(resident.ref, state, request, isBusy || segment.callDepth() > DEEP_CALLS);
    }

    /** What a key would tell a load if the present hold were undone. Null if no hold has changed it, or the saved state cannot say. */
    byte @Nullable [] answerWithoutHold(ResidentObject resident, byte[] request) {
        byte[] state;
        try (var _ = local.loop.lock()) {
            boolean mayDiffer = resident.kept() != null || resident.unreleased() != 0;
            state = mayDiffer && resident.exists() ? resident.state() : null;
        }
        return state == null || !app.invoking().isOptional(request)
                ? null
                : app.invoking().peek(resident.ref, state, request, true);
    }

    private Object reload(ThreadSegment segment, ResidentObject resident) {
        Transaction transaction = segment.transaction();
        return transaction == null
                ? load(segment, resident)
                : transaction.reload(resident, () -> load(segment, resident));
    }

    private Object load(ThreadSegment segment, ResidentObject resident) {
        ResidentObject outer = segment.loadingHere();
        boolean wasLoading = segment.isInsideLoad();
        segment.setLoading(resident, true);
        try {
            byte[] state = Objects.requireNonNull(resident.state());
            migration.requireOpenable(resident, state);
            Object body = wasLoading
                    ? app.lifecycle().loadAsKey(resident.ref, state, resident::setBody)
                    : app.lifecycle().load(resident.ref, state, resident::setBody);
            segment.setLoading(resident, false);
            boolean mayHaveChanged = app.lifecycle().hasComputedFields(body);
            try (var _ = local.loop.lock()) {
                resident.setBody(body);
                mayHaveChanged |= resident.entrants().hasLetIn();
                if (!mayHaveChanged) {
                    resident.beginFinishing();
                }
            }
            if (mayHaveChanged) {
                saves.saveMade(segment, resident);
            }
            runHook(segment, resident, body);
            return body;
        } finally {
            segment.setLoading(outer, wasLoading);
        }
    }

    /** A maker that has the monitor has run nothing else under it, and the hook's writes must not be undone with what follows. */
    private void runHook(ThreadSegment segment, ResidentObject resident, Object body) {
        try {
            if (app.lifecycle().loaded(body)) {
                calling(segment); // its hook counts as a call, so the body stays in the heap for a while
            }
        } catch (Throwable e) {
            throw new Thrown(e);
        } finally {
            Transaction transaction = segment.transaction();
            if (transaction != null) {
                transaction.hookEnded(resident.ref);
            }
            if (resident.holder() == segment && segment.death() == null) {
                saves.release(segment, resident);
            }
        }
    }

    private Object construct(ThreadSegment segment, ResidentObject resident) {
        app.lifecycle().initialise(resident.ref);
        Frame frame;
        try (var _ = local.loop.lock()) {
            frame = resident.push(segment);
        }
        try {
            Object body;
            try {
                body = app.lifecycle().construct(frame);
            } catch (Throwable e) {
                unmake(segment, resident);
                throw new Thrown(e);
            }
            frame.bind(body);
            if (!joinsDeletingHold(segment, resident)) {
                saves.saveMade(segment, resident);
            }
            return body;
        } finally {
            frame.markSaved();
            frames.leave(frame);
        }
    }

    /** Whether the new body is saved or undone with the hold that deleted the old one. That may be releasing just now. */
    private static boolean joinsDeletingHold(ThreadSegment segment, ResidentObject resident) {
        if (!resident.isDeletedInHold() && !resident.hasState()) {
            return false;
        }
        boolean[] joins = {false};
        segment.await(() -> {
            if (resident.saver() != null) {
                return resident.sleep(segment);
            }
            joins[0] = resident.isDeletedInHold();
            if (joins[0]) {
                resident.beginFinishing();
            }
            return true;
        });
        return joins[0];
    }

    /** A constructor that throws leaves no object, unless another thread has used that. */
    private void unmake(ThreadSegment segment, ResidentObject resident) {
        if (resident.exists()
                && !resident.isDeletedInHold()
                && !resident.entrants().hasLetIn()
                && segment.death() == null) {
            saves.delete(segment, resident);
        }
    }
}
