package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.TypeLayout.FieldEntry;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Scala 2 marks the lazy vals that it has worked out in a field {@code bitmap$N}, with a bit for each in the order of the
 * source. So the bits that another version of the class has saved may stand for other lazy vals, and a layout
 * records them by name.
 */
record LazyValBits(FieldSlot bitmap, List<LazyVal> lazyVals) {
    /** {@code hadBit} is whether the version that saved the object had this field. */
    record LazyVal(String name, FieldSlot slot, int bit, boolean hadBit) {}

    static List<LazyValBits> of(Map<String, FieldSlot> slots, List<FieldEntry> saved) {
        return slots.values().stream()
                .filter(slot -> !slot.isReference() && slot.field().getName().matches("bitmap\\$\\d+"))
                .map(bitmap -> new LazyValBits(bitmap, markedIn(bitmap.field(), slots, saved)))
                .filter(bits -> !bits.lazyVals.isEmpty())
                .toList();
    }

    /** What the layout of a class with these fields records. */
    static List<TypeLayout.LazyVal> named(Map<String, FieldSlot> slots) {
        List<TypeLayout.LazyVal> named = new ArrayList<>();
        for (LazyValBits bits : of(slots, List.of())) {
            Field bitmap = bits.bitmap.field();
            String name = slots.containsKey(bitmap.getName()) ? bitmap.getName() : Fields.name(bitmap);
            bits.lazyVals.forEach(lazy -> named.add(new TypeLayout.LazyVal(lazy.name, name, lazy.bit)));
        }
        return named;
    }

    /** Marks the lazy vals that had been worked out. One that was only carried has no bit, and counts if it holds a value. */
    void mark(Object value, Set<String> unevaluated) {
        long bits = 0;
        for (LazyVal lazy : lazyVals) {
            boolean isSet = lazy.hadBit ? !unevaluated.contains(lazy.name) : holds(lazy.slot, value);
            bits |= isSet ? 1L << lazy.bit : 0;
        }
        bitmap.setBits(value, bits);
    }

    private static boolean holds(FieldSlot slot, Object value) {
        return slot.isReference() ? slot.get(value) != null : slot.bits(value) != 0;
    }

    private static List<LazyVal> markedIn(Field bitmap, Map<String, FieldSlot> slots, List<FieldEntry> saved) {
        List<LazyVal> found = new ArrayList<>();
        slots.forEach((name, slot) -> {
            if (!slot.field().getDeclaringClass().equals(bitmap.getDeclaringClass())) {
                return;
            }
            long mask = 0;
            for (CodeElement element : computation(slot.field())) {
                if (element instanceof ConstantInstruction constant
                        && constant.constantValue() instanceof Number number) {
                    mask = number.longValue();
                } else if (ClassFiles.assigns(element, bitmap.getName())) {
                    boolean hadBit =
                            saved.stream().anyMatch(field -> field.name().equals(name) && !field.carried());
                    found.add(new LazyVal(name, slot, Long.numberOfTrailingZeros(mask), hadBit));
                    return;
                }
            }
        });
        found.sort(Comparator.comparingInt(LazyVal::bit));
        return found;
    }

    private static List<CodeElement> computation(Field field) {
        return Stream.ofNullable(ClassFiles.maybeOf(field.getDeclaringClass()))
                .flatMap(model -> model.methods().stream())
                .filter(method -> ConstructorAnalysis.computesLazyVal(method, field))
                .flatMap(method -> ClassFiles.code(method).stream())
                .toList();
    }

    /**
     * For a layout from before format 3, which names no bits. One that holds a value has been worked out. For one that holds null or zero only its old bit can tell, which is
     * trusted if the old bits fit the values.
     */
    void renumber(Object value) {
        long old = bitmap.bits(value);
        long moved = 0;
        long holding = 0;
        int added = 0;
        boolean fits = true;
        for (LazyVal lazy : lazyVals) {
            boolean holds = holds(lazy.slot, value);
            holding |= holds ? 1L << lazy.bit : 0;
            if (lazy.hadBit) {
                long mark = (old >>> (lazy.bit - added)) & 1;
                moved |= mark << lazy.bit;
                fits &= mark == 1 || !holds;
            } else {
                added++;
            }
        }
        // A bit beyond them was that of a lazy val which is gone. The highest bit of a byte or an int is its sign.
        long beyond = old >> (lazyVals.getLast().bit - added) >> 1;
        long bits = holding | (fits && (beyond == 0 || beyond == -1) ? moved : 0);
        bitmap.setBits(value, bits);
    }
}
