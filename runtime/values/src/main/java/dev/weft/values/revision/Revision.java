package dev.weft.values.revision;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.PartWriter;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a body's state from its last one. It looks at every mutable object, so it trusts no marks, but it only compares
 * each with the {@link WriteLog}: no object is hashed and no string is read, which is where writing spends its time.
 *
 * <p>The result is the very bytes that writing it afresh would give. Where an edit would renumber a type or something
 * that is mentioned twice, or where an object has moved, it gives up. Used once.
 */
final class Revision {
    /** How many neighbouring parts can be seen to have gone. */
    private static final int MOST_SKIPPED = 16;

    /** Past one edit for so many values, writing afresh is as quick. */
    private static final int VALUES_PER_EDIT = 16;

    private static final int FETCHED_AT_ONCE = 256;

    /** The last state, with its log and a numbering that knows every type, object and long string that was in it. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record LastSave(byte[] state, WriteLog log, GraphNumbering numbering) {}

    /** Replaces these bytes and values by those in a stretch of the new ones. */
    private record Edit(int start, int end, int from, int to, int newStart, int newEnd, int newFrom, int newTo) {}

    /** An object whose parts are being compared. */
    private static final class Level {
        final @Nullable Level parent;
        final Object value;
        final @Nullable Object[] parts;
        int next;

        /** Its parts in the log that have been neither kept nor dropped. */
        int left;

        Level(@Nullable Level parent, Object value, @Nullable Object[] parts, int left) {
            this.parent = parent;
            this.value = value;
            this.parts = parts;
            this.left = left;
        }
    }

    private final LastSave last;
    private final byte[] state;
    private final WriteLog log;
    private final WriteLog added = new WriteLog(16);
    private final PartWriter writer;
    private final Out out;
    private final Leaves leaves;
    private final List<Edit> edits = new ArrayList<>();

    /** The next place in the log, and how many objects come before it. */
    private int place;

    private int objects;

    private int fetched;

    /** Keeps the compiler from dropping the reads of {@link #fetchAhead}. */
    @SuppressWarnings("UnusedVariable")
    private int sink;

    Revision(GraphCodec graphs, LastSave last) {
        this.last = last;
        this.state = last.state;
        this.log = last.log;
        this.writer = graphs.partWriter(last.numbering, added);
        this.out = writer.out();
        this.leaves = new Leaves(log, state);
    }

    /** Null if the body must be written afresh. Either way, the last save is used up. */
    @Nullable
    LastSave run() {
        Level level = keep(null);
        while (level != null) {
            passLeaves(level);
            if (level.next < level.parts.length && level.left > 0 && level.parts[level.next] == log.values[place]) {
                level.next++;
                level.left--;
                level = keep(level);
            } else if (level.next == level.parts.length && level.left == 0) {
                level = level.parent;
            } else if (!mend(level) || edits.size() > log.size / VALUES_PER_EDIT) {
                return null;
            }
        }
        return added.unrepeatable ? null : edits.isEmpty() ? last : applyEdits();
    }

    private void passLeaves(Level level) {
        leaves.findRun(level.parts, level.next, Math.min(level.parts.length, level.next + level.left), place);
        level.left -= leaves.endIndex - level.next;
        level.next = leaves.endIndex;
        place = leaves.endPlace;
        objects += leaves.objects;
    }

    /** Goes past the value in the log, which is still where it was. Returns the level to go on in. */
    private @Nullable Level keep(@Nullable Level level) {
        if (place >= fetched) {
            fetchAhead();
        }
        int at = place++;
        TypeCodec codec = log.codecs[at];
        if (codec == null) {
            return level;
        }
        objects++;
        Object value = Objects.requireNonNull(log.values[at]);
        // A callback of another version may have given the object fields to carry, and with them another type.
        added.unrepeatable |= codec.forValue(value) != codec;
        int newStart = out.size();
        @Nullable Object[] parts = writer.writeHead(value, codec);
        int start = log.headOf(at, state);
        int end = offset(place);
        if (Arrays.equals(out.array(), newStart, out.size(), state, start, end)) {
            out.truncate(newStart);
        } else {
            edits.add(new Edit(start, end, place, place, newStart, out.size(), 0, 0));
        }
        int left = log.counts[at];
        log.counts[at] = parts.length;
        return parts.length == 0 && left == 0 ? level : new Level(level, value, parts, left);
    }

    /** The objects lie all over the heap. In a loop as short as this, the processor waits for many of them at once. */
    private void fetchAhead() {
        fetched = Math.min(log.size, place + FETCHED_AT_ONCE);
        int arrays = 0;
        for (int at = place; at < fetched; at++) {
            arrays += log.codecs[at] != null && log.values[at] instanceof long[] ? 1 : 0;
        }
        sink += arrays;
    }

    /** Any way to line up the parts gives the right bytes; a good one gives few edits. */
    private boolean mend(Level level) {
        int gone = level.next == level.parts.length ? level.left : distanceToNext(level);
        if (gone == 0) {
            return insert(level);
        }
        level.left -= gone;
        return drop(gone);
    }

    /** How many parts in the log come before the level's next, or 0 if that seems new. */
    private int distanceToNext(Level level) {
        Object wanted = level.parts[level.next];
        int at = place;
        for (int skipped = 1; skipped < Math.min(level.left, MOST_SKIPPED); skipped++) {
            at = log.after(at);
            // A value such as null or TRUE is everywhere, so what follows it must agree too.
            if (log.values[at] == wanted
                    && (log.codecs[at] != null
                            || level.next + 1 == level.parts.length
                            || (skipped + 1 < level.left && log.values[at + 1] == level.parts[level.next + 1]))) {
                return skipped;
            }
        }
        return 0;
    }

    private boolean drop(int parts) {
        int from = place;
        for (int i = 0; i < parts; i++) {
            place = log.after(place);
        }
        int start = offset(from);
        int end = offset(place);
        edits.add(new Edit(start, end, from, place, 0, 0, 0, 0));
        return !renumbers(log, from, place) && log.declarations.stream().noneMatch(at -> start <= at && at < end);
    }

    private boolean insert(Level level) {
        int index = level.next++;
        Object value = level.parts[index];
        int start = offset(place);
        int newStart = out.size();
        int newFrom = added.size;
        added.lastMentioned = 0;
        added.lastType = -1;
        writer.write(value);
        edits.add(new Edit(start, start, place, place, newStart, out.size(), newFrom, added.size));
        boolean isKey =
                level.value instanceof Set || (level.value instanceof Map && (level.parts.length - index) % 2 == 0);
        return !added.unrepeatable
                && !added.repeatsStrings
                && added.declarations.isEmpty()
                && (added.lastType < 0 || log.declarations.get(added.lastType) < start)
                && added.lastMentioned <= Math.min(log.lastMentioned, objects - 1)
                && !renumbers(added, newFrom, added.size)
                && !(isKey && writer.mayChangeHash(value));
    }

    /** Whether adding or dropping these values here would change the number of something that is mentioned twice. */
    private boolean renumbers(WriteLog values, int from, int to) {
        for (int at = from; at < to; at++) {
            if (values.codecs[at] != null
                    ? objects <= log.lastMentioned
                    : log.repeatsStrings
                            && values.values[at] instanceof String text
                            && text.length() >= Tag.LONG_STRING) {
                return true;
            }
        }
        return false;
    }

    private @Nullable LastSave applyEdits() {
        long length = state.length;
        int size = log.size;
        boolean inPlace = true;
        for (Edit edit : edits) {
            length += (edit.newEnd - edit.newStart) - (edit.end - edit.start);
            size += (edit.newTo - edit.newFrom) - (edit.to - edit.from);
            inPlace &= edit.newEnd - edit.newStart == edit.end - edit.start && edit.to == edit.from && edit.newTo == 0;
        }
        if (length > SizeLimits.MAX_STATE_BYTES) {
            return null;
        }
        byte[] bytes = new byte[(int) length];
        int read = 0;
        int shift = 0;
        for (Edit edit : edits) {
            System.arraycopy(state, read, bytes, read + shift, edit.start - read);
            System.arraycopy(out.array(), edit.newStart, bytes, edit.start + shift, edit.newEnd - edit.newStart);
            shift += (edit.newEnd - edit.newStart) - (edit.end - edit.start);
            read = edit.end;
        }
        System.arraycopy(state, read, bytes, read + shift, state.length - read);
        return new LastSave(bytes, inPlace ? log : editedLog(size), last.numbering);
    }

    private WriteLog editedLog(int size) {
        WriteLog edited = new WriteLog(size);
        int read = 0;
        int shift = 0;
        for (Edit edit : edits) {
            edited.append(log, read, edit.from, shift);
            edited.append(added, edit.newFrom, edit.newTo, edit.start + shift - edit.newStart);
            shift += (edit.newEnd - edit.newStart) - (edit.end - edit.start);
            read = edit.to;
        }
        edited.append(log, read, log.size, shift);
        for (int declared : log.declarations) {
            edited.declarations.add(declared
                    + edits.stream()
                            .filter(edit -> edit.end <= declared)
                            .mapToInt(edit -> (edit.newEnd - edit.newStart) - (edit.end - edit.start))
                            .sum());
        }
        edited.lastMentioned = log.lastMentioned;
        edited.repeatsStrings = log.repeatsStrings;
        return edited;
    }

    private int offset(int at) {
        return at == log.size ? state.length : log.offsets[at];
    }
}
