package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** Shared objects and logical threads, which travel by name. */
final class ReferenceKind extends Kind {
    static final String SHARED = "@";
    static final String THREAD = "#";

    private final Values.References references;
    private final boolean isThread;

    ReferenceKind(String name, Values.References references) {
        super(new Layout(Layout.Form.VALUE, name), IMMUTABLE);
        this.references = references;
        this.isThread = name.equals(THREAD);
    }

    @Override
    @Nullable
    Object[] write(Object value, GraphWriter writer) {
        if (isThread) {
            ThreadId.parse(((LogicalThread<?>) value).id()).write(writer.out);
            return NO_PARTS;
        }
        Ref ref = references.refOf(value);
        if (ref == null) {
            throw new Unfit("this " + value.getClass().getName() + " is of a shared class, but has no key, as a proxy"
                    + " has none. Use the object from Weft.get");
        }
        writer.out.raw(ref.bytes(), 0, ref.bytes().length);
        return NO_PARTS;
    }

    @Override
    Object create(In head, int parts, GraphReader reader) {
        return isThread
                ? references.thread(ThreadId.read(head))
                : references.handle(new Ref(head.raw(head.remaining())));
    }
}
