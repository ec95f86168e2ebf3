package dev.weft.values.graph;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Writes a state one step at a time, so that the caller can note where each part lies, and skip what has not changed. The
 * writer is always <em>in</em> some object, whose parts come next.
 */
public final class StepWriter {
    private final GraphWriter writer;

    StepWriter(GraphWriter writer) {
        this.writer = writer;
    }

    /** Begins a save into this buffer. */
    public void begin(Out out) {
        writer.beginSteps(out);
    }

    /** Lets go of the buffer. */
    public void end() {
        writer.clear();
    }

    public Out out() {
        return writer.out();
    }

    /** Writes the body up to its parts, and enters it. */
    public GraphNode openBody(Object body) {
        return writer.openBody(body);
    }

    /** Writes the value up to its parts. If it has any, enters it and returns its node. */
    public @Nullable GraphNode open(@Nullable Object value) {
        return writer.openPart(value);
    }

    /** Writes the parts of the value that was just opened, and leaves it. */
    public void finish() {
        writer.finishPart();
    }

    /** Enters a value that is written already. */
    public void enter(Object value, TypeCodec codec) {
        writer.enter(value, codec);
    }

    public void leave() {
        writer.leave();
    }

    /** Writes what comes between the value's type and its parts, and returns those. */
    public @Nullable Object[] writeHead(Object value, TypeCodec codec) {
        return writer.writeHead(value, codec);
    }

    /** Where in the buffer the last head began, with its length. */
    public int lastHead() {
        return writer.lastHead();
    }
}
