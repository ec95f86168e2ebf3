package dev.weft.replication;

import dev.weft.loop.log.LoopLog;
import dev.weft.membership.Membership;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.OldValue.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;

/**
 * Writes each {@link OldValue} of a shard again without its versions, before the shard first opens.
 *
 * <p>An upgrade stops the cluster, so every term that a version names has ended, and its cut says whether the version is void.
 * Any log that is read gives its cuts, so no two shards wait for each other. Cuts are final, and the opening is saved only
 * with all before it. So after a crash the next primary just does what is left.
 */
final class OldVersions {
    private static final Logger LOG = LoopLog.of(OldVersions.class);

    /** About this much of a shard is gone through in one hold of the loop lock. */
    private static final int PART_BYTES = 256 << 10;

    private final Site site;
    private final Membership membership;
    private final ArrayDeque<Job> ready = new ArrayDeque<>();

    /** These lack a cut, or their logs are congested. */
    private final List<Job> waiting = new ArrayList<>();

    private final Map<Term, Long> cuts = new HashMap<>();

    /** Since the last tick. A log that is not yet read does not answer, so each tick asks again. */
    private final Set<Term> asked = new HashSet<>();

    private boolean stepDue;

    private record Term(int shard, int number) {
        static Term of(Cause cause) {
            return new Term(cause.shard(), Stamp.term(cause.stamp()));
        }
    }

    private static final class Job {
        final Replica replica;
        final Leader leader;
        final int parts;
        int part;
        int kept;
        int undone;

        Job(Replica replica, Leader leader) {
            this.replica = replica;
            this.leader = leader;
            parts = (int) (1 + replica.copy().bytes() / PART_BYTES);
        }
    }

    OldVersions(Site site, Membership membership) {
        this.site = site;
        this.membership = membership;
    }

    /** Tells the leader's service when it is done, unless the term ends first. */
    void settle(Replica replica, Leader leader) {
        ready.add(new Job(replica, leader));
        stepSoon();
    }

    /** That stamp is the last of its term that counts as saved. */
    void learnCut(int shard, long stamp) {
        cuts.put(new Term(shard, Stamp.term(stamp)), stamp);
        wake();
    }

    void tick() {
        asked.clear();
        wake();
    }

    private void wake() {
        ready.addAll(waiting);
        waiting.clear();
        stepSoon();
    }

    private void stepSoon() {
        if (!stepDue && !ready.isEmpty()) {
            stepDue = true;
            site.loop.schedule(0, this::step);
        }
    }

    private void step() {
        stepDue = false;
        Job job = ready.removeFirst();
        if (job.leader.service.isSettling()) {
            if (!settlePart(job)) {
                waiting.add(job);
                site.tickSoon();
            } else if (++job.part < job.parts) {
                ready.addFirst(job);
            } else {
                finish(job);
            }
        }
        stepSoon();
    }

    /** False if some value of the part must wait. */
    private boolean settlePart(Job job) {
        boolean settledAll = true;
        for (Ref ref : job.replica.copy().refsWithTrailer(job.part, job.parts)) {
            if (job.leader.congested() || site.store.full()) {
                return false;
            }
            OldValue value =
                    new OldValue(Objects.requireNonNull(job.replica.copy().view(ref)));
            List<Cause> causes = value.causes();
            if (causes.stream().map(Term::of).allMatch(cuts::containsKey)) {
                var _ = job.leader.wrote(ref, job.replica.copy().write(ref, value.settled(this::isLost), 0, 0));
                boolean wasVoid = causes.stream().anyMatch(this::isLost);
                job.undone += wasVoid ? 1 : 0;
                job.kept += wasVoid ? 0 : 1;
            } else {
                causes.stream().map(Term::of).forEach(this::ask);
                settledAll = false;
            }
        }
        return settledAll;
    }

    private boolean isLost(Cause cause) {
        return cause.stamp() > Objects.requireNonNull(cuts.get(Term.of(cause)));
    }

    private void ask(Term term) {
        long primary = membership.view().shards().primary(term.shard);
        if (primary != 0 && !cuts.containsKey(term) && asked.add(term)) {
            site.outbox.peer(primary).live().add(Item.ASK_CUT, term.shard, 0, term.number);
        }
    }

    private void finish(Job job) {
        if (job.kept + job.undone > 0) {
            LOG.info(
                    "Shard {} had undecided writes from an earlier release. Objects kept: {}. Objects whose unsaved writes were undone: {}",
                    job.replica.shard,
                    job.kept,
                    job.undone);
        }
        job.leader.service.settled();
    }
}
