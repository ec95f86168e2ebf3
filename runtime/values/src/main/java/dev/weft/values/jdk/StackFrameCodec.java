package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.model.Ref;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Text;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The elements of stack traces. The same few come back through every hop of every cancelled thread, so recent ones are
 * kept with their bytes. The tables are raced: an entry is immutable, and is checked before it is used.
 */
public final class StackFrameCodec extends TypeCodec {
    private static final int PLACES = 1 << 10;
    private static final int MOST_KEPT_BYTES = 512;

    /** Says which of the loader's name and the module's version toString leaves out. */
    private static final FieldSlot FORMAT = FieldSlot.of(JdkField.STACK_FRAME_FORMAT);

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Known(StackTraceElement frame, byte[] head) {}

    private final @Nullable Known[] byIdentity = new Known[PLACES];
    private final @Nullable Known[] byHead = new Known[PLACES];

    StackFrameCodec() {
        super(new TypeLayout(TypeLayout.Form.VALUE, StackTraceElement.class.getName()), IMMUTABLE);
    }

    @Override
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    public Object[] write(Object value, WriteContext writer) {
        StackTraceElement frame = (StackTraceElement) value;
        int place = System.identityHashCode(frame) & (PLACES - 1);
        Known known = byIdentity[place];
        Out out = writer.out();
        if (known != null && known.frame == frame) {
            out.raw(known.head, 0, known.head.length);
            return NO_PARTS;
        }
        int start = out.size();
        for (String word : Arrays.asList(
                frame.getClassLoaderName(),
                frame.getModuleName(),
                frame.getModuleVersion(),
                frame.getClassName(),
                frame.getMethodName(),
                frame.getFileName())) {
            out.bool(word != null);
            if (word != null) {
                writer.text(word);
            }
        }
        out.i32(frame.getLineNumber()).u8((int) FORMAT.bits(frame));
        if (out.size() - start <= MOST_KEPT_BYTES) {
            byIdentity[place] = new Known(frame, Arrays.copyOfRange(out.array(), start, out.size()));
        }
        return NO_PARTS;
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        int from = head.position();
        int to = from + head.remaining();
        int place = (int) Ref.hash(head.array(), from, to) & (PLACES - 1);
        Known known = byHead[place];
        if (known != null && Arrays.equals(known.head, 0, known.head.length, head.array(), from, to)) {
            return known.frame;
        }
        var frame = new StackTraceElement(
                word(head), word(head), word(head), word(head), word(head), word(head), head.i32());
        FORMAT.setBits(frame, head.u8());
        if (to - from <= MOST_KEPT_BYTES) {
            byHead[place] = new Known(frame, Arrays.copyOfRange(head.array(), from, to));
        }
        return frame;
    }

    private static @Nullable String word(In in) {
        return in.bool() ? Text.read(in) : null;
    }
}
