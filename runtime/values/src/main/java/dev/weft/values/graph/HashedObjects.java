package dev.weft.values.graph;

import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.TypeCodec;

/** The objects that are written with their identity hash codes, in a graph that has those. */
public final class HashedObjects {

    private HashedObjects() {}

    /** {@code System.identityHashCode} shows that of any object. But one such as {@code List.of()} may be a constant of each process. */
    public static boolean include(Class<?> type, TypeCodec codec) {
        return !(codec instanceof ArrayCodec)
                && (!(codec.isJdkObject() && codec.is(TypeCodec.IMMUTABLE))
                        || HashUse.of(type).byIdentity());
    }
}
