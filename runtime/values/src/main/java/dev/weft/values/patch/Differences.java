package dev.weft.values.patch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds splices that turn one row into another, in time that is linear in the rows. They need not be the fewest. */
final class Differences {
    /** So many equal parts in a row end a splice. */
    private static final int AGREEMENT = 3;

    /** Up to this distance, every mix of removals and insertions is tried. */
    private static final int NEAR = 8;

    /** Fewer equal bytes than this cost less than another splice. */
    private static final int LEAST_GAP = 6;

    /** Splices come in order. Each is at the same place in the new row as in the old one after the splices before it. */
    interface Splices {
        void splice(int oldAt, int gone, int newAt, int count);
    }

    private final @Nullable Object[] old;
    private final @Nullable Object[] now;
    private int oldAt;
    private int newAt;
    private int oldEnd;
    private int newEnd;

    private Differences(@Nullable Object[] old, @Nullable Object[] now) {
        this.old = old;
        this.now = now;
        oldEnd = old.length;
        newEnd = now.length;
    }

    static boolean areSame(@Nullable Object[] one, @Nullable Object[] other) {
        Differences rows = new Differences(one, other);
        rows.skipEqual();
        return rows.oldAt == one.length && rows.newAt == other.length;
    }

    /** Parts are compared by identity. */
    static void ofElements(@Nullable Object[] old, @Nullable Object[] now, Splices splices) {
        Differences rows = new Differences(old, now);
        rows.skipEqual();
        while (rows.oldAt < rows.oldEnd && rows.newAt < rows.newEnd && old[rows.oldEnd - 1] == now[rows.newEnd - 1]) {
            rows.oldEnd--;
            rows.newEnd--;
        }
        while (rows.oldAt < rows.oldEnd || rows.newAt < rows.newEnd) {
            int oldFrom = rows.oldAt;
            int newFrom = rows.newAt;
            rows.skipUnequal();
            splices.splice(oldFrom, rows.oldAt - oldFrom, newFrom, rows.newAt - newFrom);
            rows.skipEqual();
        }
    }

    /** For rows of one length, in which nothing moves. */
    static void ofFields(@Nullable Object[] old, @Nullable Object[] now, Splices splices) {
        for (int i = 0; i < old.length; i++) {
            if (old[i] != now[i]) {
                splices.splice(i, 1, i, 1);
            }
        }
    }

    private void skipEqual() {
        while (oldAt < oldEnd && newAt < newEnd && old[oldAt] == now[newAt]) {
            oldAt++;
            newAt++;
        }
    }

    private void skipUnequal() {
        for (int far = 1; far < Math.max(oldEnd - oldAt, newEnd - newAt); far++) {
            if (skipIfAgreeing(far, far)) {
                return;
            }
            for (int near = 0; near < (far <= NEAR ? far : 1); near++) {
                if (skipIfAgreeing(far, near) || skipIfAgreeing(near, far)) {
                    return;
                }
            }
        }
        oldAt = oldEnd;
        newAt = newEnd;
    }

    private boolean skipIfAgreeing(int inOld, int inNew) {
        int count = Math.min(AGREEMENT, Math.min(oldEnd - oldAt - inOld, newEnd - newAt - inNew));
        for (int i = 0; i < count; i++) {
            if (old[oldAt + inOld + i] != now[newAt + inNew + i]) {
                return false;
            }
        }
        if (count > 0) {
            oldAt += inOld;
            newAt += inNew;
        }
        return count > 0;
    }

    /** The offsets that it gives count from each range's start. Bytes may have moved at one place. */
    static void ofBytes(
            byte[] old, int oldFrom, int oldLength, byte[] now, int newFrom, int newLength, Splices splices) {
        int shorter = Math.min(oldLength, newLength);
        int sameEnd = 0;
        while (oldLength != newLength
                && sameEnd < shorter
                && old[oldFrom + oldLength - 1 - sameEnd] == now[newFrom + newLength - 1 - sameEnd]) {
            sameEnd++;
        }
        int aligned = shorter - sameEnd;
        for (int at = 0; at < aligned; ) {
            int same = Arrays.mismatch(old, oldFrom + at, oldFrom + aligned, now, newFrom + at, newFrom + aligned);
            if (same < 0) {
                break;
            }
            int from = at + same;
            at = from + 1;
            for (int next = at; next < Math.min(aligned, at + LEAST_GAP); next++) {
                at = old[oldFrom + next] != now[newFrom + next] ? next + 1 : at;
            }
            splices.splice(from, at - from, from, at - from);
        }
        if (oldLength != newLength) {
            splices.splice(aligned, oldLength - shorter, aligned, newLength - shorter);
        }
    }
}
