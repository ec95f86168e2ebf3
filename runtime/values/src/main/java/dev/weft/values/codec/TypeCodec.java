package dev.weft.values.codec;

import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one type are written and read. A value is a <em>head</em> of bytes and a row of <em>parts</em>,
 * which are values again; a codec never touches a part's contents, so the walk needs no recursion.
 *
 * <p>{@link #create} makes the object before its parts exist, so that they can refer to it. {@link #fill} puts them in, and
 * must not call them: in a cycle they are still empty. Whatever needs the application's code comes once the graph is filled.
 */
public abstract class TypeCodec {
    public static final Object[] NO_PARTS = {};

    /** Neither it nor its choice of parts ever changes, so a copy is as good as the original. */
    public static final int IMMUTABLE = 1;

    /** It hashes its keys, and so needs {@link #settle}. */
    public static final int SETTLES = 2;

    /** It compares its keys, and so needs {@link #reorder}. */
    public static final int ORDERED = 4;

    /** {@link #fill} and {@link #settle} also work on an object that is in use, and replace what it holds. */
    public static final int REFILLABLE = 8;

    /** Its class has hooks for Java's serialisation that a copy needs. */
    public static final int HOOKED = 16;

    /** It may have {@link #steps}. */
    public static final int REBUILDS = 32;

    /** Needs {@link #resolve}. */
    public static final int RESOLVES = 64;

    /** It is a set or a map that is copied as it lies, and so has the hashes and the order of the code that wrote it. */
    public static final int TABLE = 128;

    /** It gives this process's own constant, whose parts do not have the identity hash codes that were written. */
    public static final int CONSTANT = 256;

    /** It is a lambda or an inner object, and so may be a callback. */
    public static final int INNER = 1 << 16;

    /** In a state, its head ends with sums of the keys in its arrays and lists. */
    public static final int KEY_ARRAYS = 1 << 15;

    private static final AtomicLong IDS = new AtomicLong();

    private final long id = IDS.incrementAndGet();
    private final TypeLayout layout;
    private final byte[] descriptor;
    private final boolean hasIdentity;

    private final boolean isJdkObject;

    private final int traits;

    public TypeCodec(TypeLayout layout, int traits) {
        this.layout = layout;
        this.descriptor = layout.toBytes();
        this.hasIdentity = layout.form().hasIdentity();
        this.isJdkObject = hasIdentity && layout.name().startsWith("java.");
        this.traits = traits;
    }

    /** Whether it has one of the traits above. */
    public final boolean is(int trait) {
        return (traits & trait) != 0;
    }

    public final int traitsAmong(int some) {
        return traits & some;
    }

    /** No other codec in this process has it. */
    public final long id() {
        return id;
    }

    public final TypeLayout layout() {
        return layout;
    }

    /** The class of all that it reads. Null if that is not known, or if it runs initialisers because the class was edited. */
    public @Nullable Class<?> maybeClassRead() {
        return null;
    }

    /** The layout as bytes, which must not be changed. */
    public final byte[] descriptor() {
        return descriptor;
    }

    /** Whether two mentions of one value are read as one object. Only such a value may have parts. */
    public final boolean hasIdentity() {
        return hasIdentity;
    }

    /** Whether its values are objects with identity of a class in {@code java.*}. */
    public final boolean isJdkObject() {
        return isJdkObject;
    }

    /** The codec that writes this one value, if it needs another than its class has. */
    public TypeCodec forValue(Object value) {
        return this;
    }

    /** Whether a value may store the hash codes of its parts, or lay them out by those. */
    public boolean keepsHashes() {
        return false;
    }

    /** Writes the head and returns the parts. */
    public abstract @Nullable Object[] write(Object value, WriteContext writer);

    /** A value without identity is complete after this. */
    public abstract Object create(In head, int parts, ReadContext reader);

    /** Goes on in the head where {@link #create} stopped. */
    public void fill(GraphNode node, ReadContext reader) {}

    /** May run more than once, if a key's hash depended on a collection that was settled later. */
    public void settle(GraphNode node) {}

    /** Whether a filled hash collection has no way to place a key but to ask it, even if that has been deleted. */
    public boolean needsEveryKey(GraphNode node) {
        return true;
    }

    /** Fills a hash collection so that it has all its keys, even equal ones. Without {@code callsKeys} it finds none. */
    public void keepAll(GraphNode node, boolean callsKeys) {}

    /** The keys of a collection that is being read. */
    public List<@Nullable Object> keys(GraphNode node) {
        return List.of();
    }

    /** Sorts a collection anew if its keys are out of order. Returns whether it has filled it again. */
    public boolean reorder(GraphNode node) {
        return false;
    }

    /** What the application's code has to do for this object. */
    public List<Step> steps(GraphNode node) {
        return List.of();
    }

    /** The fields that the class has, and the bytes lack. */
    public Set<Field> addedFields() {
        return Set.of();
    }

    /** What stands for a copy that is complete with all its parts. */
    public Object resolve(Object copy) {
        return copy;
    }

    /** Whether a saved object goes on as it is after {@link #resolve} has thrown this. */
    public boolean survivesResolve(ValueException failure) {
        return false;
    }

    /** Whether a settled collection has all its keys and, if {@code thorough}, still finds them. */
    public boolean isIntact(GraphNode node, boolean thorough) {
        return true;
    }

    /** Whether this part belongs to a field that the class no longer has. */
    public boolean ignores(int part) {
        return false;
    }

    /** The step from a value to this part, for a path in an error. */
    public String step(GraphNode node, int part) {
        return "[" + part + "]";
    }
}
