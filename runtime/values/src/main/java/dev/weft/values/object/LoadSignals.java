package dev.weft.values.object;

import java.util.function.BooleanSupplier;

/** Tells a load whether its thread has been interrupted. Code that throws after that says nothing about the saved values. */
public final class LoadSignals {
    private static final ScopedValue<BooleanSupplier> ANY = ScopedValue.newInstance();

    private LoadSignals() {}

    /** The condition is that the thread has had an interrupt since the load began, which its code may have taken off. */
    public static void during(Runnable load, BooleanSupplier any) {
        ScopedValue.where(ANY, any).run(load);
    }

    static boolean any() {
        return Thread.currentThread().isInterrupted()
                || (ANY.isBound() && ANY.get().getAsBoolean());
    }
}
