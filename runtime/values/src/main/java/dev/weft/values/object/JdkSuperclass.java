package dev.weft.values.object;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.ShallowCopier;
import dev.weft.wire.In;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The JDK half of an application's subclass, such as the LinkedHashMap in an LRU cache. It is written and read as a
 * plain JDK object whose fields are then moved across, so that no overriding method runs.
 */
final class JdkSuperclass {
    private static final MethodHandle QUEUE_TO_ARRAY = queueToArray();

    final TypeCodec codec;
    private final ShallowCopier copier;

    JdkSuperclass(Class<?> type, TypeCodec codec) {
        this.codec = codec;
        this.copier = new ShallowCopier(type);
    }

    /** Adds the base's head and parts to those of the subclass. */
    @Nullable
    Object[] write(Object value, @Nullable Object[] own, WriteContext writer) {
        Object plain = plainCopy(value);
        DeferredOrders.passOn(value, plain);
        @Nullable Object[] more = codec.write(plain, writer);
        @Nullable Object[] parts = Arrays.copyOf(own, own.length + more.length);
        System.arraycopy(more, 0, parts, own.length, more.length);
        return parts;
    }

    private Object plainCopy(Object value) {
        if (value instanceof ConcurrentLinkedQueue<?> queue) {
            // A read of this queue unlinks its head, so a copy that shared its nodes would break the original.
            try {
                return new ConcurrentLinkedQueue<>(Arrays.asList((Object[]) QUEUE_TO_ARRAY.invokeExact(queue)));
            } catch (Throwable e) {
                throw JdkAccess.unchecked(e);
            }
        }
        Object plain = copier.blank();
        copier.copy(value, plain);
        return plain;
    }

    /** The JDK's own method, which calls nothing that a subclass can override. */
    private static MethodHandle queueToArray() {
        Class<?> queue = ConcurrentLinkedQueue.class;
        try {
            return JdkAccess.LOOKUP.findSpecial(queue, "toArray", MethodType.methodType(Object[].class), queue);
        } catch (ReflectiveOperationException e) {
            throw JdkAccess.unchecked(e);
        }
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
