package dev.weft.values.codec;

/** What a reader is having the application's code do with keys. By their contracts, hashing and comparing have no effects. */
public enum KeyUse {
    NONE,

    /** Hashing them or looking them up. */
    SEARCH,

    /** Checking the order of a collection that is complete without that. */
    ORDER;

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
