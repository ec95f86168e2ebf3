package dev.weft.local;

import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Runs an action once, when it is closed or when the JVM exits (as on Ctrl-C), unless it has been cancelled. */
public final class Undo implements AutoCloseable {
    /** Steps share it. Hooks run side by side, and one may remove the folder that another's step is writing to. */
    private static final ReadWriteLock STEPS = new ReentrantReadWriteLock();

    private final Runnable action;
    private final Thread hook = new Thread(this::runAtExit, "undo");
    private boolean over;

    public Undo(Runnable action) {
        this.action = action;
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Runs a step that the action must take back, so never during or after the action. */
    public synchronized void unlessUndone(Runnable step) {
        STEPS.readLock().lock();
        try {
            if (over || isExiting()) {
                throw new UserError("stopped");
            }
            step.run();
        } finally {
            STEPS.readLock().unlock();
        }
    }

    public synchronized void cancel() {
        over = true;
    }

    @Override
    public void close() {
        run();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException exiting) {
            // The hook has started, and finds nothing left to do.
        }
    }

    /** Whether the JVM is on its way out, so that failures now come from the hooks stopping things. */
    public static boolean isExiting() {
        try {
            Runtime.getRuntime().removeShutdownHook(new Thread(() -> {}));
            return false;
        } catch (IllegalStateException exiting) {
            return true;
        }
    }

    /** Waits for the steps under way; no other begins once the JVM is exiting. */
    @SuppressWarnings("LockNotBeforeTry") // nothing is done under it
    private void runAtExit() {
        STEPS.writeLock().lock();
        STEPS.writeLock().unlock();
        run();
    }

    private synchronized void run() {
        if (!over) {
            over = true;
            action.run();
        }
    }
}
