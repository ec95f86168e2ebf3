package dev.weft.values.codec;

import dev.weft.values.format.Text;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** What a {@link TypeCodec} may ask of the writer that calls it. */
public interface WriteContext {
    /** Where the value's head goes. */
    Out out();

    /** Whether the value is a part of a shared object's state. */
    boolean isState();

    /** Writes a string of any length, within the graph's limit. */
    default void text(String text) {
        need(text.length());
        Text.write(out(), text);
    }

    /** Refuses the graph, before anything is copied, if that many more bytes would take it past its limit. */
    void need(long bytes);

    /** Refuses the graph if this takes its ArrayBlockingQueues past their limit. */
    void countQueuePlaces(int places);

    /**
     * Refuses a state in which two keys of a hash collection have become equal. The keys
     * are every {@code stride}th part from {@code first} on.
     */
    void requireDistinct(@Nullable Object[] parts, int first, int stride);

    /** Keeps the values of removed fields alive for as long as the body whose state is being written. */
    void hold(Object values);
}
