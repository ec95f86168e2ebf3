package dev.weft.models.keep.data;

import java.util.Set;

/**
 * Rule 5: each record below the round is saved at home, or lost for good, unless its shard is excepted.
 *
 * @param epoch of the grant that brings it
 */
public record Horizon(int epoch, long round, Set<Integer> excepted) {
    public boolean hasPassed(LogRecord record) {
        return record.round() < round && !excepted.contains(record.home());
    }
}
