package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.WriteListener;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a shadow of each object that a writer writes, in the order of their numbers. */
final class NewShadows implements WriteListener {
    final List<Shadow> made = new ArrayList<>();
    private final List<Shadow> earlier;
    private final boolean excusesEqualKeys;
    boolean isUnrepeatable;

    NewShadows(List<Shadow> earlier, boolean excusesEqualKeys) {
        this.earlier = earlier;
        this.excusesEqualKeys = excusesEqualKeys;
    }

    @Override
    public void head(Object value, TypeCodec codec, byte[] bytes, int offset, @Nullable Object[] parts) {
        if (codec.hasIdentity()) {
            var _ = System.identityHashCode(value); // the write barrier passes over an object that has none
            In head = new In(bytes, offset, bytes.length - offset);
            int length = head.count();
            int number = earlier.size() + made.size();
            made.add(new Shadow(value, codec, number, head.position(), length, parts == value ? parts.clone() : parts));
        }
    }

    @Override
    public void repeatedObject(int number) {
        (number < earlier.size() ? earlier.get(number) : made.get(number - earlier.size())).mentions++;
    }

    @Override
    public void unrepeatable() {
        isUnrepeatable = true;
    }

    /** {@link KeySums} and {@link MovingKeys} see to those checks. */
    @Override
    public void checkedKeysOrHolder() {}

    @Override
    public boolean excusesEqualKeys() {
        return excusesEqualKeys;
    }

    List<Shadow> writtenIn(byte[] bytes) {
        made.forEach(shadow -> shadow.writtenIn(bytes));
        return made;
    }
}
