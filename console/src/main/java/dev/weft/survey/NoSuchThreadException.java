package dev.weft.survey;

import dev.weft.model.ThreadId;
import java.util.stream.Collectors;

/** No member that answered has a part of the thread. The message is fit to print. */
public final class NoSuchThreadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoSuchThreadException(String message) {
        super(message);
    }

    NoSuchThreadException(ThreadId thread, Coverage coverage) {
        this(
                "thread " + thread,
                "there is no live thread " + thread + ": it has ended or failed, or never ran",
                coverage);
    }

    NoSuchThreadException(String submission, Coverage coverage) {
        this(
                "submission " + submission,
                "a thread ID looks like 12-3456, and there is no live submission " + submission
                        + ": it has ended, or was never made",
                coverage);
    }

    private NoSuchThreadException(String what, String ifAllAnswered, Coverage coverage) {
        super(
                coverage.complete()
                        ? ifAllAnswered
                        : what + " was not found, but there was no answer from "
                                + coverage.missing().stream()
                                        .map(Coverage.Gap::member)
                                        .collect(Collectors.joining(", "))
                                + "; try again");
    }
}
