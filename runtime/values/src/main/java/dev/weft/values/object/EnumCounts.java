package dev.weft.values.object;

import dev.weft.values.codec.ReadContext;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Guava's {@code EnumMultiset} keeps all its enum's constants, and a count for each. Both arrays grow with the enum. */
record EnumCounts(FieldSlot constants, FieldSlot counts, List<FieldSlot> references) implements SpecialCase {
    /** The constants that a multiset was saved with, if its enum has more by now. */
    private static final WeakIdentityMap<Enum<?>[]> SAVED = new WeakIdentityMap<>();

    static @Nullable SpecialCase maybeOf(Class<?> type, FieldSlot[] references) {
        if (!type.getName().endsWith(".collect.EnumMultiset")) {
            return null;
        }
        List<FieldSlot> constants = ofType(Enum[].class, references);
        List<FieldSlot> counts = ofType(int[].class, references);
        return constants.size() == 1 && counts.size() == 1
                ? new EnumCounts(constants.getFirst(), counts.getFirst(), List.of(references))
                : null;
    }

    private static List<FieldSlot> ofType(Class<?> type, FieldSlot[] references) {
        return Arrays.stream(references)
                .filter(slot -> slot.field().getType() == type)
                .toList();
    }

    /** Until an added constant is counted, the multiset is written without it, so that the older code can still read it. */
    @Override
    @SuppressWarnings("EnumOrdinal")
    public void beforeWrite(Object value, @Nullable Object[] parts) {
        Enum<?>[] saved = SAVED.get(value);
        if (saved != null) {
            int[] all = (int[]) counts.require(value);
            int[] old = Arrays.stream(saved)
                    .mapToInt(constant -> all[constant.ordinal()])
                    .toArray();
            if (Arrays.stream(old).asLongStream().sum()
                    == Arrays.stream(all).asLongStream().sum()) {
                parts[references.indexOf(constants)] = saved;
                parts[references.indexOf(counts)] = old;
            }
        }
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void afterFill(Object value, ReadContext reader) {
        Enum<?>[] saved = (Enum<?>[]) constants.require(value);
        Object[] today = saved.getClass().componentType().getEnumConstants();
        if (today != null && today.length > saved.length) {
            int[] before = (int[]) counts.require(value);
            int[] after = new int[today.length];
            for (int i = 0; i < saved.length; i++) {
                after[saved[i].ordinal()] = before[i];
            }
            SAVED.put(value, saved);
            constants.set(value, today);
            counts.set(value, after);
        }
    }
}
