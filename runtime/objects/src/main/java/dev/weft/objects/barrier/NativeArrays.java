package dev.weft.objects.barrier;

import java.lang.reflect.Array;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps native code from changing an array of an object that the calling thread is not in. No hook sees the store of a method that is named like a reader, and no frame would
 * compare the state. So the native method gets a copy, and a change to that meets the write barrier when it returns.
 */
public final class NativeArrays {
    /** A library may go through a large array in many short calls, and each would copy all of it. */
    private static final int MOST_ELEMENTS = 1 << 16;

    /** The original may change meanwhile, so {@code before} has what the native method was given. */
    private record Loan(Object original, Object before, Object copy) {}

    private NativeArrays() {}

    /** Takes an array of primitives. Returns what to give the other two methods. */
    public static @Nullable Object lend(@Nullable Object array) {
        if (array == null || Array.getLength(array) > MOST_ELEMENTS || !Parts.isOthers(array)) {
            return array;
        }
        Object before = copyOf(array);
        return new Loan(array, before, copyOf(before));
    }

    public static @Nullable Object argument(@Nullable Object lent) {
        return lent instanceof Loan loan ? loan.copy : lent;
    }

    /** A stranger is refused here. The owner's task has its change stored. */
    public static void takeBack(@Nullable Object lent) {
        if (lent instanceof Loan loan && !Objects.deepEquals(loan.before, loan.copy)) {
            Object admitted = Stores.before(loan.original);
            for (int i = 0; i < Array.getLength(loan.copy); i++) {
                if (!Array.get(loan.before, i).equals(Array.get(loan.copy, i))) {
                    System.arraycopy(loan.copy, i, loan.original, i, 1);
                }
            }
            Stores.after(admitted);
        }
    }

    private static Object copyOf(Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().componentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        return copy;
    }
}
