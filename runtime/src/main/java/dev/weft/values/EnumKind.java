package dev.weft.values;

import dev.weft.wire.In;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enum constants, by name, so that adding and reordering them changes nothing. */
final class EnumKind extends Kind {
    private final Map<String, Enum<?>> constants = new HashMap<>();

    EnumKind(Class<?> type) {
        super(new Layout(Layout.Form.ENUM, type.getName()), IMMUTABLE);
        for (Object constant : type.getEnumConstants()) {
            constants.put(((Enum<?>) constant).name(), (Enum<?>) constant);
        }
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        writer.text(((Enum<?>) value).name());
        return NO_PARTS;
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        String name = Text.read(head);
        Enum<?> constant = constants.get(name);
        if (constant == null) {
            throw new Unfit("it holds " + layout.name() + "." + name + ", and the enum no longer has that constant."
                    + " Put the constant back");
        }
        return constant;
    }
}
