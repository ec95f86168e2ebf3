package dev.weft.objects;

/**
 * Stands for a callee's exception in a frame that has no handler which could see it. The frame then need not read the exception and write it
 * again. This only leaves the frame's {@code synchronized} blocks, on its way to {@link Invoker}.
 */
final class PassingException extends Throwable {
    private static final long serialVersionUID = 1;

    /** The frame's own reply. */
    final byte[] reply;

    PassingException(byte[] reply) {
        super(null, null, false, false);
        this.reply = reply;
    }
}
