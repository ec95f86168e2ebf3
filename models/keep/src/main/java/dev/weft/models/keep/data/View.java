package dev.weft.models.keep.data;

import java.util.List;

/**
 * What the controllers have agreed on.
 *
 * @param fence the newest epoch that evicted a node or broke off a shard
 * @param members each member's incarnation, or 0 while it is out
 */
public record View(int epoch, int fence, int[] members, List<Entry> entries) {
    public Entry entry(int shard) {
        return entries.get(shard);
    }

    public boolean isLive(int member) {
        return members[member] != 0;
    }
}
