package dev.weft.values.codec;

import dev.weft.values.format.Text;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Supertypes;
import dev.weft.values.reflect.SupertypesFirst;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enum constants, by name, so that adding and reordering them changes nothing. */
public final class EnumCodec extends TypeCodec {
    private final Map<String, Enum<?>> constants = new HashMap<>();

    /** By ordinal. */
    private final List<byte[]> heads = new ArrayList<>();

    private final Class<?> type;

    public EnumCodec(Class<?> type) {
        super(new TypeLayout(TypeLayout.Form.ENUM, type.getName()).withSupertypes(Supertypes.of(type)), IMMUTABLE);
        this.type = type;
        if (Classes.isJdk(type)) {
            IdentityHashes.fixJdkEnum(type);
        }
        SupertypesFirst.prepare(type);
        for (Object constant : type.getEnumConstants()) {
            constants.put(((Enum<?>) constant).name(), (Enum<?>) constant);
            Out head = new Out();
            Text.write(head, ((Enum<?>) constant).name());
            heads.add(head.toBytes());
        }
    }

    @Override
    public Class<?> maybeClassRead() {
        return type;
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        byte[] head = headOf((Enum<?>) value);
        writer.out().raw(head, 0, head.length);
        return NO_PARTS;
    }

    public byte[] headOf(Enum<?> constant) {
        return heads.get(constant.ordinal());
    }

    public @Nullable Object maybeNamed(In head) {
        return constants.get(Text.read(head));
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        String name = Text.read(head);
        Enum<?> constant = constants.get(name);
        if (constant == null) {
            throw new ValueException("it holds " + layout().name() + "." + name
                    + ", and the enum no longer has that constant." + " Put the constant back");
        }
        return constant;
    }
}
