package dev.weft.values.reflect;

import dev.weft.jdk.JdkField;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Copies the fields of one object of a JDK class into another, which so takes over its contents. */
public final class ShallowCopier {
    /** Views that a map caches: they would still show the object that they were made for. */
    private static final Set<String> VIEWS = JdkField.namesOf(
            JdkField.MAP_KEY_SET,
            JdkField.MAP_VALUES,
            JdkField.HASH_MAP_ENTRY_SET,
            JdkField.TREE_MAP_ENTRY_SET,
            JdkField.TREE_MAP_KEY_SET,
            JdkField.TREE_MAP_DESCENDING,
            JdkField.SKIP_LIST_MAP_KEY_SET,
            JdkField.SKIP_LIST_MAP_VALUES,
            JdkField.SKIP_LIST_MAP_ENTRY_SET,
            JdkField.SKIP_LIST_MAP_DESCENDING);

    private final Class<?> type;
    private final List<FieldSlot> slots = new ArrayList<>();

    public ShallowCopier(Class<?> type) {
        this.type = type;
        for (Field field : Fields.of(type)) {
            if (!VIEWS.contains(field.getName())) {
                slots.add(new FieldSlot(field));
            }
        }
    }

    public Object blank() {
        return RawMemory.blank(type);
    }

    public void copy(Object from, Object to) {
        // This makes a new object escape. JDK 25's compiler can crash on a read by offset from one that does not
        // (JDK-8379129), and an application's own JVM lacks the option that prevents it.
        var _ = System.identityHashCode(from);
        for (FieldSlot slot : slots) {
            slot.copy(from, to);
        }
    }
}
