package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** Writes heads and values that are to be spliced into an earlier state. They all go, one after another, into one buffer. */
public final class PartWriter {
    private final GraphWriter writer;

    PartWriter(GraphWriter writer) {
        this.writer = writer;
        writer.beginParts(new Out());
    }

    public Out out() {
        return writer.out();
    }

    /** Writes what comes between the value's type and its parts, and returns those. Its keys are not checked. */
    public @Nullable Object[] writeHead(Object value, TypeCodec codec) {
        return writer.writeHead(value, codec);
    }

    /** Writes only what the codec does: the head without its length, and without the sums that a table's ends with. */
    public @Nullable Object[] writeWithoutSums(Object value, TypeCodec codec) {
        return codec.write(value, writer);
    }

    /** Writes the value with all its parts. */
    public void write(@Nullable Object value) {
        writer.writeDetached(value);
    }

    /** Whether the key could come to equal another while it is in a hash collection. */
    public boolean mayChangeHash(@Nullable Object key) {
        return writer.mayChangeHash(key);
    }
}
