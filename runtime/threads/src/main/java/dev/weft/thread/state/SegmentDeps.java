package dev.weft.thread.state;

import dev.weft.thread.records.RecordSet;
import org.jspecify.annotations.Nullable;

/**
 * The unsaved records that a thread has made, seen or followed, and its wait for them; see {@code Causality}. This is a layer of every
 * {@link ThreadSegment}. It is written under the loop lock, and the segment's own thread reads it without in {@link #resume}.
 */
public abstract sealed class SegmentDeps extends SegmentParking permits SegmentInterrupts {
    private RecordSet deps = RecordSet.NONE;
    private @Nullable SaveWait saveWait;
    private int writtenShard = SaveWait.NO_SHARD;

    /** How many of its lines are in the {@code Outbox}. */
    private int lines;

    /** Whether it is to be woken when the last of those is out. */
    private boolean awaitsLines;

    private ThreadSegment segment() {
        return (ThreadSegment) this;
    }

    public final RecordSet deps() {
        return deps;
    }

    public final void dependOn(RecordSet records) {
        deps = deps.union(records);
    }

    /** Any record that this drops must be saved. */
    public final void setDeps(RecordSet records) {
        deps = records;
    }

    /** The thread has written this record in that shard, after all its dependencies. */
    public final void wrote(int shard, RecordSet record) {
        writtenShard = shard;
        noteWrite();
        deps = record;
        saveWait = null;
    }

    /** The shard of its last write on this member, or {@link SaveWait#NO_SHARD}. */
    public final int writtenShard() {
        return writtenShard;
    }

    /** Comes before application code goes on after anything that may have brought the segment new dependencies. */
    public final void resume() {
        ThreadSegment segment = segment();
        Frame frame = segment.frame;
        if (frame == null
                ? !deps.isEmpty() || lines != 0
                : deps != frame.resident.deps()
                        || frame.isExposed()
                        || (frame.resident.isExposed()
                                && (!deps.isEmpty()
                                        || lines != 0
                                        || frame.resident.loan().isBorrowed()))) {
            await(() -> segment.frame != null || segment.upcalls.allSaved(segment));
        }
        awaitSaver(); // a saver may have begun while the segment was in another object
    }

    /** A step: done once the thread may go on in its innermost frame, as far as unsaved records are concerned. */
    final boolean mayResume() {
        Frame frame = segment().frame;
        return frame == null || frame.savesElsewhere > 0 || segment().upcalls.mayResume(frame);
    }

    /**
     * Whether the runtime stands between the head and the outside, so that the head can take on unsaved records while it
     * runs. Exposed code cannot, and neither can the thread's own, outside all shared objects.
     */
    public final boolean canInherit() {
        Frame frame = segment().frame;
        return frame == null ? segment().lifetime == null : !frame.resident.isExposed() && !frame.isExposed();
    }

    /** An interrupt has brought its sender's unsaved records. */
    public final void inherit(RecordSet records) {
        dependOn(records);
        ResidentObject resident = activeIn();
        if (resident != null) {
            resident.addRunningDeps(records);
        }
    }

    public final void addLine() {
        lines++;
    }

    public final void lineIsOut() {
        if (--lines == 0 && awaitsLines) {
            awaitsLines = false;
            wake();
        }
    }

    public final boolean hasLines() {
        return lines != 0;
    }

    /** A step: done once all the lines that it has put off are out. */
    public final boolean linesAreOut() {
        awaitsLines = lines != 0;
        return !awaitsLines;
    }

    /** Whether its innermost frame may put a line off. The runtime must stand between that frame and all that its thread does next. */
    public final boolean mayPutOff() {
        ThreadSegment segment = segment();
        Frame frame = segment.frame;
        return frame != null
                && !frame.isExposed()
                && !segment.isOrdinary()
                && !segment.isDead()
                && segment.loadingHere() == null;
    }

    /** Null unless the segment is parked until some records are saved. */
    public final @Nullable SaveWait saveWait() {
        return saveWait;
    }

    public final void beginSaveWait(SaveWait wait) {
        saveWait = wait;
    }

    public final void endSaveWait() {
        saveWait = null;
    }
}
