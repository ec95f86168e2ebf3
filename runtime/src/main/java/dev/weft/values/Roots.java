package dev.weft.values;

import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** The row of values that a graph starts with. It is in paths, but never in the bytes. */
final class Roots extends Kind {
    static final Roots KIND = new Roots();

    private Roots() {
        super(new Layout(Layout.Form.VALUE, ""), 0);
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        throw new IllegalStateException("roots are not a value");
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        throw new IllegalStateException("roots are not a value");
    }

    @Override
    String step(Node node, int part) {
        return node.parts.length == 1 ? "" : "[" + part + "]";
    }
}
