package dev.weft.bench.load;

import org.jspecify.annotations.Nullable;

/** What a driver is asked to do. It answers each request with one message. */
public record Request(
        Kind kind,
        @Nullable Step step,
        @Nullable String file,
        @Nullable String key) {
    /** The kinds of request. */
    public enum Kind {
        /** Reads every counter, and writes them to the file. */
        CENSUS,
        /** Runs the step, and answers with a {@link StepResult}. */
        LOAD,
        /** Writes its {@link Tally} to the file. */
        TALLY,
        /** Posts the file's numbers under the key. */
        POST,
        /** Waits for the numbers under the key, and writes them to the file. */
        AWAIT
    }
}
