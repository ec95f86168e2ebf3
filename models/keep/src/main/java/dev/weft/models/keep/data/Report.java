package dev.weft.models.keep.data;

import java.util.Map;
import java.util.Set;

/**
 * What a node tells the controllers for rule 7. All of it is true of one moment.
 *
 * @param owed the closed shards for which it has records that their logs have not yet saved
 * @param read for each log whose guests it has read, that log's generation
 * @param unclaimed the shards of which it has objects that their primaries may not know of
 */
public record Report(int epoch, Set<Integer> owed, Map<Integer, Integer> read, Set<Integer> unclaimed) {}
