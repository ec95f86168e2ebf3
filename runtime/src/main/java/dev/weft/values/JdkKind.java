package dev.weft.values;

import dev.weft.wire.In;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A kind of JDK class, put together from functions. */
final class JdkKind<T> extends Kind {
    interface Writer<T> {
        @Nullable
        Object[] write(T value, GraphWriter writer);
    }

    interface Maker<T> {
        T create(In head, int parts, GraphReader reader);
    }

    private final Writer<T> writer;
    private final Maker<T> maker;
    private final BiConsumer<T, Node> filler;

    private JdkKind(Layout layout, int traits, Writer<T> writer, Maker<T> maker, BiConsumer<T, Node> filler) {
        super(layout, traits);
        this.writer = writer;
        this.maker = maker;
        this.filler = filler;
    }

    /** An immutable value that is all head, and whose identity is not kept. */
    static <T> Kind value(String name, BiConsumer<T, GraphWriter> write, BiFunction<In, GraphReader, T> read) {
        return new JdkKind<T>(
                new Layout(Layout.Form.VALUE, name),
                IMMUTABLE,
                headOnly(write),
                (head, parts, reader) -> read.apply(head, reader),
                (value, node) -> {});
    }

    /** An object with identity, whose contents {@code filler} puts in. */
    static <T> Kind object(String name, int traits, Writer<T> writer, Maker<T> maker, BiConsumer<T, Node> filler) {
        return new JdkKind<>(new Layout(Layout.Form.JDK, name), traits, writer, maker, filler);
    }

    /** A mutable object that is all head. */
    static <T> Kind mutable(String name, Supplier<T> empty, BiConsumer<T, GraphWriter> write, BiConsumer<T, In> read) {
        return JdkKind.<T>object(
                name,
                REFILLABLE,
                headOnly(write),
                (head, parts, reader) -> empty.get(),
                (value, node) -> read.accept(value, node.head));
    }

    static <T> Writer<T> headOnly(BiConsumer<T, GraphWriter> write) {
        return (value, writer) -> {
            write.accept(value, writer);
            return NO_PARTS;
        };
    }

    @Override
    @SuppressWarnings("unchecked")
    @Nullable
    Object[] write(Object value, GraphWriter graph) {
        return writer.write((T) value, graph);
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        return maker.create(head, parts, reader);
    }

    @Override
    @SuppressWarnings("unchecked")
    void fill(Node node, GraphReader reader) {
        filler.accept((T) node.value, node);
    }
}
