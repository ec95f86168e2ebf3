package dev.weft.thread.migration;

import dev.weft.RefusedError;
import dev.weft.inspect.MigrationProgress;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Ref;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.migration.FormatMark.Stage;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;

/**
 * Goes through the shards that this node serves, and has each <em>older state</em>, which an earlier release saved, saved again
 * in today's format. Such a state records too little of its classes to be read safely after an edit of them. So until its shard
 * has been gone through, it opens only under the application with which that began; see {@link FormatMark}.
 *
 * <p>It works in short slices, each on a new thread, and rests in between. Guarded by the loop lock.
 */
public final class Migration {
    private static final Logger LOG = LoopLog.of(Migration.class);

    private static final long SLICE_NANOS = 2 * Limits.MILLI;
    private static final int RESTS_PER_SLICE = 3;
    private static final long LONGEST_REST_NANOS = 100 * Limits.MILLI;
    private static final long LOG_GAP_NANOS = 10_000 * Limits.MILLI;

    private final LocalMember local;
    private final StateUpgrader upgrader;
    private final OlderStates states;
    private final Origin origin;
    private final Resaver resaver;

    /** By shard. One whose mark said that it was done when its service began has none. */
    private final Map<Integer, ShardPass> passes = new TreeMap<>();

    /** For each shard whose migration began under another application, that one's digest. Read without the lock. */
    private final Map<Integer, String> refusing = new ConcurrentHashMap<>();

    private boolean running;

    /** Whether the log has said that there is work, and not yet that it is over. */
    private boolean announced;

    private long loggedNanos;

    public Migration(LocalMember local, StateUpgrader upgrader, OlderStates states, Origin origin) {
        this.local = local;
        this.upgrader = upgrader;
        this.states = states;
        this.origin = origin;
        this.resaver = new Resaver(local, upgrader, states);
    }

    public void serving(int shard) {
        if (upgrader.format() == 0) {
            return;
        }
        FormatMark mark = states.mark(shard);
        passes.remove(shard);
        refusing.remove(shard);
        if (mark.refuses(upgrader.digest())) {
            if (refusing.isEmpty()) {
                LOG.error("Calls will be refused, because {}", refusal(mark.digest()));
            }
            refusing.put(shard, mark.digest());
        }
        if (mark.stage() != Stage.DONE) {
            beginPass(shard);
        }
    }

    /** An older state is about to be written, as by a restore. The pass may have gone by that object. */
    public void beforeOlderWrite(Ref ref, int shard) {
        if (!states.has(shard, ref)) {
            if (states.mark(shard).stage() == Stage.DONE) {
                states.setMark(shard, FormatMark.UNKNOWN);
            }
            beginPass(shard);
        }
    }

    /** False if {@link #requireOpenable} lets every state pass. */
    public boolean mayRefuseToOpen() {
        return !refusing.isEmpty();
    }

    /** Throws RefusedError if this node's application may not read that state of the object. Needs no lock. */
    public void requireOpenable(ResidentObject resident, byte[] state) {
        requireOpenable(resident.shard, resident.ref, state);
    }

    public void requireOpenable(int shard, Ref ref, byte[] state) {
        String digest = refusing.isEmpty() ? null : refusing.get(shard);
        if (digest != null && state[0] < upgrader.format()) {
            throw new RefusedError(ref + " cannot be opened yet, because " + refusal(digest) + ".");
        }
    }

    private String refusal(String recorded) {
        return "the application was changed before every object of an earlier Weft had been migrated: that began with the"
                + " digest " + recorded + ", and " + local.nameOf(local.self) + " runs " + upgrader.digest()
                + ". Start the nodes with the earlier application, wait for `weft migrate`, and then change it. If the"
                + " present one is the right one, or the only one, run `weft migrate --accept-app`";
    }

    /** The operator vouches for this node's application. It may open every older state, and what was skipped is tried again. */
    public void acceptApplication() {
        resaver.allowDroppingFields();
        forgetUnserved();
        for (ShardPass pass : List.copyOf(passes.values())) {
            if (refusing.containsKey(pass.shard)) {
                mark(pass.shard, Stage.BEGUN);
            }
            beginPass(pass.shard);
        }
        refusing.clear();
    }

    public MigrationProgress progress() {
        MigrationProgress sum = new MigrationProgress(0, resaver.migrated(), 0, 0, List.of(), "");
        for (int shard = 0; shard < local.view().shards().count(); shard++) {
            sum = local.serves(shard) ? sum.plus(progress(shard)) : sum;
        }
        return sum;
    }

    private MigrationProgress progress(int shard) {
        ShardPass last = passes.get(shard);
        if (last != null && last.hasEnded() && last.isOutdated()) {
            beginPass(shard);
        }
        ShardPass pass = passes.get(shard);
        String digest = refusing.get(shard);
        String refusal = digest == null ? "" : refusal(digest);
        return pass == null
                ? new MigrationProgress(1, 0, 0, 0, List.of(), "")
                : new MigrationProgress(
                        pass.isDone() ? 1 : 0, 0, pass.waiting(), pass.skipped(), pass.skippedObjects(), refusal);
    }

    private void beginPass(int shard) {
        passes.put(shard, new ShardPass(shard, local.shards().size(shard), states));
        if (!running) {
            running = true;
            local.loop.execute(this::nextSlice);
        }
    }

    private void forgetUnserved() {
        passes.keySet().removeIf(shard -> !local.serves(shard));
    }

    /** Every shard is counted first, so that all have the application's digest within moments. */
    private void nextSlice() {
        long start = local.loop.nanoTime();
        forgetUnserved();
        ShardPass next = null;
        for (ShardPass pass : passes.values()) {
            if (pass.hasEnded() || !states.mayWrite(pass.shard)) {
                continue;
            }
            if (!count(pass, start)) {
                rest(start);
                return;
            }
            if (!pass.hasMore() && !pass.hasPostponed()) {
                end(pass);
            } else if (next == null && pass.hasMore() && !refusing.containsKey(pass.shard)) {
                next = pass;
            }
        }
        if (next != null) {
            logProgress(start);
            ShardPass pass = next;
            origin.startInternal(segment -> resaveSome(segment, pass));
        } else if (passes.values().stream().anyMatch(pass -> !pass.hasEnded() && !refusing.containsKey(pass.shard))) {
            passes.values().forEach(pass -> pass.resumePostponed(start));
            local.loop.schedule(LONGEST_REST_NANOS, this::nextSlice);
        } else {
            running = false;
            logEnd();
        }
    }

    /** Returns false if the slice is over first. */
    private boolean count(ShardPass pass, long start) {
        while (!pass.isCounted() && hasTime(start)) {
            if (pass.countPart().stream().anyMatch(upgrader::hasClassOf)
                    && states.mark(pass.shard).stage() == Stage.UNKNOWN) {
                mark(pass.shard, Stage.BEGUN);
            }
        }
        return pass.isCounted();
    }

    /** Runs without the lock. */
    private void resaveSome(ThreadSegment segment, ShardPass pass) {
        long start = local.loop.nanoTime();
        try {
            do {
                Ref ref;
                try (var _ = local.loop.lock()) {
                    if (!states.mayWrite(pass.shard) || !pass.hasMore()) {
                        return;
                    }
                    ref = pass.take();
                }
                if (ref != null) {
                    resaver.resave(segment, pass, ref);
                }
            } while (hasTime(start));
        } finally {
            try (var _ = local.loop.lock()) {
                rest(start);
            }
        }
    }

    private boolean hasTime(long start) {
        return local.loop.nanoTime() - start < SLICE_NANOS;
    }

    private void rest(long start) {
        long spent = local.loop.nanoTime() - start;
        local.loop.schedule(Math.min(RESTS_PER_SLICE * spent, LONGEST_REST_NANOS), this::nextSlice);
    }

    private void end(ShardPass pass) {
        if (pass.skipped() == 0) {
            mark(pass.shard, Stage.DONE);
        } else if (states.mark(pass.shard).stage() == Stage.BEGUN) {
            mark(pass.shard, Stage.TRIED);
        }
        refusing.remove(pass.shard);
        pass.end(local.shards().written(pass.shard));
        local.shards().hurry(pass.shard);
    }

    private void mark(int shard, Stage stage) {
        states.setMark(shard, new FormatMark(stage, upgrader.digest()));
    }

    private void logProgress(long now) {
        if (!announced || now - loggedNanos > LOG_GAP_NANOS) {
            announced = true;
            loggedNanos = now;
            LOG.info(
                    "Migrating the objects of an earlier release: {} done and {} to go on this node",
                    resaver.migrated(),
                    progress().waiting());
        }
    }

    private void logEnd() {
        if (announced && local.expelled() == null && passes.values().stream().allMatch(ShardPass::hasEnded)) {
            announced = false;
            LOG.info(
                    "The migration has ended on this node: {} objects done, {} skipped",
                    resaver.migrated(),
                    progress().skipped());
        }
    }
}
