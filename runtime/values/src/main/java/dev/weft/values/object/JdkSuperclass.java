package dev.weft.values.object;

import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.ShallowCopier;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The JDK half of an application's subclass, such as the LinkedHashMap in an LRU cache. It is written and read as a
 * plain JDK object whose fields are then moved across, so that no overriding method runs.
 */
final class JdkSuperclass {
    final TypeCodec codec;
    private final ShallowCopier copier;

    JdkSuperclass(Class<?> type, TypeCodec codec) {
        this.codec = codec;
        this.copier = new ShallowCopier(type);
    }

    /** Adds the base's head and parts to those of the subclass. */
    @Nullable
    Object[] write(Object value, @Nullable Object[] own, WriteContext writer) {
        Object plain = copier.blank();
        copier.copy(value, plain);
        DeferredOrders.passOn(value, plain);
        @Nullable Object[] more = codec.write(plain, writer);
        @Nullable Object[] parts = Arrays.copyOf(own, own.length + more.length);
        System.arraycopy(more, 0, parts, own.length, more.length);
        return parts;
    }

    void fill(GraphNode node, int ownParts, ReadContext reader) {
        @Nullable Object[] parts = Arrays.copyOfRange(node.parts(), ownParts, node.parts().length);
        GraphNode plain = new GraphNode(codec);
        In head = plain.head()
                .reset(node.head().array(), node.head().position(), node.head().remaining());
        plain.reset(codec, codec.create(head, parts.length, reader), parts);
        plain.setSelf(node.value());
        codec.fill(plain, reader);
        copier.copy(plain.value(), node.value());
        node.setSuperclass(plain);
    }

    /** Does the work on the plain object, and moves the result across. */
    void change(GraphNode node, Consumer<GraphNode> work) {
        GraphNode plain = plain(node);
        work.accept(plain);
        copier.copy(plain.value(), node.value());
    }

    static GraphNode plain(GraphNode node) {
        return Objects.requireNonNull(node.superclass());
    }
}
