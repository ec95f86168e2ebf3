package dev.weft.values;

import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value that only removed fields reach. It stays as it was read, and is written back the same. */
final class Unread {
    private final Verbatim kind;
    private final byte[] head;
    private final int number;
    private @Nullable Object[] parts = Kind.NO_PARTS;

    private Unread(Verbatim kind, byte[] head, int number) {
        this.kind = kind;
        this.head = head;
        this.number = number;
    }

    Kind kind() {
        return kind;
    }

    /** In a graph that is all unread, the numbers of the objects that are reached without a removed field. */
    static BitSet wanted(@Nullable Object[] roots, Kinds kinds) {
        BitSet wanted = new BitSet();
        List<@Nullable Object> due = new ArrayList<>(Arrays.asList(roots));
        while (!due.isEmpty()) {
            if (due.removeLast() instanceof Unread value && value.kind.hasIdentity && !wanted.get(value.number)) {
                wanted.set(value.number);
                Kind today = value.kind.type.maybeKind(kinds);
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
    static final class Verbatim extends Kind {
        private final Descriptor type;

        Verbatim(Descriptor type, Layout layout) {
            super(layout, IMMUTABLE);
            this.type = type;
        }

        @Override
        @Nullable
        Object[] write(Object value, GraphWriter writer) {
            Unread unread = (Unread) value;
            writer.out.raw(unread.head, 0, unread.head.length);
            return unread.parts;
        }

        @Override
        Object create(In head, int parts, GraphReader reader) {
            return new Unread(this, head.raw(head.remaining()), reader.objects().size());
        }

        @Override
        void fill(Node node, GraphReader reader) {
            ((Unread) node.value).parts = node.parts;
        }

        @Override
        boolean ignores(int part) {
            return true;
        }
    }
}
