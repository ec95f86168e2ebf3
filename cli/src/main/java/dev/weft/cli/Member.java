package dev.weft.cli;

import java.time.Duration;

/** Stands in for the runtime's member until that is assembled. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
final class Member {
    static Member start(MemberOptions options) {
        throw new IllegalStateException("the runtime cannot assemble a member yet");
    }

    void awaitJoined(Duration limit) {}

    void close() {}
}
