package dev.weft.values;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The JDK half of an application's subclass, such as the LinkedHashMap in an LRU cache. It is written and read as a
 * plain JDK object whose fields are then moved across, so that no overriding method runs.
 */
final class Base {
    final Kind kind;
    private final Twin twin;

    Base(Class<?> type, Kind kind) {
        this.kind = kind;
        this.twin = new Twin(type);
    }

    /** Adds the base's head and parts to those of the subclass. */
    @Nullable
    Object[] write(Object value, @Nullable Object[] own, GraphWriter writer) {
        Object plain = twin.blank();
        twin.copy(value, plain);
        @Nullable Object[] more = kind.write(plain, writer);
        @Nullable Object[] parts = Arrays.copyOf(own, own.length + more.length);
        System.arraycopy(more, 0, parts, own.length, more.length);
        return parts;
    }

    void fill(Node node, int ownParts, GraphReader reader) {
        @Nullable Object[] parts = Arrays.copyOfRange(node.parts, ownParts, node.parts.length);
        Node plain = new Node(null);
        plain.head.reset(node.head.array(), node.head.position(), node.head.remaining());
        plain.begin(kind, kind.create(plain.head, parts.length, reader), parts);
        kind.fill(plain, reader);
        twin.copy(plain.value, node.value);
        node.base = plain;
    }

    void settle(Node node) {
        Node plain = Objects.requireNonNull(node.base);
        kind.settle(plain);
        twin.copy(plain.value, node.value);
    }

    boolean isIntact(Node node, boolean thorough) {
        return kind.isIntact(Objects.requireNonNull(node.base), thorough);
    }
}
