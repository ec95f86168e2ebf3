package dev.weft.thread;

import dev.weft.inspect.DrainReport;
import dev.weft.inspect.Witness;
import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.replication.Shards;
import dev.weft.spi.TimerClock;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.feed.ChangeFeed;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread runtime of one process, across its incarnations. It builds a {@link Wiring} for each, and passes on
 * what happens to the member. The methods of {@link Threads} come from one {@link Facade} for each job.
 */
public final class ThreadRuntime
        implements Threads,
                CallingFacade,
                LockingFacade,
                PollingFacade,
                DirectoryFacade,
                TimekeepingFacade,
                ThreadingFacade,
                TransactingFacade {
    private final Loop loop;
    private final ProcessParts process;

    private final CurrentSegment segments;
    private final CurrentIncarnation current;
    private final OtherThreads others;
    private final TimerClock timerClock = new TimerClock();
    private volatile long clusterId;
    private volatile @Nullable String refusal;
    private StateUpgrader upgrader = StateUpgrader.NONE;
    private LongSupplier transactionClock = timerClock::nowMillis;

    /**
     * Call under the loop lock, before the member joins.
     *
     * @param shards null on a client
     * @param loader the context class loader of logical threads
     * @param application makes the application's side, without using the runtime yet
     */
    public ThreadRuntime(
            Loop loop,
            Links links,
            Membership membership,
            @Nullable Shards shards,
            MonitorNames monitorNames,
            ClassLoader loader,
            Function<Threads, Application> application) {

        this.loop = loop;
        this.current = new CurrentIncarnation(loop);
        this.segments = new CurrentSegment(loop, current, loader);

        this.others = new OtherThreads(this, current, loop);
        this.process = new ProcessParts(
                loop, membership, segments, others, new SubmissionCalls(this, current, segments, loop), timerClock);
        Application app = application.apply(this);
        links.handle(Links.Lane.THREADS, this::receive);
        links.handle(Links.Lane.URGENT, this::receive);
        membership.listen(new Membership.Listener() {
            @Override
            public void joined() {
                LocalMember local = new LocalMember(loop, links, membership, shards, monitorNames);
                // One clock's jump must not end an ID's 24 hours, nor leave a member's transactions the youngest ever
                // after.
                LongSupplier agreedClock = () -> membership.agreedMillis(transactionClock.getAsLong());
                current.begin(new Wiring(local, app, upgrader, timerClock, agreedClock, loader, segments::newThread));
            }

            @Override
            public void viewChanged(View before, View now) {
                current.ifPresent(wiring -> wiring.memberEvents().viewChanged(before, now));
            }

            @Override
            public void horizonMoved() {
                current.ifPresent(wiring -> wiring.memberEvents().horizonMoved());
            }

            @Override
            public void noticed() {
                current.ifPresent(wiring -> wiring.memberEvents().fencesNoticed());
            }

            @Override
            public void leaseRegained() {
                current.ifPresent(wiring -> wiring.memberEvents().leaseRegained());
            }

            @Override
            public void expelled(String reason) {
                current.end(reason);
            }

            @Override
            public void refused(String reason) {
                refusal = reason;
            }
        });
        if (shards != null) {
            shards.listen(new ShardListener());
        }
    }

    @Override
    public ProcessParts process() {
        return process;
    }

    @Override
    public ChangeStream changes(String type, byte[] request, @Nullable String cursor) {
        return new ChangeFeed(new FeedCalls(process, clusterId, () -> refusal), type, request, cursor);
    }

    /** Tells this cluster's cursors from those of others. Call it before any thread starts. */
    public void belongTo(UUID cluster) {
        clusterId = cluster.getMostSignificantBits() ^ cluster.getLeastSignificantBits();
    }

    /** Has this node migrate the states of earlier releases. Call under the loop lock, before it joins. */
    public void migrateWith(StateUpgrader states) {
        upgrader = states;
    }

    /** Has transactions take that for this process's wall clock, in milliseconds. Call under the loop lock, before the member joins. */
    public void timeTransactionsBy(LongSupplier nowMillis) {
        transactionClock = nowMillis;
    }

    private void receive(long from, In message) {
        Wiring wiring = current.get();
        if (wiring != null) {
            wiring.receive(from, message);
        }
    }

    private final class ShardListener implements Shards.Listener {
        @Override
        public void read(int shard, List<byte[]> guests) {
            current.ifPresent(wiring -> wiring.shardEvents().read(shard, guests));
        }

        @Override
        public void serving(int shard, byte @Nullable [] note) {
            current.ifPresent(wiring -> wiring.shardEvents().serving(shard, note));
        }

        @Override
        public void saved(int shard) {
            Wiring wiring = current.get();
            if (wiring != null) {
                wiring.shardEvents().saved(shard);
            }
        }

        @Override
        public byte[] handOver(int shard) {
            return Objects.requireNonNull(current.get()).shardEvents().handOver(shard);
        }

        @Override
        public void ended(int shard) {
            current.ifPresent(wiring -> wiring.shardEvents().ended(shard));
        }
    }

    /** What lets this process's threads come to their end. */
    public Closing closing() {
        return new Closing(loop, current);
    }

    /** Fails every thread, because the member is leaving. Under the lock. */
    public void close() {
        current.close();
    }

    @Nullable
    Wiring wiring() {
        return current.get();
    }

    /** Whether no thread is inside a shared call or monitor here, or awaits its fence, so that leaving needs no barrier. Under the lock. */
    public boolean isIdle() {
        Wiring wiring = current.get();
        return wiring == null
                || wiring.segments().stream()
                        .noneMatch(segment ->
                                segment.isInside() || segment.heldMonitor() != null || segment.death() != null);
    }

    /** Whether that member has a thread, or an object on loan: leaving now would fail the thread. Asks it. */
    public boolean isBusy(long member) {
        return others.isBusy(member);
    }

    /** As {@link #isBusy}, with the threads that cannot move from it. */
    public DrainReport drainReportOf(long member) {
        return others.drainReportOf(member, false);
    }

    /** Has that member fail its threads. It reports those that it fails since they cannot move, and is not busy if it has a stuck one. */
    public DrainReport failThreadsOn(long member) {
        return others.drainReportOf(member, true);
    }

    /** What a unit test may do to a runtime that is alone in its cluster. */
    public TestControls controls() {
        return new TestControls(this, current, timerClock);
    }

    /** Answers the questions of tools, while this process is a member. */
    public Witness witness() {
        return (query, answer) -> {
            current.ifPresent(wiring -> wiring.answer(query, answer));
            return current.get() != null;
        };
    }

    /** Whether the calling Java thread is a logical thread already. */
    boolean isAttached() {
        return segments.get() != null;
    }

    ThreadSegment segment() {
        return segments.require();
    }
}
