package dev.weft.values.registry;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shared objects and logical threads, which travel by name. */
public final class ReferenceCodec extends TypeCodec {
    static final String SHARED = "@";
    static final String THREAD = "#";

    /** Comes before a submission's ID. */
    private static final ThreadId NO_THREAD = new ThreadId(0, 0);

    private final SharedReferences references;
    private final boolean isThread;

    ReferenceCodec(String name, List<Integer> supertypes, SharedReferences references) {
        super(new TypeLayout(TypeLayout.Form.VALUE, name).withSupertypes(supertypes), IMMUTABLE);
        this.references = references;
        this.isThread = name.equals(THREAD);
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        if (isThread) {
            writeThread(((LogicalThread<?>) value).id(), writer.out());
            return NO_PARTS;
        }
        Ref ref = references.refOf(value);
        if (ref == null) {
            throw new ValueException("this " + value.getClass().getName()
                    + " is of a shared class, but has no key, as a proxy" + " has none. Use the object from Weft.get");
        }
        writer.out().raw(ref.bytes(), 0, ref.bytes().length);
        return NO_PARTS;
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        return isThread ? readThread(head) : references.handle(new Ref(head.raw(head.remaining())));
    }

    private static void writeThread(String id, Out out) {
        if (ThreadId.isId(id)) {
            ThreadId.parse(id).write(out);
        } else {
            NO_THREAD.write(out);
            out.string(id);
        }
    }

    private Object readThread(In head) {
        ThreadId thread = ThreadId.read(head);
        return head.remaining() == 0 ? references.thread(thread) : references.submission(head.string());
    }
}
