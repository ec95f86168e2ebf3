package dev.weft.values.graph;

import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;

/** Locks, latches and plain objects, which exist only for threads to meet at. A call must not pass a copy of one. */
public final class MeetingPlaces {
    private MeetingPlaces() {}

    public static boolean includes(Class<?> type) {
        return type == Object.class
                || (Classes.isJdk(type)
                        && (type.getPackageName().equals("java.util.concurrent.locks")
                                || Classes.isAny(type, Semaphore.class, CountDownLatch.class, CyclicBarrier.class)));
    }

    static ValueException refusal(Class<?> type) {
        return new ValueException(
                "a copy of a " + type.getName() + " would be another one, which excludes and signals nobody."
                        + " Lock or wait on a shared object instead, or use this one only in its own object's methods");
    }
}
