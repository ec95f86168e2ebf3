package dev.weft.values.keys;

import dev.weft.values.codec.KeyUse;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.Constants;
import dev.weft.values.keys.TableChecksum.Sums;
import dev.weft.values.object.KeyTable;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.Reachable;
import dev.weft.values.object.SavedData;
import dev.weft.values.object.StoredHashCheck;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A library's own set or map is copied as it lies, with the hashes and the order of the code that wrote it. These are the ones in
 * a graph that other code may have written, or that may have a constant in a key.
 *
 * <p>One whose {@link TableChecksum} and misses are as they were saved opens as it is. Any other that misses a key is mended, or else refused.
 * But without a checksum, as before format 3, a key may have been lost under the same classes, which is no reason to refuse anything.
 */
public final class StaleTables {
    private final CodecRegistry codecs;
    private final List<Object> objects;
    private final BiFunction<Integer, Integer, List<Object>> changeable;

    /** Each key that is stored takes a byte or more. */
    private final int mostKeys;

    // By their numbers in the graph
    private final BitSet all = new BitSet();
    private final BitSet doubtful = new BitSet();
    private final BitSet tried = new BitSet();
    private final BitSet ofOtherCode = new BitSet();

    /** The classes whose fields are not as they were written. */
    private final Set<Class<?>> changed = new HashSet<>();

    /** The saved checksums, by the tables' numbers. */
    private final Map<Integer, Sums> checksums = new HashMap<>();

    private boolean doubtsAll;

    /** This process's own objects, such as constants, that hash otherwise than the writer's did. */
    private final Set<Object> rehashed = Collections.newSetFromMap(new IdentityHashMap<>(2));

    private record Miss(Object table, Object key) {}

    private @Nullable Miss refusal;

    /**
     * @param objects the graph's, by number
     * @param changeable gives those in a range of numbers that are tables or can change
     */
    public StaleTables(
            CodecRegistry codecs,
            List<Object> objects,
            BiFunction<Integer, Integer, List<Object>> changeable,
            int graphBytes) {
        this.codecs = codecs;
        this.mostKeys = graphBytes;
        this.objects = objects;
        this.changeable = changeable;
    }

    /** Takes a table's saved layout and head, and the hash of today's application, which is zero if it is unknown. */
    public void add(int number, TypeLayout saved, In head, int now) {
        Sums sums = Sums.maybeRead(saved.afterFields(head));
        if (sums != null) {
            checksums.put(number, sums);
        }
        int then = saved.code();
        all.set(number);
        doubtful.set(number, doubtsAll || then != now || now == 0);
        ofOtherCode.set(number, then != now && then != 0 && now != 0);
    }

    /** The graph has an object that hashes otherwise in each process. */
    public void doubtAll() {
        if (!doubtsAll) {
            doubtful.or(all);
        }
        doubtsAll = true;
    }

    public void addRehashed(Object value) {
        rehashed.add(value);
        doubtAll();
    }

    public void addChanged(Class<?> type) {
        changed.add(type);
    }

    /** For code that is about to use the objects in that range. Each table is tried once. Returns whether any has been changed. */
    public boolean mendEarly(int from, int to) {
        List<Integer> due = among(from, to, tried);
        due.forEach(tried::set);
        return mend(due, from, to);
    }

    /** For the finished graph. Returns whether any table has been changed. */
    public boolean mend() {
        return mend(among(0, objects.size(), new BitSet()), 0, objects.size());
    }

    /** Why the graph must be refused, as the last {@link #mend} found it. */
    public @Nullable ValueException maybeRefusal() {
        return refusal == null
                ? maybeStaleHash()
                : new ValueException("a " + refusal.table.getClass().getName() + holderOf(refusal.table)
                        + " does not find its key, a " + refusal.key.getClass().getName()
                        + ", since that hashes or sorts otherwise than when it was saved. Put the"
                        + " class back as it was, and first move the keys to one of the JDK's collections");
    }

    /** What keeps such an object's hash, and is no set or map or part of one, can be neither asked nor mended. */
    private @Nullable ValueException maybeStaleHash() {
        if (rehashed.isEmpty()) {
            return null;
        }
        for (Object holder : objects) {
            Object kept = codecs.of(holder.getClass()) instanceof ObjectCodec codec
                            && KeyTable.maybeOf(holder.getClass()) == null
                            && Constants.maybeOwner(holder) == null
                    ? codec.maybeHashedAmong(holder, rehashed)
                    : null;
            if (kept != null) {
                return new ValueException("a " + holder.getClass().getName() + holderOf(holder)
                        + " keeps the identity hash code of a "
                        + kept.getClass().getName()
                        + ", which is another in this process. Give that class a hashCode, or assign the constant"
                        + " to one static field before anything hashes it");
            }
        }
        return null;
    }

    /** A table may have been resolved to an object that is none. To list a view might run the application's functions. */
    private List<Integer> among(int from, int to, BitSet except) {
        List<Integer> found = new ArrayList<>();
        for (int at = doubtful.nextSetBit(from); at >= 0 && at < to; at = doubtful.nextSetBit(at + 1)) {
            if (!except.get(at)
                    && KeyTable.maybeOf(objects.get(at).getClass()) != null
                    && !KeyTable.of(objects.get(at)).isView(objects.get(at))) {
                found.add(at);
            }
        }
        return found;
    }

    /** A lookup may leave a view or a hash in a saved field, so that is undone. */
    private boolean mend(List<Integer> numbers, int from, int to) {
        refusal = null;
        if (numbers.isEmpty()) {
            return false;
        }
        SavedData before = new SavedData(changeable.apply(from, to));
        List<Object> stale = new ArrayList<>();
        for (int number : numbers) {
            Object table = objects.get(number);
            Sums then = checksums.get(number);
            if (then != null && isAsSaved(table, then, ofOtherCode.get(number))) {
                continue;
            }
            if (KeyUse.PROBE.during(() -> TableRepair.isStale(table, mostKeys))) {
                stale.add(table);
                refusal = refusal != null
                        ? refusal
                        : KeyUse.PROBE.during(() -> maybeBroken(table, then != null, ofOtherCode.get(number)));
            }
        }
        before.restore((_, _) -> false);
        return !stale.isEmpty() && KeyUse.SEARCH.during(new TableRepair(stale, before, mostKeys)::run);
    }

    private boolean isAsSaved(Object table, Sums then, boolean isOfOtherCode) {
        if (!Objects.equals(codecs.withoutCalls(() -> TableChecksum.maybeOf(table)), then.checksum())) {
            return false;
        }
        if (!isOfOtherCode || TableChecksum.isTimed(table)) {
            return true;
        }
        int misses = KeyUse.PROBE.during(() -> TableChecksum.missesOf(table));
        return misses == 0 || misses == then.misses();
    }

    /** Null unless an edit is to blame for a key that it misses. */
    private @Nullable Miss maybeBroken(Object table, boolean hasOtherChecksum, boolean isOfOtherCode) {
        KeyTable kind = KeyTable.of(table);
        for (Object key : laysOutKeys(table) ? kind.missed(table, mostKeys) : List.of()) {
            boolean mayBeEdited =
                    kind.isSorted() || dependsOn(key, type -> !Classes.isJdk(type), StoredHashCheck.DEPTH);
            if (key != null
                    && (hasOtherChecksum
                            || StoredHashCheck.maybeAmong(key, rehashed, StoredHashCheck.DEPTH) != null
                            || (isOfOtherCode && mayBeEdited)
                            || (key instanceof Enum && (kind.isSorted() ? kind.hasFixedOrder(table) : mayBeEdited))
                            || dependsOn(key, changed::contains, StoredHashCheck.DEPTH))) {
                return new Miss(table, key);
            }
        }
        return null;
    }

    /** Names the field of the application's that leads to the table. Holders come before their parts. */
    private String holderOf(Object table) {
        for (Object holder : objects) {
            for (Field field : Classes.isJdk(holder.getClass()) || holder == table
                    ? List.<Field>of()
                    : Fields.of(holder.getClass())) {
                boolean[] found = {false};
                if (!field.isSynthetic() && !field.getType().isPrimitive()) {
                    Reachable.walk(Fields.read(field, holder), part -> {
                        found[0] |= part == table;
                        return part != holder && !found[0];
                    });
                }
                if (found[0]) {
                    return " in " + Fields.name(field);
                }
            }
            if (holder == table) {
                break;
            }
        }
        return "";
    }

    /** One that leaves its keys to the JDK's sets and maps has reasons of its own to miss one, such as that it has expired. */
    private static boolean laysOutKeys(Object table) {
        return Fields.of(table.getClass()).stream()
                .filter(field -> !field.getType().isPrimitive() && !Classes.isJdk(field.getDeclaringClass()))
                .map(field -> Fields.read(field, table))
                .anyMatch(part -> part != null
                        && (part.getClass().isArray() || part instanceof List || !Classes.isJdk(part.getClass())));
    }

    private static boolean dependsOn(@Nullable Object key, Predicate<Class<?>> classes, int depth) {
        return key != null
                && depth > 0
                && (classes.test(key.getClass())
                        || StoredHashCheck.partsOf(key).stream().anyMatch(part -> dependsOn(part, classes, depth - 1)));
    }
}
