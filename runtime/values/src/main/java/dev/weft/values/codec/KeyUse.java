package dev.weft.values.codec;

/** What a reader is having the application's code do with keys. By their contracts, hashing and comparing have no effects. */
public enum KeyUse {
    NONE,

    /** Hashing them or looking them up. */
    SEARCH,

    /**
     * The same, or checking their order, where the reader can do without an answer. So a call on a shared key that has been
     * deleted does not make it anew: it throws IllegalStateException.
     */
    EXISTING,

    /** Checking the order of a collection that is complete without that. */
    ORDER,

    /**
     * Looking whether an edit has disturbed them, which it seldom has. So a call on a shared key must not wait, load it or make it: it
     * is answered from the key's saved state, or throws IllegalStateException.
     */
    PROBE;

    private static final ScopedValue<KeyUse> CURRENT = ScopedValue.newInstance();

    public static KeyUse current() {
        return CURRENT.orElse(NONE);
    }

    public <T, X extends Throwable> T during(ScopedValue.CallableOp<T, X> code) throws X {
        return current() == this
                ? code.call()
                : ScopedValue.where(CURRENT, this).call(code);
    }
}
