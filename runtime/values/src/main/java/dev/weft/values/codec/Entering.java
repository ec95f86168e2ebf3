package dev.weft.values.codec;

import java.util.function.Consumer;

/** Tells of each kind of value that the calling thread is about to read, before any of the application's code runs on it. */
public final class Entering {
    /** Stands for a map that keeps its entries in order of use. */
    public static final Object ACCESS_ORDER = new Object();

    private static volatile Consumer<Object> listener = _ -> {};

    private Entering() {}

    public static void setListener(Consumer<Object> next) {
        listener = next;
    }

    /** The kind is the descriptor of one of the application's types, the class of a constant, or {@link #ACCESS_ORDER}. */
    public static void note(Object kind) {
        listener.accept(kind);
    }
}
