package dev.weft.values.graph;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.TypeLayout;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** The row of values that a graph starts with. It is in paths, but never in the bytes. */
public final class RootsCodec extends TypeCodec {
    static final RootsCodec INSTANCE = new RootsCodec();

    private RootsCodec() {
        super(new TypeLayout(TypeLayout.Form.VALUE, ""), 0);
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        throw new IllegalStateException("roots are not a value");
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        throw new IllegalStateException("roots are not a value");
    }

    @Override
    public String step(GraphNode node, int part) {
        return node.parts().length == 1 ? "" : "[" + part + "]";
    }
}
