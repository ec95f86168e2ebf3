package dev.weft.values.direct;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.Entering;
import dev.weft.values.codec.EnumCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.HashedObjects;
import dev.weft.values.graph.MeetingPlaces;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.PerClass;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.ReferenceCodec;
import dev.weft.values.registry.TypeDescriptor;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which types take the short cut, and finds their {@link Shape}s. Safe for many threads. */
final class Shapes {

    private static final int PLACE_BITS = 8;

    /** Reading or checking such a value may run the application's code, or needs the whole graph. */
    private static final int NEEDS_WALK = TypeCodec.ORDERED
            | TypeCodec.HOOKED
            | TypeCodec.REBUILDS
            | TypeCodec.RESOLVES
            | TypeCodec.TABLE
            | TypeCodec.KEY_ARRAYS
            | TypeCodec.CONSTANT
            | TypeCodec.INNER;

    /**
     * What a writer needs to know of one class.
     *
     * @param shape null if the class needs the general walk
     * @param isHashed whether a state has its objects' identity hash codes
     * @param fitsCalls false if a call must check its objects, or send their parts' hash codes
     */
    record OfClass(Class<?> type, @Nullable Shape shape, boolean isHashed, boolean fitsCalls) {}

    private record Guess(
            long sample, TypeDescriptor type, @Nullable FieldsShape shape) {}

    /** Threads race to fill it. */
    private final @Nullable Guess[] guesses = new Guess[1 << PLACE_BITS];

    private final CodecRegistry codecs;
    private final ByClass values;
    private final ByClass bodies;

    Shapes(CodecRegistry codecs) {
        this.codecs = codecs;
        this.values = new ByClass(false);
        this.bodies = new ByClass(true);
    }

    /** A look-up is a large part of what a small value costs, so recent answers stand in a table that threads race to fill. */
    private final class ByClass extends PerClass<OfClass> {
        private final @Nullable OfClass[] recent = new OfClass[1 << PLACE_BITS];
        private final boolean ofBodies;

        ByClass(boolean ofBodies) {
            this.ofBodies = ofBodies;
        }

        OfClass find(Class<?> type) {
            int place = (System.identityHashCode(type) * 0x9E3779B9) >>> (Integer.SIZE - PLACE_BITS);
            OfClass found = recent[place];
            if (found == null || found.type != type) {
                found = get(type);
                recent[place] = found;
            }
            return found;
        }

        @Override
        protected OfClass computeValue(Class<?> type) {
            TypeCodec codec = ofBodies ? codecs.ofBody(type) : codecs.of(type);
            return isDirect(codec)
                    ? new OfClass(
                            type,
                            shapeOf(codec),
                            codec.hasIdentity() && HashedObjects.include(type, codec),
                            !codec.keepsHashes() && !MeetingPlaces.includes(type))
                    : new OfClass(type, null, false, false);
        }
    }

    OfClass of(Class<?> type) {
        return values.find(type);
    }

    @Nullable
    Shape maybeOfBody(Class<?> type) {
        return bodies.find(type).shape;
    }

    /** Null unless a call may have an object of that class written by its own code. */
    @Nullable
    FlatCodec maybeFlatForCalls(Class<?> type) {
        try {
            OfClass known = type == String.class ? null : values.find(type);
            return known != null
                            && known.fitsCalls
                            && known.shape instanceof FieldsShape shape
                            && shape.isAlwaysItsFields()
                    ? shape.flat()
                    : null;
        } catch (ValueException _) {
            return null;
        }
    }

    /**
     * The shape that was last described as the next bytes begin and end, which follow {@link Tag#NEW_TYPE}. Whoever reads on must check
     * the whole description. It moves the input anywhere.
     */
    @Nullable
    FieldsShape guessDescribed(In in) {
        int start = in.position();
        int length = in.count();
        int from = in.skip(length);
        if (length < Long.BYTES) {
            return null;
        }
        long sample = Bytes.i64(in.array(), from + length - Long.BYTES)
                + 31 * Bytes.i64(in.array(), from + (length - Long.BYTES) / 2)
                + length;
        int place = (int) ((sample * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - PLACE_BITS));
        Guess guess = guesses[place];
        if (guess == null || guess.sample != sample) {
            in.rewind(start);
            TypeDescriptor type = codecs.readDescriptor(in);
            guess = new Guess(sample, type, maybeOf(type) instanceof FieldsShape shape ? shape : null);
            guesses[place] = guess;
        } else if (guess.shape != null) {
            Entering.note(guess.type);
        }
        return guess.shape;
    }

    /** Reads the description that follows {@link Tag#NEW_TYPE}. Null if the type needs the general walk. */
    @Nullable
    Shape maybeDescribed(In in) {
        return maybeOf(codecs.readDescriptor(in));
    }

    private @Nullable Shape maybeOf(TypeDescriptor type) {
        Object known = type.shortCut();
        if (known == null) {
            known = Objects.<Object>requireNonNullElse(maybeReading(type), type);
            type.setShortCut(known);
        }
        return known instanceof Shape shape ? shape : null;
    }

    private @Nullable Shape maybeReading(TypeDescriptor type) {
        TypeLayout layout = type.opaque().layout();
        TypeCodec codec = layout.origin().isEmpty()
                        && layout.form() != TypeLayout.Form.LAMBDA
                        && layout.form() != TypeLayout.Form.BODY
                ? type.maybeCodec()
                : null;
        if (codec == null || !isDirect(codec)) {
            return null;
        }
        if (!codec.hasIdentity()) {
            return new CodecShape(codec, layout.supertypes().isEmpty() ? null : type);
        }
        if (!Arrays.equals(codec.descriptor(), type.opaque().descriptor())) {
            return null; // the class has been edited
        }
        return codec instanceof ObjectCodec object ? of(object.type()).shape : shapeOf(codec);
    }

    private static boolean isDirect(TypeCodec codec) {
        if (codec.is(NEEDS_WALK) || !codec.layout().origin().isEmpty()) {
            return false;
        }
        String name = codec.layout().name();
        return switch (codec) {
            case ObjectCodec object ->
                !object.dropsFields()
                        && !object.hasJdkSuperclass()
                        && !object.isScalaEnum()
                        && !object.type().isHidden();
            case ArrayCodec _, EnumCodec _, ReferenceCodec _, CollectionCodec _ -> true;
            default -> name.startsWith("java.") && !name.startsWith("java.util.concurrent.");
        };
    }

    private Shape shapeOf(TypeCodec codec) {
        if (codec instanceof ObjectCodec object && FieldsShape.suits(object)) {
            return new FieldsShape(object, this);
        }
        if (codec instanceof CollectionCodec collections && collections.isFilledByAdding()) {
            return new CollectionShape(collections);
        }
        return codec instanceof ArrayCodec array && array.width() > 0
                ? new PrimitiveArrayShape(array)
                : new CodecShape(codec, null);
    }
}
