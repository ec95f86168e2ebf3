package dev.weft.values.registry;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.naming.NumberedClass;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.reflect.Supertypes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A type as some bytes described it, and the codec that reads it with today's classes. */
public final class TypeDescriptor {
    private final byte[] bytes;
    private final TypeCodec opaque;
    private final Function<TypeLayout, TypeCodec> finder;
    private volatile @Nullable TypeCodec codec;

    /** Threads may race to set it. */
    private boolean hasSameCode;

    /** The last class that was found to have all the saved supertypes. Threads may race to set it. */
    private @Nullable Class<?> hasAllSupertypes;

    /** What the short cut keeps for this type. Threads may race to set it. */
    private @Nullable Object shortCut;

    private TypeDescriptor(byte[] bytes, Function<TypeLayout, TypeCodec> finder) {
        this.bytes = bytes;
        this.opaque = new OpaqueValue.Verbatim(this, TypeLayout.parse(bytes));
        this.finder = finder;
    }

    /** The codec that reads the type as {@link OpaqueValue}s, which needs no class. */
    public TypeCodec opaque() {
        return opaque;
    }

    public TypeCodec codec() {
        TypeCodec known = codec;
        if (known == null) {
            known = finder.apply(opaque.layout());
            codec = known;
        }
        return known;
    }

    /**
     * For an argument or a result. In saved state, edited code takes the place of the old. Here it would take the place of
     * what the sender has written.
     */
    public TypeCodec codecInCall() {
        TypeCodec found = codec();
        if (!hasSameCode) {
            TypeLayout sent = opaque.layout();
            if (sent.form() == TypeLayout.Form.LAMBDA
                    ? !AppLambdas.haveSameCode(sent, found.layout())
                    : !NumberedClass.haveSameCode(sent, found.layout())) {
                throw new ValueException("it holds a lambda or anonymous class (in " + sent.name() + ") whose code"
                        + " differs between the sender and the receiver. Run the same version of that class on both"
                        + " sides, or pass data in place of code");
            }
            hasSameCode = true;
        }
        return found;
    }

    /** Whether a value that was read with this type lacks a superclass or an interface that it was written with. */
    public boolean hasLostSupertype(Object value) {
        List<Integer> saved = opaque.layout().supertypes();
        if (value.getClass() == hasAllSupertypes || saved.isEmpty() || value instanceof OpaqueValue) {
            return false;
        }
        if (!Supertypes.of(value.getClass()).containsAll(saved)) {
            return true;
        }
        hasAllSupertypes = value.getClass();
        return false;
    }

    public @Nullable Object shortCut() {
        return shortCut;
    }

    public void setShortCut(Object found) {
        shortCut = found;
    }

    /** Null if today's classes cannot read the type. */
    public @Nullable TypeCodec maybeCodec() {
        try {
            return codec();
        } catch (ValueException e) {
            return null;
        }
    }

    /** Finds descriptors by their bytes, so that each is parsed once. */
    static final class Cache {
        private static final int MAX_SIZE = 1 << 14;
        private static final int RECENT_BITS = 10;

        private final Map<ByteBuffer, TypeDescriptor> all = new ConcurrentHashMap<>();

        /** Raced on purpose: what a hit is checked against is final. */
        private final @Nullable TypeDescriptor[] recent = new TypeDescriptor[1 << RECENT_BITS];

        private final Function<TypeLayout, TypeCodec> finder;

        Cache(Function<TypeLayout, TypeCodec> finder) {
            this.finder = finder;
        }

        TypeDescriptor find(byte[] bytes, int from, int length) {
            int place = place(bytes, from, length);
            TypeDescriptor found = recent[place];
            if (found == null || found.bytes.length != length || !RawMemory.matches(bytes, from, found.bytes)) {
                if (all.size() > MAX_SIZE) {
                    all.clear();
                }
                byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
                // Not computeIfAbsent, which may lock even for a hit, and so cost a virtual thread its turn.
                ByteBuffer key = ByteBuffer.wrap(copy);
                found = all.get(key);
                if (found == null) {
                    TypeDescriptor parsed = new TypeDescriptor(copy, finder);
                    found = Objects.requireNonNullElse(all.putIfAbsent(key, parsed), parsed);
                }
                recent[place] = found;
            }
            return found;
        }

        /** Samples the end of the name and the end of the fields, which is where types differ. */
        private static int place(byte[] bytes, int from, int length) {
            if (length < 2) {
                return 0;
            }
            int nameEnd = from + Math.min(length - 1, 1 + (bytes[from + 1] & 0x7F));
            int sample = bytes[nameEnd] << 24 ^ bytes[nameEnd - 1] << 16 ^ bytes[from + length - 1] << 8 ^ length;
            return (sample * 0x9E3779B9) >>> (32 - RECENT_BITS);
        }
    }
}
