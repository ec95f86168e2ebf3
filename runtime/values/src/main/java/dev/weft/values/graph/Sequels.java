package dev.weft.values.graph;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes values that may lead into a body's state, so that they lead into the body that is loaded from that state elsewhere. */
public final class Sequels {
    /** A state with the live objects that it was written from. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record State(byte[] bytes, List<Object> objects) {}

    private final GraphCodec graphs;

    public Sequels(GraphCodec graphs) {
        this.graphs = graphs;
    }

    /** This is no save, so the body's next is not made from it. */
    public State stateOf(Object body) {
        Out out = new Out();
        List<Object> objects = graphs.writeState(out, body).objects();
        return new State(out.toBytes(), objects);
    }

    /** All in the values that has an identity. */
    public List<Object> objectsIn(@Nullable Object[] values, String what) {
        return graphs.writeAfter(List.of(), new Out(), values, what).objects();
    }

    public void write(Out out, State before, @Nullable Object[] values, String what) {
        var _ = graphs.writeAfter(before.objects, out, values, what);
    }

    /** The table has the objects that the state has been read into. */
    public @Nullable Object[] read(In in, ObjectTable loaded) {
        return graphs.readAfter(loaded.objects(), new BitSet(), null, in).values();
    }
}
