package dev.weft.model;

/** A state that was encoded while other threads were not kept out of its body. It counts only if none of them turns out to have been there. */
public interface Draft {
    byte[] state();

    /** It is now the body's last saved state. Runs under the loop lock. */
    default void adopt() {}
}
