package dev.weft.thread.api;

/** A block was its object's first use, and the constructor threw. The block has not begun. */
public final class ConstructorFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What it threw, as the reply of a call that had done so. */
    public final byte[] reply;

    public ConstructorFailure(byte[] reply) {
        this.reply = reply;
    }
}
