package dev.weft.values.object;

import dev.weft.values.codec.ReadContext;
import dev.weft.values.reflect.FieldSlot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Guava's {@code EnumMultiset} keeps all its enum's constants, and a count for each. Both arrays grow with the enum. */
record EnumCounts(FieldSlot constants, FieldSlot counts) implements SpecialCase {
    static @Nullable SpecialCase maybeOf(Class<?> type, FieldSlot[] references) {
        if (!type.getName().endsWith(".collect.EnumMultiset")) {
            return null;
        }
        List<FieldSlot> constants = ofType(Enum[].class, references);
        List<FieldSlot> counts = ofType(int[].class, references);
        return constants.size() == 1 && counts.size() == 1
                ? new EnumCounts(constants.getFirst(), counts.getFirst())
                : null;
    }

    private static List<FieldSlot> ofType(Class<?> type, FieldSlot[] references) {
        return Arrays.stream(references)
                .filter(slot -> slot.field().getType() == type)
                .toList();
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
            constants.set(value, today);
            counts.set(value, after);
            reader.mended();
        }
    }
}
