package dev.weft.values.registry;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.TypeLayout;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A value that only removed fields reach. It is written as it was read, or as a callback that knows those fields has left it. */
public final class OpaqueValue {
    /** Transient, so that a walk of the value does not take it for a part. */
    private transient Verbatim codec;

    private byte[] head;
    private final int number;
    private @Nullable Object[] parts = TypeCodec.NO_PARTS;

    /** For a kept callback, the objects that its graph has listed as copies. */
    private transient List<Object> copies = List.of();

    private transient @Nullable Set<TypeLayout> layouts;

    private OpaqueValue(Verbatim codec, byte[] head, int number) {
        this.codec = codec;
        this.head = head;
        this.number = number;
    }

    TypeCodec codec() {
        return codec;
    }

    public List<Object> copies() {
        return copies;
    }

    public void setCopies(List<Object> listed) {
        copies = listed;
    }

    /** Takes the type and the head of a changed copy, and these parts. */
    public void refill(OpaqueValue copy, @Nullable Object[] newParts) {
        codec = copy.codec;
        head = copy.head;
        parts = newParts;
    }

    /** The types of the opaque values that this one leads to, itself included. Many holders may share it, so it is walked once. */
    public static Set<TypeLayout> layoutsIn(Object root) {
        if (!(root instanceof OpaqueValue first)) {
            return Set.of();
        }
        if (first.layouts == null) {
            Set<Verbatim> codecs = new HashSet<>();
            Set<OpaqueValue> seen = new HashSet<>();
            List<@Nullable Object> due = new ArrayList<>(List.of(first));
            while (!due.isEmpty()) {
                if (due.removeLast() instanceof OpaqueValue value && seen.add(value)) {
                    codecs.add(value.codec);
                    due.addAll(Arrays.asList(value.parts));
                }
            }
            first.layouts = Set.copyOf(codecs.stream().map(Verbatim::layout).toList());
        }
        return first.layouts;
    }

    /** In a graph that is all opaque, the numbers of the objects that are reached without a removed field. */
    public static BitSet wanted(@Nullable Object[] roots) {
        BitSet wanted = new BitSet();
        List<@Nullable Object> due = new ArrayList<>(Arrays.asList(roots));
        while (!due.isEmpty()) {
            if (due.removeLast() instanceof OpaqueValue value
                    && value.codec.hasIdentity()
                    && !wanted.get(value.number)) {
                wanted.set(value.number);
                TypeCodec today = value.codec.type.maybeCodec();
                for (int i = 0; today != null && i < value.parts.length; i++) {
                    if (!today.ignores(i)) {
                        due.add(value.parts[i]);
                    }
                }
            }
        }
        return wanted;
    }

    /** Reads and writes the values of any type without looking into them. */
    public static final class Verbatim extends TypeCodec {
        private final TypeDescriptor type;

        Verbatim(TypeDescriptor type, TypeLayout layout) {
            super(layout, IMMUTABLE);
            this.type = type;
        }

        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            OpaqueValue opaque = (OpaqueValue) value;
            writer.out().raw(opaque.head, 0, opaque.head.length);
            return opaque.parts;
        }

        @Override
        public Object create(In head, int parts, ReadContext reader) {
            return new OpaqueValue(this, head.raw(head.remaining()), reader.nextNumber());
        }

        @Override
        public void fill(GraphNode node, ReadContext reader) {
            ((OpaqueValue) node.value()).parts = node.parts();
        }

        @Override
        public boolean ignores(int part) {
            return true;
        }
    }
}
