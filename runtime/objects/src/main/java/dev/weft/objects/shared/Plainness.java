package dev.weft.objects.shared;

import java.lang.reflect.Method;

/**
 * What is proved of one shared class. The proof covers the methods and the classes of data that its code suggests. Asking
 * about another may take as long as the proof did, so callers keep the answers.
 */
public interface Plainness {
    /** For a class whose loader cannot list its application. */
    Plainness NONE = () -> false;

    /** A class loader that can prove things of its classes. */
    interface Source {
        Plainness plainnessOf(Class<?> shared);
    }

    boolean isPlain();

    /** Whether an object stays plain if this method is called from outside it. */
    default boolean admits(Method method) {
        return false;
    }

    /** Whether it does if a value of this class comes into it, in its state, an argument or a result. */
    default boolean admits(Class<?> type) {
        return false;
    }

    /** Whether it does if a map comes into it that a {@code get} reorders. */
    default boolean admitsAccessOrder() {
        return false;
    }
}
