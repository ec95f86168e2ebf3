package dev.weft.thread.state;

import dev.weft.thread.change.History;
import dev.weft.thread.message.Deps;
import org.jspecify.annotations.Nullable;

/**
 * An object's last written state, and the unsaved records that the object depends on; see {@code Causality}. This is a layer of every
 * {@link ResidentObject}. It is written under the loop lock.
 */
public abstract sealed class ResidentRecords extends ResidentBody permits ResidentSaver {
    private @Nullable History history;
    private Deps deps;
    private Deps runningDeps = Deps.NONE;

    ResidentRecords(@Nullable History history) {
        this.history = history;
        this.deps = history == null ? Deps.NONE : history.recorded();
    }

    /** What was last written; null if the object does not exist. */
    public final @Nullable History history() {
        return history;
    }

    public final void setHistory(@Nullable History written) {
        history = written;
    }

    public final byte @Nullable [] state() {
        return history == null ? null : history.state();
    }

    /** The unsaved records that the body or the monitor may reflect. */
    public final Deps deps() {
        return deps;
    }

    public final void dependOn(Deps records) {
        deps = deps.union(records);
    }

    /** Any record that this drops must be saved, or undone here. */
    public final void setDeps(Deps records) {
        deps = records;
    }

    /** The dependencies of the threads that may be running in the object, and so may be writing it. */
    public final Deps runningDeps() {
        return runningDeps;
    }

    public final void addRunningDeps(Deps records) {
        runningDeps = runningDeps.union(records);
    }

    public final void setRunningDeps(Deps records) {
        runningDeps = records;
    }
}
