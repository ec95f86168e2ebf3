package dev.weft.values.object;

import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.TypeLayout.FieldEntry;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A field is stored under its name, but with its class's name too if the object has another of that name. So an edit of one class can
 * change the stored name of another's field. This finds such a field again, where the saved layout leaves no doubt.
 */
final class Namesakes {
    /** For a carried value that the field's own saved value has replaced. It is read, and dropped. */
    static final String OUTDATED = "weft$outdated";

    private Namesakes() {}

    /** Such a field has its class's name too. Otherwise its removal would pass for the superclass's wish to drop the value. */
    static boolean hidesAnUnsavedField(Field field) {
        return Stream.<Class<?>>iterate(
                        field.getDeclaringClass().getSuperclass(),
                        level -> level != null && !Classes.isJdk(level),
                        Class::getSuperclass)
                .flatMap(level -> Stream.of(level.getDeclaredFields()))
                .anyMatch(above -> (above.getModifiers() & (Modifier.TRANSIENT | Modifier.STATIC)) != 0
                        && above.getName().equals(field.getName())
                        && above.getType() == field.getType());
    }

    /** The layout with those fields under today's names. Their order stays, since it is that of the bytes. */
    static TypeLayout matching(TypeLayout saved, Map<String, FieldSlot> today) {
        Map<String, FieldEntry> before =
                saved.fields().stream().collect(Collectors.toMap(FieldEntry::name, field -> field));
        Map<String, String> names = new HashMap<>();
        today.forEach((name, slot) -> {
            String plain = slot.field().getName();
            FieldEntry byPlain = before.get(plain);
            FieldEntry byFull = before.get(Fields.name(slot.field()));
            boolean plainIsLive = byPlain != null && !byPlain.carried();
            if (name.equals(plain) && byFull != null && !plainIsLive) {
                names.put(byFull.name(), name);
                names.put(plain, OUTDATED);
            } else if (!name.equals(plain)
                    && plainIsLive
                    && unsaved(plain, today, before).equals(List.of(name))) {
                names.put(plain, name);
            }
        });
        return names.isEmpty()
                ? saved
                : saved.withFields(saved.fields().stream()
                        .map(field -> new FieldEntry(
                                names.getOrDefault(field.name(), field.name()),
                                field.primitive(),
                                field.typeHash(),
                                field.carried()))
                        .toList());
    }

    /** Today's fields of that name which the layout does not have under their full names. */
    private static List<String> unsaved(String plain, Map<String, FieldSlot> today, Map<String, FieldEntry> before) {
        return today.entrySet().stream()
                .filter(field ->
                        field.getValue().field().getName().equals(plain) && !before.containsKey(field.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
