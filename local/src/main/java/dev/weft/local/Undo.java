package dev.weft.local;

/** Runs an action once, when it is closed or when the JVM exits (as on Ctrl-C), unless it has been cancelled. */
public final class Undo implements AutoCloseable {
    private final Runnable action;
    private final Thread hook = new Thread(this::run, "undo");
    private boolean over;

    public Undo(Runnable action) {
        this.action = action;
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Runs a step that the action must take back, so never during or after the action. */
    public synchronized void unlessUndone(Runnable step) {
        if (over) {
            throw new UserError("stopped");
        }
        step.run();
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

    private synchronized void run() {
        if (!over) {
            over = true;
            action.run();
        }
    }
}
