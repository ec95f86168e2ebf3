package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enum constants, by name, so that adding and reordering them changes nothing. */
final class EnumKind extends Kind {
    private final Map<String, Enum<?>> constants = new HashMap<>();

    /** By ordinal. */
    private final List<byte[]> heads = new ArrayList<>();

    EnumKind(Class<?> type) {
        super(new Layout(Layout.Form.ENUM, type.getName()), IMMUTABLE);
        if (Internals.isJdk(type)) {
            IdentityHashes.fixJdkEnum(type);
        }
        for (Object constant : type.getEnumConstants()) {
            constants.put(((Enum<?>) constant).name(), (Enum<?>) constant);
            Out head = new Out();
            Text.write(head, ((Enum<?>) constant).name());
            heads.add(head.toBytes());
        }
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        byte[] head = headOf((Enum<?>) value);
        writer.out.raw(head, 0, head.length);
        return NO_PARTS;
    }

    byte[] headOf(Enum<?> constant) {
        return heads.get(constant.ordinal());
    }

    @Nullable
    Object maybeNamed(In head) {
        return constants.get(Text.read(head));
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
