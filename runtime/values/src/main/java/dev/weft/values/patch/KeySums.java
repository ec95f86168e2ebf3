package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The head of a table that is not the JDK's ends with sums of its keys, by which a load under other code tells whether they are still
 * in place. Such a <em>table</em> is the {@linkplain Shadow#guard guard} of all that it leads to, and a change there has its sums worked
 * out again. An object that several lead to has a guard that stands for all of them.
 */
final class KeySums {
    /** A long list that had no order to record is not searched for one at each change, but only at the next whole save. */
    private static final int MOST_UNRECORDED = 1024;

    private final Shadows shadows;
    private final Shadow several;
    private final Set<Shadow> tables = new HashSet<>();
    private final Set<Shadow> stale = new LinkedHashSet<>();

    KeySums(Shadows shadows, TypeCodec any) {
        this.shadows = shadows;
        several = new Shadow(shadows, any, -1, 0, 0, TypeCodec.NO_PARTS);
    }

    static boolean mayEnd(Shadow shadow) {
        return shadow.codec.is(TypeCodec.TABLE | TypeCodec.KEY_ARRAYS);
    }

    boolean any() {
        return !tables.isEmpty();
    }

    void added(Shadow shadow) {
        if (mayEnd(shadow) && (shadow.headLength() > fieldBytes(shadow) || !isLong(shadow))) {
            tables.add(shadow);
            attached(shadow, shadow.parts);
        }
    }

    private static int fieldBytes(Shadow table) {
        return Arrays.stream(((ObjectCodec) table.codec).primitives())
                .mapToInt(slot -> slot.primitive().width())
                .sum();
    }

    private static boolean isLong(Shadow table) {
        return table.codec.is(TypeCodec.KEY_ARRAYS)
                && Arrays.stream(table.parts)
                        .anyMatch(row -> row instanceof Object[] array
                                ? array.length > MOST_UNRECORDED
                                : row != null
                                        && row.getClass() == ArrayList.class
                                        && ((List<?>) row).size() > MOST_UNRECORDED);
    }

    void attached(Shadow holder, @Nullable Object[] parts) {
        if (holder.guard != null) {
            guard(holder.guard, Arrays.asList(parts));
        }
        if (tables.contains(holder)) {
            guard(
                    holder,
                    Arrays.stream(parts)
                            .filter(part -> mayLeadToKeys(holder, part))
                            .toList());
        }
    }

    private static boolean mayLeadToKeys(Shadow table, @Nullable Object part) {
        return table.codec.is(TypeCodec.TABLE)
                || part instanceof Object[]
                || part instanceof List
                || part instanceof Comparator;
    }

    /** Each object's guard changes at most twice, so all calls together take linear time. */
    private void guard(Shadow table, List<@Nullable Object> parts) {
        List<Shadow> due = new ArrayList<>();
        parts.forEach(part -> reach(table, part, due));
        while (!due.isEmpty()) {
            Shadow next = due.removeLast();
            for (Object part : next.allParts()) {
                reach(next.guard == several ? several : table, part, due);
            }
        }
    }

    private void reach(Shadow table, @Nullable Object part, List<Shadow> due) {
        Shadow shadow = shadows.maybeOfPart(part);
        if (shadow != null && shadow != table && shadow.guard != table && shadow.guard != several) {
            shadow.guard = shadow.guard == null ? table : several;
            due.add(shadow);
        }
    }

    /** A patch changes the object's parts, or else its head. */
    void changed(Shadow shadow, boolean inParts) {
        if (shadow.guard != null) {
            stale.add(shadow.guard);
        }
        if (mayEnd(shadow) && (inParts || shadow.codec.is(TypeCodec.TABLE))) {
            stale.add(shadow);
        }
    }

    void look(PatchWriter patch) {
        if (stale.isEmpty()) {
            return;
        }
        for (Shadow table : List.copyOf(stale.contains(several) ? tables : stale)) {
            if (tables.contains(table) && !patch.lookAtSums(table, fieldBytes(table)) && isLong(table)) {
                patch.whenAdopted(() -> tables.remove(table));
            }
        }
        stale.clear();
    }
}
