package dev.weft.survey;

import dev.weft.model.ThreadId;
import java.util.stream.Collectors;

/** No member that answered has a part of the thread. The message is fit to print. */
public final class NoSuchThreadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoSuchThreadException(ThreadId thread, Coverage coverage) {
        super(
                coverage.complete()
                        ? "there is no live thread " + thread + ": it has ended or failed, or never ran"
                        : "thread " + thread + " was not found, but there was no answer from "
                                + coverage.missing().stream()
                                        .map(Coverage.Gap::member)
                                        .collect(Collectors.joining(", "))
                                + "; try again");
    }
}
