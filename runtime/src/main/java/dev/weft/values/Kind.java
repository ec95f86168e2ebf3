package dev.weft.values;

import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one type are written and read. A value is a <em>head</em> of bytes and a row of <em>parts</em>,
 * which are values again; a kind never touches a part's contents, so the walk needs no recursion.
 *
 * <p>Reading takes up to three steps. {@link #create} makes the object before its parts exist, so that they can refer
 * to it. {@link #fill} puts them in, and must not call them: in a cycle they are still empty. {@link #settle} does what
 * needs their {@code hashCode} or order, once the whole graph is filled.
 */
abstract class Kind {
    static final Object[] NO_PARTS = {};

    /** Neither it nor its choice of parts ever changes, so a copy is as good as the original. */
    static final int IMMUTABLE = 1;

    /** Needs {@link #settle}. */
    static final int SETTLES = 2;

    /** {@link #fill} and {@link #settle} also work on an object that is in use, and replace what it holds. */
    static final int REFILLABLE = 8;

    /** Its class has hooks for Java's serialisation that a copy needs; see {@link #resolve}. */
    static final int HOOKED = 16;

    final Layout layout;
    final byte[] descriptor;
    final boolean hasIdentity;

    /** Spares most values the test of {@link Refusals#isMeetingPlace}. */
    final boolean mayBeMeetingPlace;

    private final int traits;

    Kind(Layout layout, int traits) {
        this.layout = layout;
        this.descriptor = layout.toBytes();
        this.hasIdentity = layout.form().hasIdentity();
        this.mayBeMeetingPlace = hasIdentity && layout.name().startsWith("java.");
        this.traits = traits;
    }

    final boolean is(int trait) {
        return (traits & trait) != 0;
    }

    /** The kind that writes this one value, if it needs another than its class has. */
    Kind forValue(Object value) {
        return this;
    }

    /** See {@link HashUse}. */
    boolean keepsHashes() {
        return false;
    }

    /** Writes the head and returns the parts. */
    abstract @Nullable Object[] write(Object value, GraphWriter writer);

    /** A value without identity is complete after this. */
    abstract Object create(In head, int parts, GraphReader reader);

    /** Goes on in the head where {@link #create} stopped. */
    void fill(Node node, GraphReader reader) {}

    /** May run more than once, if a key's hash depended on a collection that was settled later. */
    void settle(Node node) {}

    /** What stands for a copy that is settled with all its parts. Only asked of a kind that is {@link #HOOKED}. */
    Object resolve(Object copy) {
        return copy;
    }

    /** Whether a settled collection has all its keys and, if {@code thorough}, still finds them. */
    boolean isIntact(Node node, boolean thorough) {
        return true;
    }

    /** The last resort for a collection that is not intact. Returns whether it now has all its keys. */
    boolean keepTies(Node node) {
        return false;
    }

    /** Whether this part belongs to a field that the class no longer has. */
    boolean ignores(int part) {
        return false;
    }

    /** The step from a value to this part, for a path in an error. */
    String step(Node node, int part) {
        return "[" + part + "]";
    }
}
