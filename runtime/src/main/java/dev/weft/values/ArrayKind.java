package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/** Arrays. Primitives are copied into the head in bulk; references are the parts. */
final class ArrayKind extends Kind {
    private static final long FIRST_BYTE = Memory.firstElement(byte[].class);

    private final Class<?> type;
    private final long firstElement;
    private final Class<?> component;
    private final Primitive primitive;

    ArrayKind(Class<?> type) {
        super(new Layout(Layout.Form.ARRAY, type.getName()), REFILLABLE);
        this.type = type;
        firstElement = Memory.firstElement(type);
        component = type.getComponentType();
        primitive = Primitive.of(component);
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        if (value instanceof Object[] elements) {
            return elements;
        }
        long length = (long) Array.getLength(type.cast(value)) * primitive.width;
        writer.need(length);
        Out out = writer.out;
        // With room for the numbers around it, lest they double a large buffer.
        out.reserve((int) length + 16);
        int at = out.size();
        Memory.copy(value, firstElement, out.array(), FIRST_BYTE + at, length);
        out.truncate(at + (int) length);
        return NO_PARTS;
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        return switch (primitive) {
            case NONE -> Array.newInstance(component, parts);
            case LONG -> new long[head.remaining() / Long.BYTES];
            case INT -> new int[head.remaining() / Integer.BYTES];
            case BYTE -> new byte[head.remaining()];
            default -> Array.newInstance(component, head.remaining() / primitive.width);
        };
    }

    @Override
    void fill(Node node, GraphReader reader) {
        if (node.value instanceof Object[] elements) {
            try {
                System.arraycopy(node.parts, 0, elements, 0, elements.length);
            } catch (ArrayStoreException e) {
                throw new Unfit("an element is no longer a " + component.getName() + ". Put its supertypes back", e);
            }
            return;
        }
        In head = node.head;
        int length = Array.getLength(node.value) * primitive.width;
        if (node.value.getClass() != type || head.remaining() != length) {
            throw new IllegalArgumentException("malformed input: an array of " + head.remaining() + " bytes");
        }
        if (node.value instanceof boolean[] flags) {
            for (int i = 0; i < length; i++) {
                flags[i] = head.bool();
            }
        } else {
            Memory.copy(head.array(), FIRST_BYTE + head.skip(length), node.value, firstElement, length);
        }
    }
}
