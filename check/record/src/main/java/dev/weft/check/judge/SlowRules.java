package dev.weft.check.judge;

import dev.weft.check.record.Fault;

/** A node whose time is withheld must be relieved of its shards. Other rules see to it that this fails no thread, and evicts nobody. */
final class SlowRules {
    /** It is marked after about 3 s, and its shards then go all at once. */
    private static final long RELIEF_LIMIT = 10_000_000;

    /** Nobody is marked for a stall in this time after its start, if the cluster is busy. */
    private static final long WARMING = 30_000_000;

    private SlowRules() {}

    static void judge(Fault slowing, Watched watched, Timeline timeline, Verdict verdict) {
        for (String node : slowing.targets()) {
            if (watched.firstWithoutShards(node, slowing.start()) <= slowing.start()) {
                continue;
            }
            long relieved = Math.min(watched.firstWithoutShards(node, slowing.start()), slowing.end());
            long calmFrom = slowing.start() - WARMING;
            if (watched.readyFrom(0) <= calmFrom
                    && timeline.during(calmFrom, relieved).findAny().isEmpty()) {
                verdict.checkTime(
                        Rule.SLOW,
                        relieved - slowing.start(),
                        RELIEF_LIMIT + timeline.clockError(),
                        () -> node + " kept shards in " + slowing.toLine());
            } else if (relieved < slowing.end()) {
                verdict.tested(Rule.SLOW);
            }
        }
    }
}
