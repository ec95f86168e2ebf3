package dev.weft.values.codec;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value with identity that is being written or read, as its {@link TypeCodec} sees it. A walk uses its nodes again. */
public class GraphNode {
    private final In head = new In(Bytes.NONE);
    private TypeCodec codec;
    private Object value = TypeCodec.NO_PARTS;
    private @Nullable Object[] parts = TypeCodec.NO_PARTS;
    private Object self = TypeCodec.NO_PARTS;
    private boolean needsInitialisers;
    private boolean isReordered;
    private List<Step> validations = List.of();
    private @Nullable GraphNode superclass;

    public GraphNode(TypeCodec codec) {
        this.codec = codec;
    }

    /** Makes this the node of another value. */
    public final void reset(TypeCodec newCodec, Object newValue, @Nullable Object[] newParts) {
        codec = newCodec;
        value = newValue;
        self = newValue;
        parts = newParts;
        superclass = null;
        isReordered = false;
    }

    /** The node of the value that holds this one; null at the top. */
    public @Nullable GraphNode parent() {
        return null;
    }

    public final TypeCodec codec() {
        return codec;
    }

    public final Object value() {
        return value;
    }

    public final @Nullable Object[] parts() {
        return parts;
    }

    /** The value's own bytes. Empty unless it is being read. */
    public final In head() {
        return head;
    }

    public final boolean isBeingRead() {
        return head.array() != Bytes.NONE;
    }

    /** What {@code this} means in a field's initialiser: the value, unless that is a scratch copy of a body or a {@link #superclass}. */
    public final Object self() {
        return self;
    }

    public final void setSelf(Object liveBody) {
        self = liveBody;
    }

    /** Whether the value is new and will be used, and so needs its transient fields. */
    public final boolean needsInitialisers() {
        return needsInitialisers;
    }

    public final void setNeedsInitialisers(boolean needs) {
        needsInitialisers = needs;
    }

    /** If the value's class extends one of the JDK's collections: the node of a plain one with the same contents. */
    public final @Nullable GraphNode superclass() {
        return superclass;
    }

    public final void setSuperclass(GraphNode plain) {
        superclass = plain;
    }

    /** Whether the collection is in another order than its parts. */
    public final boolean isReordered() {
        return isReordered;
    }

    public final void setReordered(boolean reordered) {
        isReordered = reordered;
    }

    /** Leaves these to run after all other steps of the graph. */
    public final void setValidations(List<Step> last) {
        validations = last;
    }

    public final List<Step> takeValidations() {
        List<Step> taken = validations;
        validations = List.of();
        return taken;
    }
}
