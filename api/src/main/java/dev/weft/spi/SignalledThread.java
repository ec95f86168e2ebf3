package dev.weft.spi;

/** A plain thread that tells its {@link Signals} of each interrupt, as woven code does on a cluster. */
final class SignalledThread extends Thread {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private final Signals signals;

    SignalledThread(String name, Signals signals, Runnable task) {
        super(task, name);
        this.signals = signals;
        setDaemon(true);
    }

    @Override
    public void interrupt() {
        if (!equals(currentThread())) {
            signals.interrupt();
        } else if (STACK.getCallerClass().getModule().equals(Thread.class.getModule())) {
            setStatus(); // the JDK puts back what it took off, which has not counted as used up
        } else {
            signals.interruptSelf();
        }
    }

    /** Sets the status, and adds no signal. */
    void setStatus() {
        super.interrupt();
    }
}
