package dev.weft.thread.api;

/** A block needed its object's body, and the load or the constructor threw. The block has not begun. */
public final class MakingFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What it threw, as the reply of a call that had done so. */
    public final byte[] reply;

    public MakingFailure(byte[] reply) {
        this.reply = reply;
    }
}
