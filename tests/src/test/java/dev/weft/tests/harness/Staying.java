package dev.weft.tests.harness;

/** For a test that needs a frame to be in its object during its last call. */
public final class Staying {
    private static final String HERE = String.valueOf(true);

    private Staying() {}

    /** Follows that call. It does nothing but read a static, which keeps the frame from leaving with the call. */
    public static boolean here() {
        return HERE.isEmpty();
    }
}
