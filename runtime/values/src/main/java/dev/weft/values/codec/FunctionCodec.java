package dev.weft.values.codec;

import dev.weft.values.format.TypeLayout;
import dev.weft.wire.In;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A codec that is put together from functions, as most of those for JDK classes are. */
public final class FunctionCodec<T> extends TypeCodec {
    public interface Writer<T> {
        @Nullable
        Object[] write(T value, WriteContext writer);
    }

    public interface Maker<T> {
        T create(In head, int parts, ReadContext reader);
    }

    private final Writer<T> writer;
    private final Maker<T> maker;
    private final BiConsumer<T, GraphNode> filler;

    private FunctionCodec(
            TypeLayout layout, int traits, Writer<T> writer, Maker<T> maker, BiConsumer<T, GraphNode> filler) {
        super(layout, traits);
        this.writer = writer;
        this.maker = maker;
        this.filler = filler;
    }

    /** An immutable value that is all head, and whose identity is not kept. */
    public static <T> TypeCodec value(
            String name, BiConsumer<T, WriteContext> write, BiFunction<In, ReadContext, T> read) {
        return value(new TypeLayout(TypeLayout.Form.VALUE, name), write, read);
    }

    public static <T> TypeCodec value(
            TypeLayout layout, BiConsumer<T, WriteContext> write, BiFunction<In, ReadContext, T> read) {
        return value(layout, IMMUTABLE, write, read);
    }

    /** An object that each process has of its own, and whose head names it. */
    public static <T> TypeCodec constant(
            TypeLayout layout, BiConsumer<T, WriteContext> write, BiFunction<In, ReadContext, T> read) {
        return value(layout, IMMUTABLE | CONSTANT, write, read);
    }

    private static <T> TypeCodec value(
            TypeLayout layout, int traits, BiConsumer<T, WriteContext> write, BiFunction<In, ReadContext, T> read) {
        return new FunctionCodec<T>(
                layout,
                traits,
                headOnly(write),
                (head, parts, reader) -> read.apply(head, reader),
                (value, node) -> {});
    }

    /** A codec that only reads such a value. Null unless the saved type is a value of that name. */
    public static @Nullable TypeCodec maybeReader(TypeLayout saved, String name, Function<In, Object> read) {
        return saved.form() == TypeLayout.Form.VALUE && saved.name().equals(name)
                ? value(name, (value, writer) -> {}, (head, reader) -> read.apply(head))
                : null;
    }

    /** An object with identity, whose contents {@code filler} puts in. */
    public static <T> TypeCodec object(
            String name, int traits, Writer<T> writer, Maker<T> maker, BiConsumer<T, GraphNode> filler) {
        return new FunctionCodec<>(new TypeLayout(TypeLayout.Form.JDK, name), traits, writer, maker, filler);
    }

    /** A mutable object that is all head. */
    public static <T> TypeCodec mutable(
            String name, Supplier<T> empty, BiConsumer<T, WriteContext> write, BiConsumer<T, In> read) {
        return FunctionCodec.<T>object(
                name,
                REFILLABLE,
                headOnly(write),
                (head, parts, reader) -> empty.get(),
                (value, node) -> read.accept(value, node.head()));
    }

    public static <T> Writer<T> headOnly(BiConsumer<T, WriteContext> write) {
        return (value, writer) -> {
            write.accept(value, writer);
            return NO_PARTS;
        };
    }

    @Override
    @SuppressWarnings("unchecked")
    public @Nullable Object[] write(Object value, WriteContext graph) {
        return writer.write((T) value, graph);
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        return maker.create(head, parts, reader);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void fill(GraphNode node, ReadContext reader) {
        filler.accept((T) node.value(), node);
    }
}
