package dev.weft.model;

/**
 * The exceptions with which an owner turns down a load's question to one of its keys. They cross the wire as plain
 * IllegalStateExceptions, and pass through the application's {@code hashCode} and comparators.
 */
public final class UnansweredKeys {
    private static final String ABSENT = " does not exist, and a load does not make it";
    private static final String NEEDS_BODY = " cannot answer from its saved state";

    private UnansweredKeys() {}

    public static IllegalStateException absent(Ref key) {
        return new IllegalStateException(key + ABSENT);
    }

    public static IllegalStateException needsBody(Ref key) {
        return new IllegalStateException(key + NEEDS_BODY);
    }

    /** For a key whose answer depends on writes that may yet be undone. */
    public static IllegalStateException unsettled(Ref key) {
        return new IllegalStateException(key + " answers differently since a hold has changed it");
    }

    public static boolean isAbsent(Throwable thrown) {
        return says(thrown, ABSENT);
    }

    public static boolean isNeedingBody(Throwable thrown) {
        return says(thrown, NEEDS_BODY);
    }

    private static boolean says(Throwable thrown, String ending) {
        return thrown instanceof IllegalStateException
                && String.valueOf(thrown.getMessage()).endsWith(ending);
    }
}
