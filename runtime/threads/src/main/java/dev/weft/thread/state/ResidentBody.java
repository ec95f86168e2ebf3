package dev.weft.thread.state;

import dev.weft.thread.base.Retention;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's <em>body</em>, which is the application's instance, and the thread that is making or deleting it. This is a layer of
 * every {@link ResidentObject}, since a small object that is seldom used is loaded for each call. Guarded by the loop lock, but the
 * maker names the body without it.
 */
public abstract sealed class ResidentBody extends ResidentHold permits ResidentRecords {
    /**
     * What the object's {@link #maker()} is doing. Others wait to enter meanwhile; see {@link ResidentEntrants}. The rules are in {@code
     * docs/internals/lifecycle.md}.
     *
     * <pre>
     * NOTHING -> CONSTRUCTING, LOADING, DELETING -> NOTHING
     *            CONSTRUCTING, LOADING -> FINISHING -> NOTHING
     * </pre>
     */
    public enum Making {
        NOTHING,
        /** Nothing of the body is saved. */
        CONSTRUCTING,
        /** Its state is being read. Code that this runs may call back into the body, and nothing is saved meanwhile. */
        LOADING,
        /** The body is saved like any other, while its hook or the rest of its constructor runs. */
        FINISHING,
        DELETING
    }

    private @Nullable Object body;
    private Making making = Making.NOTHING;
    private @Nullable ThreadSegment maker;
    private Retention retention = Retention.NOT_AT_ALL;
    private boolean costlyToLoad;
    private boolean deletedInHold;

    /** See {@link #isPlain}. A thread that is in the object sees its end, since it is stopped for that. */
    private boolean isPlain;

    /** Is told whether the hold's deletions are saved. Null for none. */
    private @Nullable Consumer<Boolean> afterDeletion;

    private ResidentObject resident() {
        return (ResidentObject) this;
    }

    /** Null until it has been loaded or constructed, and once the object is deleted. */
    public final @Nullable Object body() {
        return body;
    }

    public final void setBody(@Nullable Object made) {
        body = made;
    }

    /** For an idle object. It is as before its load from now on, and the caller has the only way to the body. */
    public final @Nullable Object takeBody() {
        Object taken = body;
        body = null;
        isPlain = false;
        return taken;
    }

    /** The object has been deleted, or could not be made. Its body and the changes in that no longer count. */
    public final void dropBody() {
        body = null;
        isPlain = false;
        holdLostBody(deletedInHold);
        retention = Retention.NOT_AT_ALL;
    }

    /** Whether the object exists, as its holder sees it. */
    public final boolean exists() {
        return resident().hasState() && !(deletedInHold && (body == null || making == Making.CONSTRUCTING));
    }

    /** The same for that thread. A transaction sees what it has made or deleted, and others do not. */
    public final boolean existsFor(ThreadSegment segment) {
        if (kept == null) {
            return exists();
        }
        return holder == segment
                ? exists() || (body != null && making != Making.CONSTRUCTING)
                : resident().hasState();
    }

    /** Whether the body is finished, and proved to be changed by nobody but its monitor's holder; see {@code docs/internals/proof.md}. */
    public final boolean isPlain() {
        return isPlain;
    }

    public final void beginPlain() {
        isPlain = true;
    }

    /** From now on the marks of all its calls count. Needs no lock. */
    public final void endPlain() {
        isPlain = false;
    }

    // Making

    public final Making making() {
        return making;
    }

    /** Null exactly while nothing is being made. */
    public final @Nullable ThreadSegment maker() {
        return maker;
    }

    public final void beginMaking(ThreadSegment segment, Making what) {
        maker = segment;
        making = what;
        isPlain = false;
        costlyToLoad = false;
        resident().entrants().makingBegun();
    }

    public final void beginFinishing() {
        making = Making.FINISHING;
    }

    public final void endMaking() {
        resident().entrants().makingEnded(body != null);
        maker = null;
        making = Making.NOTHING;
        resident().wakeSleepers();
    }

    /** Whom a thread waits for that has no body to enter: the maker, or else the holder, who is to become that. */
    public final @Nullable ThreadSegment awaitedForBody() {
        return maker != null || body != null ? maker : holder;
    }

    // Staying in the heap

    public final Retention retention() {
        return retention;
    }

    public final void setRetention(Retention retention) {
        this.retention = retention;
    }

    /** The body's load has called other objects, so the body is worth keeping. */
    public final void markCostlyToLoad() {
        costlyToLoad = true;
    }

    public final boolean isCostlyToLoad() {
        return costlyToLoad;
    }

    // Deleting

    /** Comes before {@link #dropBody}. */
    public final void deleteInHold() {
        deletedInHold = resident().hasState();
    }

    /**
     * Whether the holder has deleted the object, and not released it since. The last saved state is then what an undoing brings back,
     * any body is a new one, and the hold counts as having changed every field.
     */
    public final boolean isDeletedInHold() {
        return deletedInHold;
    }

    /** The action is told whether the deletion is saved or undone, and at once if no undoing can bring the object back. */
    public final void whenDeletionEnds(Consumer<Boolean> action) {
        if (deletedInHold) {
            afterDeletion = afterDeletion == null ? action : afterDeletion.andThen(action);
        } else {
            action.accept(true);
        }
    }

    /** The hold that deleted the object is saved, or is being undone. */
    public final void settleDeletion(boolean saved) {
        deletedInHold = false;
        Consumer<Boolean> action = afterDeletion;
        if (action != null) {
            afterDeletion = null;
            action.accept(saved);
        }
    }
}
