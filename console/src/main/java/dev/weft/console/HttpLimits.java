package dev.weft.console;

import java.time.Duration;

/**
 * What callers can hold open.
 *
 * @param sending how long a connection may be idle, and how long a request may take to arrive
 * @param receiving how long a caller may take to read its answer
 * @param bytes the memory for each of three: callers without a token, callers with one, and the bodies being answered
 */
record HttpLimits(int connections, Duration sending, Duration receiving, long bytes) {
    static final int MAX_HEAD_BYTES = 32 << 10;
    static final int MAX_BODY_BYTES = 1 << 20;

    /** A body up to this size is too small to count. */
    static final int SMALL_BODY_BYTES = 1 << 10;

    static final HttpLimits USUAL = new HttpLimits(
            10_000,
            Duration.ofSeconds(30),
            Duration.ofMinutes(2),
            Runtime.getRuntime().maxMemory() / 16);
}
