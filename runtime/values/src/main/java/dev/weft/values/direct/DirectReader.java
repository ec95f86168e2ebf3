package dev.weft.values.direct;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.identity.StringLiterals;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one graph by recursion. It is made for that graph, which costs less than to clear and share one. See {@link DirectCodec}. */
final class DirectReader implements ReadContext {
    private static final int FIRST_PLACES = 4;
    private static final Shape[] NO_SHAPES = {};

    /** How many places the graph's hash tables may have beyond what their entries need. It is less than the general walk allows. */
    private static final int SPARE_TABLE_PLACES = 1 << 16;

    private final DirectCodec direct;
    private final In in;

    /** Null unless the graph is a state. */
    private final @Nullable Object body;

    private Object[] objects = TypeCodec.NO_PARTS;
    private int objectCount;
    private Shape[] types = NO_SHAPES;
    private int typeCount;
    private @Nullable List<String> longStrings;
    private int depth;
    private long tablePlaces;

    /** Parts announced and not yet begun. Each takes a byte or more, so this never exceeds the bytes left. */
    private long owed;

    /** The number of the object that its codec is filling. */
    private int filling;

    DirectReader(DirectCodec direct, In in, @Nullable Object body) {
        this.direct = direct;
        this.in = in;
        this.body = body;
    }

    /** Null if the values need the general walk, which also says what is wrong with damaged bytes. */
    @Nullable
    Object @Nullable [] readCall() {
        Shape first = null;
        try {
            NeedsWalk.unless(in.u8() == Tag.VERSION);
            @Nullable Object[] values = newParts();
            for (int i = 0; i < values.length; i++) {
                owed--;
                int tag = in.count();
                if (tag != Tag.NEW_TYPE || first != null) {
                    values[i] = read(tag);
                    continue;
                }
                first = direct.shapes.maybeDescribed(in);
                if (first == null || first.skipsRead()) {
                    return null;
                }
                values[i] = readAs(declare(first), 0);
            }
            return values;
        } catch (RuntimeException _) {
            if (first != null) {
                first.readFailed();
            }
            return null;
        }
    }

    /** For input that is at the body's type. Null if the state needs the general walk. */
    @Nullable
    ObjectTable readState(Shape shape) {
        try {
            if (!shape.skipDeclaration(in)) {
                return null;
            }
            var _ = readAs(declare(shape), 0);
            return in.remaining() == 0 ? new FirstObjects(objects, objectCount) : null;
        } catch (RuntimeException _) {
            shape.readFailed();
            return null;
        }
    }

    private @Nullable Object read(int tag) {
        if (tag < Tag.STRING) {
            return Scalars.read(tag, in);
        }
        return switch (tag) {
            case Tag.STRING -> readString();
            case Tag.SAME_STRING -> Objects.requireNonNull(longStrings).get(in.count());
            case Tag.SAME_OBJECT -> earlierObject(in.count());
            default -> readTyped(tag);
        };
    }

    private String readString() {
        String text = StringLiterals.read(in);
        if (text.length() >= Tag.LONG_STRING) {
            longStrings = longStrings == null ? new ArrayList<>() : longStrings;
            longStrings.add(text);
        }
        return text;
    }

    private Object earlierObject(int number) {
        NeedsWalk.unless(number < objectCount && (number > 0 || body == null));
        return objects[number];
    }

    private Object readTyped(int first) {
        int hash = first == Tag.HASHED ? in.i32() : 0;
        int tag = first == Tag.HASHED ? in.count() : first;
        Shape shape = tag == Tag.NEW_TYPE
                ? declare(direct.shapes.maybeDescribed(in))
                : types[Objects.checkIndex(tag - Tag.FIRST_TYPE, typeCount)];
        return readAs(shape, hash);
    }

    private Shape declare(@Nullable Shape shape) {
        if (shape == null) {
            throw new NeedsWalk();
        }
        if (typeCount == types.length) {
            types = typeCount == 0 ? new Shape[FIRST_PLACES] : Arrays.copyOf(types, 4 * typeCount);
        }
        types[typeCount++] = shape;
        return shape;
    }

    private Object readAs(Shape shape, int hash) {
        NeedsWalk.unless(depth++ <= DirectCodec.MOST_DEPTH);
        Object value = shape.read(this, hash);
        depth--;
        return value;
    }

    // What shapes ask

    In in() {
        return in;
    }

    @Nullable
    Object read() {
        return read(in.count());
    }

    /** As {@link #read()}, for a value that most likely has this shape. */
    @Nullable
    Object readArray(PrimitiveArrayShape likely) {
        if (!likely.skipDeclaration(in)) {
            return read();
        }
        declare(likely);
        return likely.read(this, 0);
    }

    /** Gives a new object the next number, and its hash code unless that is 0. */
    void add(Object value, int hash) {
        if (hash != 0) {
            IdentityHashes.give(value, hash);
        }
        if (objectCount == objects.length) {
            objects = objectCount == 0 ? new Object[FIRST_PLACES] : Arrays.copyOf(objects, 4 * objectCount);
        }
        objects[objectCount++] = value;
    }

    /** Reads how many parts there are, and makes room for them. */
    @Nullable
    Object[] newParts() {
        int count = in.count();
        owed += count;
        NeedsWalk.unless(owed <= in.remaining());
        return count == 0 ? TypeCodec.NO_PARTS : new Object[count];
    }

    void readParts(@Nullable Object[] parts) {
        for (int next = 0; next < parts.length; ) {
            int tag = in.count();
            owed--;
            parts[next++] = tag == Tag.STRING ? readString() : read(tag);
            if (tag < Tag.STRING) {
                int after = Scalars.readNumbers(parts, next, in);
                owed -= after - next;
                next = after;
            }
        }
    }

    /** Has the codec fill the object of that number. Returns that, or the constant that takes its place. */
    Object fill(GraphNode node, int number) {
        filling = number;
        node.codec().fill(node, this);
        return objects[number];
    }

    boolean standsForBody(Object value) {
        return body != null && direct.codecs.isSameShared(value, body);
    }

    // What codecs ask

    @Override
    public boolean isState() {
        return body != null;
    }

    @Override
    public Object body(Class<?> type) {
        return type.cast(Objects.requireNonNull(body));
    }

    @Override
    public int nextNumber() {
        return objectCount;
    }

    @Override
    public void replace(GraphNode node, Object constant) {
        objects[filling] = constant;
    }

    @Override
    public int tableSize(int saved, int entries) {
        tablePlaces += saved > ReadContext.tableSizeFor(entries) ? saved : 0;
        NeedsWalk.unless(tablePlaces <= SPARE_TABLE_PLACES);
        return saved;
    }

    @Override
    public int queueCapacity(int saved) {
        throw new NeedsWalk();
    }

    @Override
    public void hold(Object values) {
        throw new NeedsWalk();
    }
}
