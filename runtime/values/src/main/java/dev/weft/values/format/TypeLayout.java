package dev.weft.values.format;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the bytes say of a type, so that they can be read after the class has changed or gone.
 *
 * @param origin what tells apart classes whose names the compiler chose: anonymous classes and lambdas
 * @param base the JDK class that this one extends, if that has a codec of its own; then, if it has generic superclasses,
 *     {@code <} and a hash of their type arguments
 * @param fields in order of name, so that reordering them in the source changes nothing
 * @param code for a set or map that lays out its keys itself, a hash of the application that did so; zero if that is not known
 * @param supertypes the hashes of the names of the class's superclasses and interfaces, in ascending order
 * @param lazyVals where a class of Scala 2 marks each of its lazy vals as worked out
 */
public record TypeLayout(
        Form form,
        String name,
        String origin,
        String base,
        List<FieldEntry> fields,
        int code,
        List<Integer> supertypes,
        List<LazyVal> lazyVals) {
    /** How many words a lambda's origin had in 0.2.0. */
    public static final int FIRST_LAMBDA_WORDS = 12;

    /** How many it had in 0.3.0. */
    public static final int FORMAT_1_LAMBDA_WORDS = 14;

    /** Begins each line of a numbered class's origin that format 1 does not have. */
    public static final String LATER_MARK = "+";

    private static final int CARRIED = 0x80;

    // Flags beside the form. A layout without them has the same bytes as in format 2.
    private static final int HAS_SUPERTYPES = 0x10;
    private static final int HAS_LAZY_VALS = 0x20;

    /** How a type's values are written. The ordinals are part of the stored format. */
    public enum Form {
        VALUE,
        ENUM,
        JDK,
        ARRAY,
        OBJECT,
        BODY,
        LAMBDA;

        public boolean hasIdentity() {
            return compareTo(JDK) >= 0;
        }

        boolean hasFields() {
            return compareTo(OBJECT) >= 0;
        }
    }

    /**
     * One field.
     *
     * @param typeHash of a reference field's declared type, with its type arguments
     * @param carried whether the class that wrote it did not have the field, and only passed its value on
     */
    public record FieldEntry(String name, Primitive primitive, int typeHash, boolean carried) {
        public boolean hasTypeOf(FieldEntry other) {
            return primitive == other.primitive && typeHash == other.typeHash;
        }
    }

    /** The field {@code name} has its value once that bit of the field {@code bitmap} is set. */
    public record LazyVal(String name, String bitmap, int bit) {}

    public TypeLayout(Form form, String name) {
        this(form, name, "", "", List.of());
    }

    public TypeLayout(Form form, String name, String origin, String base, List<FieldEntry> fields) {
        this(form, name, origin, base, fields, 0, List.of(), List.of());
    }

    public static TypeLayout parse(byte[] bytes) {
        In in = new In(bytes);
        int flags = in.u8();
        int ordinal = flags & ~(HAS_SUPERTYPES | HAS_LAZY_VALS);
        if (ordinal >= Form.values().length) {
            throw new IllegalArgumentException("malformed input: a type of form " + ordinal);
        }
        Form form = Form.values()[ordinal];
        String name = in.string();
        List<Integer> supertypes = new ArrayList<>();
        for (int left = (flags & HAS_SUPERTYPES) == 0 ? 0 : in.count(); left > 0; left--) {
            supertypes.add(in.i32());
        }
        List<LazyVal> lazyVals = new ArrayList<>();
        for (int left = (flags & HAS_LAZY_VALS) == 0 ? 0 : in.count(); left > 0; left--) {
            lazyVals.add(new LazyVal(in.string(), in.string(), in.u8()));
        }
        if (!form.hasFields()) {
            return new TypeLayout(form, name).withSupertypes(supertypes);
        }
        String origin = in.string();
        String[] base = in.string().split("@", 2);
        List<FieldEntry> fields = new ArrayList<>();
        while (in.remaining() > 0) {
            String field = in.string();
            int code = in.u8();
            Primitive primitive = Primitive.ofCode(code & ~CARRIED);
            fields.add(new FieldEntry(field, primitive, primitive == Primitive.NONE ? in.i32() : 0, code >= CARRIED));
        }
        int code = base.length == 1 ? 0 : Integer.parseUnsignedInt(base[1], 16);
        return new TypeLayout(form, name, origin, base[0], fields, code, supertypes, lazyVals);
    }

    public byte[] toBytes() {
        int flags = (supertypes.isEmpty() ? 0 : HAS_SUPERTYPES) | (lazyVals.isEmpty() ? 0 : HAS_LAZY_VALS);
        Out out = new Out().u8(form.ordinal() | flags).string(name);
        if (!supertypes.isEmpty()) {
            out.varint(supertypes.size());
            supertypes.forEach(out::i32);
        }
        if (!lazyVals.isEmpty()) {
            out.varint(lazyVals.size());
            lazyVals.forEach(lazy -> out.string(lazy.name).string(lazy.bitmap).u8(lazy.bit));
        }
        if (form.hasFields()) {
            out.string(origin).string(code == 0 ? base : base + "@" + Integer.toHexString(code));
        }
        for (FieldEntry field : fields) {
            out.string(field.name).u8(field.primitive.code | (field.carried ? CARRIED : 0));
            if (field.primitive == Primitive.NONE) {
                out.i32(field.typeHash);
            }
        }
        return out.toBytes();
    }

    /** A {@link #base}, given the text of the generic superclasses. */
    public static String baseOf(String jdkClass, String superclasses) {
        return superclasses.isEmpty() ? jdkClass : jdkClass + "<" + Integer.toHexString(superclasses.hashCode());
    }

    /** What follows the primitive fields in an object's head, which stays where it is. */
    public In afterFields(In head) {
        In rest = new In(head.array(), head.position(), head.remaining());
        rest.skip(fields.stream().mapToInt(field -> field.primitive.width()).sum());
        return rest;
    }

    /** The first part of {@link #base}. */
    public String jdkBase() {
        return base.split("<", -1)[0];
    }

    /** False also if either does not say, as no layout of 0.2.0 does. */
    public boolean hasOtherTypeArguments(TypeLayout other) {
        return base.contains("<") && other.base.contains("<") && !base.equals(other.base);
    }

    /** As 0.3.0 wrote it. That took a lambda of Kotlin's or Scala's, which has no fingerprint, for a method reference. */
    public TypeLayout asInFormat1() {
        List<String> lines = new ArrayList<>(List.of(origin.split("\n", -1)));
        if (form == Form.LAMBDA && lines.size() > FORMAT_1_LAMBDA_WORDS) {
            lines.subList(FORMAT_1_LAMBDA_WORDS, lines.size()).clear();
            if (lines.get(10).equals("0")) {
                lines.set(11, "false");
                lines.set(13, "0");
            }
        }
        lines.removeIf(line -> form == Form.OBJECT && line.startsWith(LATER_MARK));
        return new TypeLayout(form, name, String.join("\n", lines), base, fields);
    }

    /** As 0.2.0 wrote it, which is also without the type arguments and the last words of a lambda's origin. */
    public TypeLayout asFirstWritten() {
        String first = Stream.of(asInFormat1().origin.split("\n", -1))
                .limit(form == Form.LAMBDA ? FIRST_LAMBDA_WORDS : Long.MAX_VALUE)
                .collect(Collectors.joining("\n"));
        return new TypeLayout(form, name, first, jdkBase(), fields);
    }

    public TypeLayout withFields(Collection<FieldEntry> entries) {
        return new TypeLayout(form, name, origin, base, List.copyOf(entries), code, supertypes, lazyVals);
    }

    public TypeLayout withSupertypes(List<Integer> hashes) {
        return new TypeLayout(form, name, origin, base, fields, code, hashes, lazyVals);
    }
}
