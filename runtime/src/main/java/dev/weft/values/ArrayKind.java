package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Arrays. Primitives are copied into the head in bulk; references are the parts. */
final class ArrayKind extends Kind {
    private final Class<?> component;
    private final Primitive primitive;

    ArrayKind(Class<?> type) {
        super(new Layout(Layout.Form.ARRAY, type.getName()), REFILLABLE);
        component = type.getComponentType();
        primitive = Primitive.of(component);
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        if (value instanceof Object[] elements) {
            return elements;
        }
        long length = (long) Array.getLength(value) * primitive.width;
        writer.need(length);
        Out out = writer.out;
        // With room for the numbers around it, lest they double a large buffer.
        out.reserve((int) length + 16);
        int at = out.size();
        ByteBuffer to = view(out.array(), at, (int) length);
        switch (value) {
            case long[] array -> to.asLongBuffer().put(array);
            case int[] array -> to.asIntBuffer().put(array);
            case byte[] array -> to.put(array);
            case double[] array -> to.asDoubleBuffer().put(array);
            case float[] array -> to.asFloatBuffer().put(array);
            case char[] array -> to.asCharBuffer().put(array);
            case short[] array -> to.asShortBuffer().put(array);
            default -> {
                for (boolean flag : (boolean[]) value) {
                    to.put((byte) (flag ? 1 : 0));
                }
            }
        }
        out.truncate(at + (int) length);
        return NO_PARTS;
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        return switch (primitive) {
            case NONE -> Array.newInstance(component, parts);
            case LONG -> new long[head.remaining() / Long.BYTES];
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
        ByteBuffer from = view(node.head.array(), node.head.position(), node.head.remaining());
        switch (node.value) {
            case long[] array -> from.asLongBuffer().get(array);
            case int[] array -> from.asIntBuffer().get(array);
            case byte[] array -> from.get(array);
            case double[] array -> from.asDoubleBuffer().get(array);
            case float[] array -> from.asFloatBuffer().get(array);
            case char[] array -> from.asCharBuffer().get(array);
            case short[] array -> from.asShortBuffer().get(array);
            default -> {
                boolean[] flags = (boolean[]) node.value;
                for (int i = 0; i < flags.length; i++) {
                    flags[i] = from.get() != 0;
                }
            }
        }
    }

    private static ByteBuffer view(byte[] bytes, int at, int length) {
        return ByteBuffer.wrap(bytes, at, length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
