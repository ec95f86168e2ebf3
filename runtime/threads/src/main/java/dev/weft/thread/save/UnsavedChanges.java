package dev.weft.thread.save;

import dev.weft.model.StateDiff;
import dev.weft.thread.change.Baseline;
import dev.weft.thread.change.ChangeLog;
import dev.weft.thread.change.SharedHold;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who has unsaved changes in which fields of a frozen object. Every answer may have too many fields, never too few.
 * Used for one snapshot, by its saver.
 */
final class UnsavedChanges {
    /**
     * What some calls have changed without the monitor.
     *
     * @param fields those to save as they are, with all that share a part with them
     * @param values those that were only assigned, without being read
     * @param buildsOnHolder whether the holder may have changed one of the values
     */
    record Unsaved(List<Frame> frames, long fields, Map<Integer, @Nullable Object> values, boolean buildsOnHolder) {
        long all() {
            return fields | SharedHold.fieldsOf(values);
        }
    }

    final StateDiff diff;

    private final ResidentObject resident;
    private final List<Frame> frames;
    private final long marks;
    private final @Nullable SharedHold hold;
    private final Map<Integer, Long> checksums = new HashMap<>();
    private long summed;

    UnsavedChanges(ResidentObject resident, StateDiff diff) {
        this.resident = resident;
        this.diff = diff;
        try (var _ = Objects.requireNonNull(resident.saver()).loop().lock()) {
            frames = resident.frames.unsettled();
            marks = resident.unreleased();
            hold = resident.sharedHold();
        }
    }

    /** The frames that are no part of the hold. */
    List<Frame> calls() {
        return frames.stream().filter(frame -> !frame.isInHold()).toList();
    }

    /** The fields that the holder and its streams have changed, with all that share a part with them. */
    long ofHolder() {
        return diff.sharing(byHolder());
    }

    /** Only the fields themselves. */
    long byHolder() {
        ChangeLog log = hold == null ? null : hold.log();
        if (hold == null || log == null) {
            return marks;
        }
        hold.addChanged(log.assigned() | diff.fieldsWith(log.targets(), 0, marks) | (log.isIncomplete() ? marks : 0));
        long underWay = 0;
        for (Frame frame : frames) {
            underWay |= frame.isInHold() ? frame.saves().owed() | underWay(frame) : 0;
        }
        return hold.changed() | hold.uncompared() | underWay;
    }

    /** These changes, with those of every call that has changed one of the same fields. */
    Unsaved withNeighbours(Unsaved own) {
        Unsaved all = own;
        if (all.all() == 0) {
            return all;
        }
        List<Unsaved> others = new ArrayList<>(calls().stream()
                .filter(other -> !own.frames.contains(other))
                .map(this::of)
                .toList());
        for (int i = 0; i < others.size(); i++) {
            if ((others.get(i).all() & all.all()) != 0) {
                all = join(all, others.remove(i));
                i = -1;
            }
        }
        return all;
    }

    private static Unsaved join(Unsaved one, Unsaved other) {
        List<Frame> frames = new ArrayList<>(one.frames);
        frames.addAll(other.frames);
        Map<Integer, @Nullable Object> values = new HashMap<>(one.values);
        values.putAll(other.values);
        return new Unsaved(frames, one.fields | other.fields, values, one.buildsOnHolder || other.buildsOnHolder);
    }

    Unsaved of(Frame frame) {
        ChangeLog log = frame.saves().log();
        long fields = frame.saves().owed() | frame.saves().saving();
        if (log == null) {
            fields |= (frame.isPaused() && !frame.saves().isUnsaved()) ? 0 : frame.touched();
            return new Unsaved(List.of(frame), diff.sharing(fields), Map.of(), false);
        }
        Map<Integer, @Nullable Object> values = hold == null ? Map.of() : hold.valuesOf(log.assigned() & ~frame.read);
        long assigned = SharedHold.fieldsOf(values);
        List<Object> objects = new ArrayList<>(log.targets());
        boolean buildsOnHolder = false;
        for (var value : values.entrySet()) {
            List<Object> parts = diff.partsOf(value.getValue());
            objects.addAll(parts);
            buildsOnHolder |= !parts.isEmpty() && holderMayHaveChanged(1L << value.getKey(), value.getValue());
        }
        fields |= (log.assigned() & ~assigned) | fieldsWith(objects, assigned, frame);
        fields |= log.foundIn() | (log.isIncomplete() ? frame.touched() : 0);
        fields |= unreported(frame, ~(fields | assigned));
        return new Unsaved(List.of(frame), diff.sharing(fields), values, buildsOnHolder);
    }

    /** The fields of the objects that a call has changed. A body that was made anew in this hold has none of the saved ones. */
    long fieldsWith(Collection<Object> objects, long asSaved, Frame call) {
        return diff.fieldsWith(objects, asSaved, resident.isDeletedInHold() ? 0 : call.touched());
    }

    /**
     * Those of these fields that a watched call may have changed with no report. They are not as they were saved, nor as the
     * call first found them, and nothing that the holder has done since accounts for that. The holder accounts for nothing in a
     * field whose parts the call has given to code that reports no change.
     */
    long unreported(Frame frame, long among) {
        ChangeLog log = frame.saves().log();
        long unknown = frame.reachable() & among;
        if (log == null || unknown == 0) {
            return 0;
        }
        long suspects = 0;
        long covered = 0;
        for (Baseline baseline : log.baselines()) {
            if (hold != null && baseline.holders() == hold.log() && (baseline.fields() & unknown) != 0) {
                long moved = baseline.moved(checksums(baseline.fields() & unknown)) & unknown;
                suspects |= moved == 0 ? 0 : moved & (frame.saves().hidden() | ~byHolderSince(hold, baseline));
                covered |= baseline.fields();
            }
        }
        if ((unknown & ~covered) != 0) {
            suspects |= unknown & ~covered & (frame.saves().hidden() | ~diff.sharing(marks));
        }
        return suspects == 0 ? 0 : diff.differing(suspects);
    }

    /** Many calls may ask for the same fields. */
    private Map<Integer, Long> checksums(long fields) {
        checksums.putAll(diff.checksums(fields & ~summed));
        summed |= fields;
        return checksums;
    }

    /** A filled cache is nobody's change, so it must not make a reader save a field that the holder has changed. */
    private long byHolderSince(SharedHold hold, Baseline baseline) {
        List<Object> targets = new ArrayList<>(baseline.holders().targetsSince(baseline.since()));
        long fields = baseline.holders().fieldsSince(baseline.since()) & marks;
        for (Frame frame : frames) {
            if (frame.isInHold()) {
                targets.addAll(ContainerUpdates.containers(frame, false));
                fields |= frame.saves().owed() | underWay(frame) | (Snapshots.runsOn(frame) ? frame.touched() : 0);
            }
        }
        long cached = diff.fieldsWith(hold.caches(), 0, marks);
        return diff.sharing(fields | diff.fieldsWith(targets, 0, marks)) | (cached == 0 ? 0 : cached & ofHolder());
    }

    /** What an undoing of the hold takes back: also what the holder has changed with no report, and no call has. */
    long toUndoWithHold() {
        long reported = ofHolder();
        // A call beside the holder may have moved one of its parts to any field.
        long unknown = (hold == null ? marks : Frame.ALL_FIELDS) & ~reported;
        if (unknown == 0) {
            return reported;
        }
        for (Frame call : calls()) {
            unknown &= ~of(call).all();
        }
        return diff.sharing(reported | diff.differing(unknown));
    }

    private boolean holderMayHaveChanged(long field, @Nullable Object value) {
        ChangeLog log = hold == null ? null : hold.log();
        return (log == null || log.isIncomplete()) ? (marks & field) != 0 : diff.leadsToAny(value, log.targets());
    }

    /**
     * The frame's marks, if its thread is inside a concurrent container. A queue's {@code take} or {@code put} may then
     * have had its effect, which is reported only when it returns.
     */
    long underWay(Frame frame) {
        Thread thread = frame.segment.thread();
        if (thread == null
                || frame.segment == resident.saver()
                || frame.segment.activeIn() != resident
                || frame.touched() == 0) {
            return 0;
        }
        for (StackTraceElement method : thread.getStackTrace()) {
            String type = method.getClassName();
            if (type.matches("java\\.util\\.concurrent\\.\\w*(Queue|Deque|Map|Set|List|Semaphore)")) {
                return frame.touched();
            }
            if (!type.startsWith("java.") && !type.startsWith("jdk.")) {
                break;
            }
        }
        return 0;
    }

    /**
     * The fields whose parts these frames may have given to the JDK for input. No interrupt need end that call, and it
     * fills an array with no barrier, so an undoing must leave their threads with objects that are no longer parts.
     */
    long lentBy(Predicate<Frame> which) {
        long lent = 0;
        for (Frame frame : frames) {
            Thread thread = frame.segment.thread();
            if (which.test(frame) && thread != null && frame.segment != resident.saver()) {
                boolean reads = Arrays.stream(thread.getStackTrace())
                        .map(StackTraceElement::getClassName)
                        .anyMatch(type -> type.matches("(java\\.(io|nio|net)|sun\\.nio)\\..*"));
                lent |= reads ? frame.reachable() : 0;
            }
        }
        return diff.sharing(lent);
    }

    /** The holder need not be watched once no call has a change left, or can make one. */
    void stopWatchingHolderIfAlone(Frame leaving) {
        if (hold != null && calls().stream().noneMatch(call -> needsHolderWatched(call, leaving))) {
            hold.stopLog();
        }
    }

    private static boolean needsHolderWatched(Frame call, Frame leaving) {
        ChangeLog log = call.saves().log();
        return log != null && (!log.isEmpty() || (call != leaving && call.reachable() != 0));
    }
}
