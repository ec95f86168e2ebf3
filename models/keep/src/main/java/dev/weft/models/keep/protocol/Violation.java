package dev.weft.models.keep.protocol;

/** A promise is broken. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Violation(String promise) {
        super(promise);
    }
}
