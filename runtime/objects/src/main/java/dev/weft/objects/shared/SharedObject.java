package dev.weft.objects.shared;

import org.jspecify.annotations.Nullable;

/** Added by the weaver to each class whose instances may be shared objects. */
public interface SharedObject {
    /** Null for a plain instance of a shared class's superclass. */
    @Nullable
    Identity weft$identity();
}
