package dev.weft.objects.hooks;

import dev.weft.objects.shared.Identity;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads an instance's identity without calling it. A mock records every call, and {@code ==} must not disturb that. */
final class IdentityFields {
    private static final ClassValue<Optional<FieldSlot>> SLOTS = new ClassValue<>() {
        @Override
        protected Optional<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> field.getType() == Identity.class)
                    .findAny()
                    .map(FieldSlot::new);
        }
    };

    private IdentityFields() {}

    /** Null unless the instance stands for a shared object. */
    static @Nullable Object read(Object instance) {
        FieldSlot slot = SLOTS.get(instance.getClass()).orElse(null);
        return slot == null ? null : slot.get(instance);
    }
}
