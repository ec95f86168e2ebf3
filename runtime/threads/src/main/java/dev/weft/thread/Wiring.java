package dev.weft.thread;

import dev.weft.inspect.Query;
import dev.weft.inspect.Witness;
import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.spi.TimerClock;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Arrivals;
import dev.weft.thread.call.BodyMaker;
import dev.weft.thread.call.BodyWaits;
import dev.weft.thread.call.Calls;
import dev.weft.thread.call.Deletions;
import dev.weft.thread.call.Entries;
import dev.weft.thread.call.Frames;
import dev.weft.thread.call.HeadMoves;
import dev.weft.thread.call.IncomingCalls;
import dev.weft.thread.call.Invocations;
import dev.weft.thread.call.LargeTransfers;
import dev.weft.thread.call.Operations;
import dev.weft.thread.call.Owners;
import dev.weft.thread.call.ShardOperations;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.call.TaskCalls;
import dev.weft.thread.call.TaskFrames;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.causality.LostRecords;
import dev.weft.thread.causality.SaveNotices;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.change.ContainerUpdate;
import dev.weft.thread.deadline.Deadlines;
import dev.weft.thread.deadline.Heartbeats;
import dev.weft.thread.deadline.PauseDetector;
import dev.weft.thread.deadline.Visitors;
import dev.weft.thread.deadline.Vouchers;
import dev.weft.thread.fencing.Failovers;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.fencing.Repairs;
import dev.weft.thread.fencing.Rollbacks;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Message.AskBusy;
import dev.weft.thread.message.Message.AskSaved;
import dev.weft.thread.message.Message.Call;
import dev.weft.thread.message.Message.Dead;
import dev.weft.thread.message.Message.Interrupt;
import dev.weft.thread.message.Message.Join;
import dev.weft.thread.message.Message.Joined;
import dev.weft.thread.message.Message.LoanClaim;
import dev.weft.thread.message.Message.LoanClaimed;
import dev.weft.thread.message.Message.LoanWrite;
import dev.weft.thread.message.Message.LoanWritten;
import dev.weft.thread.message.Message.Raised;
import dev.weft.thread.message.Message.Return;
import dev.weft.thread.message.Message.Stopped;
import dev.weft.thread.message.Message.TellSaved;
import dev.weft.thread.message.Message.Unjoin;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.metrics.QueueReports;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.migration.OlderStates;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.resident.VersionSweep;
import dev.weft.thread.save.ChangeWatcher;
import dev.weft.thread.save.ContainerUpdates;
import dev.weft.thread.save.KeptWrites;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.save.Saves;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.state.Upcalls;
import dev.weft.thread.tools.ThreadQueries;
import dev.weft.timers.TimerScheduler;
import java.util.Collection;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the parts of one incarnation's thread runtime, lowest first, and passes each message, view and tick to the
 * parts that it concerns. It has no logic of its own, and no package below knows it. Where a part must call one that is
 * built later, it does so through a function or through {@link Upcalls}, and all those calls are at the end of this
 * class. The rest of this package gets only {@link CallParts} or {@link ThreadParts}.
 */
final class Wiring implements Upcalls {
    // Only tests read these from outside; see ArchitectureTest.
    final LocalMember local;
    final ThreadSegments segments;
    final SaveTracker saveTracker;
    final ResidentObjects residents;
    final Loans loans;
    private final FencingTokens tokens;
    private final VersionSweep sweep;
    private final Migration migration;
    final Origin origin;
    final Interrupts interrupts;

    private final CallParts callParts;
    private final ThreadParts threadParts;
    private final Causality causality;
    private final LostRecords lostRecords;
    private final Joins joins;
    private final ThreadQueries queries;
    private final WakeUps wakeUps;
    private final SaveNotices notices;
    private final BackupExports exports;
    private final ChangeWatcher watcher;
    private final ContainerUpdates updates;
    private final Saves saves;
    private final PauseDetector pauses;
    private final Deadlines deadlines;
    private final Vouchers vouchers;
    private final Heartbeats heartbeats;
    private final Fencing fencing;
    private final Repairs repairs;
    private final Monitors monitors;
    private final Failovers failovers;
    private final LargeTransfers transfers;
    private final Arrivals arrivals;
    private final BodyWaits bodyWaits;
    private boolean ticking;

    Wiring(
            LocalMember local,
            Application app,
            StateUpgrader upgrader,
            TimerClock clock,
            BiFunction<ThreadSegment, Runnable, Thread> javaThreads) {
        Loop loop = local.loop;
        this.local = local;
        segments = new ThreadSegments(local, this, javaThreads);

        saveTracker = new SaveTracker(local);
        notices = new SaveNotices(loop, saveTracker);
        causality = new Causality(local, saveTracker, notices, this::repair);
        lostRecords = new LostRecords(local, segments, saveTracker, causality);

        exports = new BackupExports(local);
        ShardWriter writer = new ShardWriter(local, exports, causality, this::sweepSoon);
        residents = new ResidentObjects(local, app, saveTracker, causality, this::giveBack);
        loans = new Loans(local, residents, causality, writer, this::reportToBarrier);
        tokens = new FencingTokens(local, writer, saveTracker, causality);
        sweep = new VersionSweep(local, saveTracker, residents, loans, writer);

        QueueReports queueReports = new QueueReports(loop, (to, report) -> local.send(to, Links.Lane.URGENT, report));
        Meters meters = new Meters(local, segments, residents, queueReports, this::timers);

        updates = new ContainerUpdates(local, app, residents);
        Restorer restorer = new Restorer(local, app, residents, this::signal);
        watcher = new ChangeWatcher(loop, app, restorer.lateChanges);
        saves = new Saves(local, app, causality, writer, loans, restorer);
        KeptWrites kept = new KeptWrites(local, app, saves, restorer);
        UnlockedWrites unlocked = new UnlockedWrites(local, app, saves, restorer, kept, meters);
        monitors = new Monitors(local, residents, causality, saves, unlocked, tokens, meters, this::isStuckIn);

        origin = new Origin(local, segments, residents, meters);
        OlderStates older = new OlderStates(local, saveTracker, residents, writer, upgrader.format());
        migration = new Migration(local, upgrader, older, origin);
        writer.watchOlderStates(upgrader.format(), migration::beforeOlderWrite);
        joins = new Joins(local, segments);

        pauses = new PauseDetector(loop.nanoTime());
        deadlines = new Deadlines(local, segments, pauses);
        Visitors visitors = new Visitors();
        vouchers = new Vouchers(local, segments, visitors, restorer.lateChanges);
        heartbeats = new Heartbeats(local, segments, residents, pauses, deadlines, visitors, vouchers);
        interrupts = new Interrupts(local, segments, deadlines, meters::interrupted);

        Rollbacks rollbacks = new Rollbacks(local, residents, monitors, restorer, kept, origin);
        fencing = new Fencing(local, segments, interrupts, rollbacks, origin, loans);
        repairs = new Repairs(local, saveTracker, causality, residents, writer, loans, rollbacks);
        failovers = new Failovers(local, residents, loans, fencing);

        transfers =
                new LargeTransfers(loop, local, segments, member -> local.expelled() != null || local.isGone(member));
        ShardOperations shardOperations =
                new ShardOperations(local, app, residents, exports, writer, tokens, this::wakeUpAdded);
        Frames frames = new Frames(app, residents, loans, unlocked, rollbacks, meters);
        Deletions deletions = new Deletions(app, monitors, saves);
        BodyMaker bodies = new BodyMaker(local, app, saves, frames, migration);
        bodyWaits = new BodyWaits(local, app, segments);
        Entries entries = new Entries(app, causality, monitors, unlocked, bodies, bodyWaits);
        Invocations invocations = new Invocations(app, entries, frames, monitors, saves, segments, restorer, bodies);
        Operations operations = new Operations(invocations, deletions, entries, frames, monitors, shardOperations);
        HeadMoves heads = new HeadMoves(local, saveTracker, causality, notices, heartbeats, interrupts, fencing);
        Owners owners = new Owners(local, residents, loans, fencing::isLockedByStuck);
        IncomingCalls incoming =
                new IncomingCalls(app, segments, owners, heads, transfers, operations, joins, queueReports);
        arrivals = new Arrivals(local, segments, heads, transfers, incoming);
        Calls calls = new Calls(local, app, owners, heads, transfers, frames, operations, incoming);
        TaskCalls taskCalls = new TaskCalls(calls);
        TaskFrames taskFrames = new TaskFrames(residents, loans, unlocked, entries, frames);
        queries = new ThreadQueries(loop, segments, meters, interrupts, migration);
        SynchronizedBlocks blocks = new SynchronizedBlocks(loop, calls, monitors, unlocked);

        wakeUps = new WakeUps(local, app, origin, joins, calls, clock);
        callParts =
                new CallParts(calls, taskCalls, taskFrames, blocks, wakeUps, unlocked, causality, residents, fencing);
        threadParts = new ThreadParts(local, origin, joins, interrupts, fencing, loans, saveTracker);
        fencing.viewChanged(local.view());
    }

    static CallParts callPartsOf(ThreadSegment segment) {
        return ((Wiring) segment.upcalls).callParts;
    }

    static ThreadParts threadPartsOf(ThreadSegment segment) {
        return ((Wiring) segment.upcalls).threadParts;
    }

    ThreadParts threadParts() {
        return threadParts;
    }

    /** A copy. */
    Collection<ThreadSegment> segments() {
        return segments.values();
    }

    // Events

    void fencesNoticed() {
        joins.fencesNoticed();
    }

    void leaseRegained() {
        local.wakeStalled();
    }

    /** This node gives up the shard. Returns its note for the next primary. */
    byte[] handOver(int shard) {
        return loans.handOver(shard);
    }

    void answer(Query query, Witness.Answer answer) {
        queries.answer(query, answer);
    }

    /** This node has begun to serve the shard. */
    void serving(int shard, byte @Nullable [] note) {
        causality.serving(shard);
        loans.serving(shard, note);
        saveTracker.advanced(shard);
        tokens.serving(shard);
        wakeUps.serving(shard);
        migration.serving(shard);
        sweep.include(shard);
        local.wakeStalled();
    }

    /** More of a shard that this node serves is saved. */
    void saved(int shard) {
        saveTracker.advanced(shard);
        saves.wakeCongested();
    }

    void receive(long from, Message message) {
        keepTicking();
        switch (message) {
            case Call call -> arrivals.called(from, call);
            case Return returned -> arrivals.returned(from, returned);
            case Message.Piece piece -> transfers.receive(from, piece);
            case Message.PieceTaken _ -> transfers.taken(from);
            case Message.Heartbeat heartbeat -> deadlines.heard(from, heartbeat);
            case Message.Ping _ -> heartbeats.asked(from);
            case Message.AskVouchers question -> deadlines.asked(from, question);
            case Message.Vouched answer -> vouchers.answered(from, answer);
            case Message.Unserved unserved -> deadlines.told(unserved);
            case Message.Queued queued -> origin.queued(queued.millis());
            case AskSaved ask -> saveTracker.asked(from, ask);
            case TellSaved tell -> saveTracker.told(tell);
            case Interrupt interrupt -> interrupts.receive(interrupt);
            case Message.Report report -> interrupts.reported(from, report);
            case Message.ToHead request -> interrupts.requests.receive(request);
            case Message.HeadStatus status -> interrupts.requests.answered(status);
            case Message.Retract retract -> interrupts.retracted(retract);
            case Message.Redirect redirect -> interrupts.redirected(redirect);
            case Raised raised -> interrupts.acknowledged(raised.number());
            case Message.Probe probe -> bodyWaits.follow(probe);
            case Dead dead -> fencing.told(from, dead);
            case Message.Heard heard -> fencing.heard(from, heard.thread());
            case Message.Reclaim reclaim -> fencing.asked(from, reclaim);
            case Message.Reclaimed reclaimed -> fencing.answered(reclaimed);
            case Stopped stopped -> fencing.confirmed(from, stopped);
            case Join join -> origin.join(from, join);
            case Unjoin unjoin -> origin.unjoin(from, unjoin);
            case Joined joined -> joins.answered(joined);
            case AskBusy ask ->
                local.send(from, new Joined(ask.query(), Reply.of(ask.failsThreads() ? failThreads() : isBusy())));
            case LoanWrite write -> loans.written(from, write);
            case LoanWritten written -> loans.answered(written);
            case LoanClaim claim -> loans.claimed(from, claim);
            case LoanClaimed claimed -> loans.answered(claimed);
        }
    }

    /** Whether a thread would fail if this member left now. */
    private boolean isBusy() {
        return loans.isBorrowing() || segments.values().stream().anyMatch(Wiring::needsMember);
    }

    private static boolean needsMember(ThreadSegment segment) {
        return segment.lifetime() == null || !segment.lifetime().ordinary || segment.isInside();
    }

    /**
     * At a drain's deadline. Returns whether to go on waiting. The member stays, since only it can keep the locks of a
     * thread that is stuck.
     */
    private boolean failThreads() {
        for (ThreadSegment segment : segments.values()) {
            if (needsMember(segment) && !Origin.isInternal(segment)) {
                segment.kill("the drain of " + local.nameOf(local.self) + " reached its deadline");
            }
        }
        return isBusy() && !fencing.hasStuck();
    }

    void viewChanged(View before, View now) {
        keepTicking();
        interrupts.viewChanged(now);
        heartbeats.viewChanged();
        saveTracker.viewChanged();
        lostRecords.viewChanged();
        failovers.viewChanged(before.shards(), now.shards());
        fencing.viewChanged(now);
        loans.viewChanged();
        exports.viewChanged();
        joins.viewChanged();
        local.wakeStalled();
    }

    void expel(String reason) {
        local.expel(reason);
        fencing.expelled(reason);
        vouchers.forgetDead();
        interrupts.expelled(reason);
        joins.expelled(reason);
        local.wakeStalled();
    }

    /** Each tick is a wake-up, so an idle member has none. Work begins with a message, a view or a new thread. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            pauses.resume(local.loop.nanoTime());
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        if (local.expelled() != null) {
            return;
        }
        boolean lapsed = !local.membership.leased();
        local.setLapsed(lapsed);
        notices.tick();
        saveTracker.tick();
        lostRecords.tick();
        deadlines.tick(pauses.tick(local.loop.nanoTime(), local.loop.isOverloaded()));
        vouchers.expire();
        vouchers.forgetDead();
        heartbeats.tick();
        loans.retry();
        origin.tick();
        local.wakeStalled();
        ticking = lapsed || !isIdle();
        if (ticking) {
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private boolean isIdle() {
        return segments.isEmpty()
                && saveTracker.isIdle()
                && lostRecords.isIdle()
                && notices.isIdle()
                && heartbeats.isIdle()
                && deadlines.isIdle();
    }

    // Calls from lower parts to higher ones

    @Override
    public void created(ThreadSegment segment) {
        keepTicking();
    }

    @Override
    public void kill(ThreadSegment segment, String reason) {
        fencing.kill(segment, reason);
    }

    @Override
    public void expireVouchers() {
        vouchers.expire();
    }

    @Override
    public boolean mayResume(Frame frame) {
        return causality.mayResume(frame);
    }

    @Override
    public boolean allSaved(ThreadSegment segment) {
        return causality.allSaved(segment);
    }

    @Override
    public void stepped(ThreadSegment segment) {
        heartbeats.stepped(segment);
    }

    @Override
    public void waitsFor(ThreadSegment segment, int shard) {
        heartbeats.waitsFor(segment, shard);
    }

    @Override
    public void interruptHead(ThreadSegment segment) {
        var _ = interrupts.follow(segment); // nobody waits for it
    }

    @Override
    public Frame.Observer observer() {
        return watcher;
    }

    @Override
    public void updateBrokenOff(Frame frame, ContainerUpdate update) {
        updates.brokenOff(frame, update);
    }

    private void sweepSoon(int shard) {
        sweep.include(shard);
    }

    private void repair(ResidentObject resident) {
        repairs.repair(resident);
    }

    private void giveBack(ResidentObject resident) {
        loans.giveBack(resident);
    }

    TimerScheduler timers() {
        return wakeUps.scheduler;
    }

    private void wakeUpAdded(Ref key, int shard) {
        wakeUps.scheduler.add(shard, key);
    }

    private void reportToBarrier() {
        fencing.report();
    }

    private void signal(ResidentObject resident, boolean all) {
        monitors.signal(resident, all);
    }

    private boolean isStuckIn(Ref ref) {
        return fencing.isStuckIn(ref);
    }
}
