package dev.weft.spi;

import dev.weft.RefusedError;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;

/** What every backend demands of a submission, and says when it is missing. */
public final class SubmissionRules {
    /** How long an ID names a submission that has ended. */
    public static final Duration KEPT_FOR = Duration.ofHours(24);

    private static final int MOST_NAME_BYTES = 4_096;
    private static final Pattern THREAD_ID = Pattern.compile("[0-9]+-[0-9]+");

    private SubmissionRules() {}

    public static void requireSubmittable(String id, Callable<?> task) {
        requireName("a submission's ID", id);
        if (isShapedLikeAThreads(id)) {
            throw new RefusedError("The ID " + id + " is shaped like a thread's, so Weft.thread could not tell"
                    + " the two apart. Put a word before it, as in \"plan-" + id + "\".");
        }
        Class<?> type = Objects.requireNonNull(task, "task").getClass();
        if (type.isHidden() || type.isSynthetic() || type.isAnonymousClass()) {
            throw new RefusedError("The task " + type.getName() + " is a lambda or an anonymous class, which a later"
                    + " version of the application might not find again. Use a record that implements Callable.");
        }
    }

    /** Whether a submission could have that ID. */
    public static boolean isId(String text) {
        return isName(text) && !isShapedLikeAThreads(text);
    }

    private static boolean isShapedLikeAThreads(String id) {
        return THREAD_ID.matcher(id).matches();
    }

    static void requireName(String what, String name) {
        if (!isName(Objects.requireNonNull(name, what))) {
            throw new IllegalArgumentException(what + " takes 1 to " + MOST_NAME_BYTES + " bytes of valid Unicode");
        }
    }

    /** UTF-8 turns half a surrogate pair into '?', which would make two names one. */
    private static boolean isName(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return bytes.length > 0
                && bytes.length <= MOST_NAME_BYTES
                && new String(bytes, StandardCharsets.UTF_8).equals(text);
    }

    public static RefusedError takenBy(String id, String first, String second) {
        return new RefusedError("The ID " + id + " names a submission of " + first + ", so it cannot name one of "
                + second + ". Give each submission an ID of its own.");
    }

    public static String unknown(String id) {
        return "no submission has the ID \"" + id + "\": it was never made, or ended over a day ago";
    }

    /** The error for a lookup of an ID that names nothing. */
    public static IllegalArgumentException noSuchThread(String id) {
        return new IllegalArgumentException("a thread ID looks like 12-3456, and " + unknown(id));
    }
}
