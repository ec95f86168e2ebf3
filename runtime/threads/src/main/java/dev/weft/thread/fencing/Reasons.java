package dev.weft.thread.fencing;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * Leaves the reason out of a notice of death that has the same one as the last to that member. One fault kills most threads for one
 * reason, which would be nine tenths of the bytes that the living threads' calls then queue behind. A lane keeps its order, so both
 * ends know which was last.
 */
final class Reasons {
    private final Long2ObjectMap<String> sent = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<String> received = new Long2ObjectOpenHashMap<>();

    String shorten(long to, String reason) {
        return reason.equals(sent.put(to, reason)) ? "" : reason;
    }

    /** Call in the order of arrival. */
    String complete(long from, String reason) {
        if (reason.isEmpty()) {
            return Objects.requireNonNullElse(received.get(from), "");
        }
        received.put(from, reason);
        return reason;
    }

    void forget(LongPredicate isGone) {
        sent.keySet().removeIf(isGone);
        received.keySet().removeIf(isGone);
    }
}
