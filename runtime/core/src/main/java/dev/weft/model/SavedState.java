package dev.weft.model;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/** An object's name and its state, as the value codec wrote it. */
public record SavedState(Ref ref, byte[] state) implements Writable {
    /** Reads to the end of the bytes. */
    public static List<SavedState> readAll(byte[] page) {
        List<SavedState> states = new ArrayList<>();
        for (In in = new In(page); in.remaining() > 0; ) {
            states.add(new SavedState(Ref.read(in), in.bytes()));
        }
        return states;
    }

    @Override
    public void write(Out out) {
        ref.write(out);
        out.bytes(state);
    }
}
