package dev.weft.thread.save;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a transaction's changes to an object as an {@link Intent}, and replaces that by a plain state once the transaction is over. */
public final class Intents {
    private final LocalMember local;
    private final Saves saves;

    public Intents(LocalMember local, Saves saves) {
        this.local = local;
        this.saves = saves;
    }

    /** The holder's outermost operation in the object ends. This stands where a release would be. */
    public void prepare(ThreadSegment holder, ResidentObject resident, KeptHold hold) {
        while (true) {
            try {
                prepareOnce(holder, resident, hold);
                return;
            } catch (ContainerUpdates.Midway midway) {
                if (!ContainerUpdates.await(holder, midway.frame)) {
                    throw ContainerUpdates.awaitedByHolder(resident);
                }
            }
        }
    }

    private void prepareOnce(ThreadSegment holder, ResidentObject resident, KeptHold hold) {
        saves.restorer.lateChanges.saving(resident);
        holder.await(() -> Snapshots.claim(holder, resident));
        try {
            saves.restorer.lateChanges.encoding(holder, resident);
            if (!Patches.mayServe(resident) || !saves.patches.tryToPrepare(holder, resident, hold)) {
                byte[] after = resident.body() == null ? null : saves.tentative(holder, resident, resident.state());
                Snapshots.thaw(resident);
                write(holder, resident, after);
            }
            try (var _ = local.loop.lock()) {
                hold.countOperations(-1); // before the next saver looks, or that would leave the intent to the holder
            }
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** Has the object take that state if the holder's transaction commits. Null deletes it. */
    public void write(ThreadSegment holder, ResidentObject resident, byte @Nullable [] after) {
        Transaction transaction = Objects.requireNonNull(holder.transaction());
        Intent last = Objects.requireNonNull(resident.kept()).intent();
        // A call without the monitor may yet save a value that the holder has since overwritten with the old one.
        if (last == null
                ? resident.sharedHold() == null && Arrays.equals(after, resident.state())
                : last.patch() == null && Arrays.equals(after, last.after())) {
            return;
        }
        transaction.countBytes(resident.ref, length(after) - (last == null ? 0 : last.weight()));
        if (last == null) {
            transaction.addChanged(resident);
        }
        saves.write(holder, resident, resident.state(), new Intent(transaction.decision(holder), after));
    }

    private static long length(byte @Nullable [] state) {
        return state == null ? 0 : state.length;
    }

    /** Under the lock: commits the object's intent, if that needs no wait. The record is then the object's set. */
    public boolean tryToCommit(ThreadSegment holder, ResidentObject resident, @Nullable Intent intent) {
        if (resident.saver() != null || (intent != null && !tryToWrite(holder, resident, intent))) {
            return false;
        }
        committed(resident);
        return true;
    }

    private boolean tryToWrite(ThreadSegment holder, ResidentObject resident, Intent intent) {
        PatchWrite patch = PatchWrite.maybeSettling(resident, intent, true);
        return patch != null
                ? saves.tryToWrite(holder, resident, patch)
                : saves.tryToWrite(holder, resident, intent.after());
    }

    /** Replaces the object's intent, if it has one, by the state that the transaction's end gives it. */
    public void settle(ThreadSegment settler, ResidentObject resident, KeptHold hold, boolean commits) {
        settler.await(() -> Snapshots.claim(settler, resident));
        try {
            Snapshots.thaw(resident);
            Intent intent = hold.intent();
            PatchWrite patch = intent == null ? null : PatchWrite.maybeSettling(resident, intent, commits);
            if (patch != null) {
                settler.await(saves.writing(settler, resident, patch));
            } else if (intent != null) {
                saves.write(settler, resident, commits ? intent.after() : resident.state(), null);
            }
            if (commits) {
                try (var _ = local.loop.lock()) {
                    committed(resident);
                }
            }
        } finally {
            Snapshots.finish(resident);
        }
    }

    private void committed(ResidentObject resident) {
        Objects.requireNonNull(resident.kept()).markCommitted();
        resident.settleDeletion(true);
        saves.savedForGood(resident);
        resident.holdCommitted();
    }
}
