package dev.weft.objects;

import org.jspecify.annotations.Nullable;

/** The body whose state is one of a submission's {@link SavedValues}. The names of this class and its field are stored. */
final class Saved {
    @Nullable
    Object value;
}
