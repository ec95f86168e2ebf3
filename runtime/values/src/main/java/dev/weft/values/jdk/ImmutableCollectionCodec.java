package dev.weft.values.jdk;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.ShallowCopier;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@code List.of}, {@code Set.of}, {@code Map.of} and {@code Stream.toList} return. The object is made empty, so
 * that its elements can refer to it, and later takes over the insides of one that the factory built.
 */
public final class ImmutableCollectionCodec extends CollectionCodec {
    private final ShallowCopier copier;
    private final @Nullable FieldSlot allowsNulls;
    private final @Nullable FieldSlot table;
    private final @Nullable FieldSlot second;
    private final int stride;
    private final @Nullable Object none;

    ImmutableCollectionCodec(JdkClass kind) {
        super(kind.className(), List.class.isAssignableFrom(kind.get()) ? IMMUTABLE : IMMUTABLE | SETTLES);
        Class<?> type = kind.get();
        copier = new ShallowCopier(type);
        none = JdkConstants.maybeOf(type);
        stride = Map.class.isAssignableFrom(type) ? 2 : 1;
        allowsNulls = kind == JdkClass.LIST_N ? FieldSlot.of(JdkField.LIST_N_ALLOWS_NULLS) : null;
        table = kind == JdkClass.MAP_N
                ? FieldSlot.of(JdkField.MAP_N_TABLE)
                : kind == JdkClass.SET_N ? FieldSlot.of(JdkField.SET_N_ELEMENTS) : null;
        second = kind == JdkClass.SET_12 ? FieldSlot.of(JdkField.SET_12_SECOND) : null;
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        if (allowsNulls != null) {
            writer.out().bool(allowsNulls.bits(value) != 0);
        }
        if (table != null) {
            Object[] parts = inProbeOrder((Object[]) table.require(value));
            writer.requireDistinct(parts, 0, stride);
            return parts;
        }
        @Nullable Object[] parts = super.write(value, writer);
        // A pair iterates backwards in half of all JVMs.
        return second != null && parts.length == 2 && parts[0] == second.get(value)
                ? new Object[] {parts[1], parts[0]}
                : parts;
    }

    /** From a gap onwards, so that entries that collided are added in the order that gives each its old place. */
    private Object[] inProbeOrder(@Nullable Object[] places) {
        int gap = 0;
        while (gap < places.length && places[gap] != null) {
            gap += stride;
        }
        List<Object> parts = new ArrayList<>();
        for (int i = 0; i < places.length; i++) {
            Object part = places[(gap + i) % places.length];
            if (part != null) {
                parts.add(part);
            }
        }
        return parts.toArray();
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        return copier.blank();
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        super.fill(node, reader);
        if (none != null && node.parts().length == 0) {
            reader.replace(
                    node,
                    allowsNulls != null && allowsNulls.bits(node.value()) != 0 ? JdkConstants.EMPTY_STREAM_LIST : none);
        }
    }

    /** One without a table finds its keys by {@code equals} alone. */
    @Override
    public boolean needsEveryKey(GraphNode node) {
        return table != null;
    }

    /** A look-up may find a key that was placed by a wrong hash, since it goes on to the next gap. */
    @Override
    public boolean isIntact(GraphNode node, boolean thorough) {
        if (table == null || !thorough) {
            return super.isIntact(node, thorough);
        }
        return Arrays.equals(
                (Object[]) table.require(node.value()),
                (Object[]) table.require(build(node)),
                (a, b) -> a == b ? 0 : 1);
    }

    @Override
    public void settle(GraphNode node) {
        copier.copy(build(node), node.value());
    }

    private Object build(GraphNode node) {
        Object built;
        if (node.value() instanceof List) {
            built = allowsNulls != null && node.head().bool()
                    ? Arrays.stream(node.parts()).toList()
                    : List.of(node.parts());
        } else if (node.value() instanceof Set) {
            built = Set.of(node.parts());
        } else {
            Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[node.parts().length / 2];
            Arrays.setAll(entries, i -> Map.entry(node.parts()[2 * i], node.parts()[2 * i + 1]));
            built = Map.ofEntries(entries);
        }
        return built;
    }
}
