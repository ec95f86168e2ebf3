package dev.weft.thread;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.spi.TimerClock;
import dev.weft.thread.Message.AskBusy;
import dev.weft.thread.Message.AskSaved;
import dev.weft.thread.Message.Call;
import dev.weft.thread.Message.Dead;
import dev.weft.thread.Message.Interrupt;
import dev.weft.thread.Message.Join;
import dev.weft.thread.Message.Joined;
import dev.weft.thread.Message.LoanClaim;
import dev.weft.thread.Message.LoanClaimed;
import dev.weft.thread.Message.LoanWrite;
import dev.weft.thread.Message.LoanWritten;
import dev.weft.thread.Message.Raised;
import dev.weft.thread.Message.Return;
import dev.weft.thread.Message.Stopped;
import dev.weft.thread.Message.TellSaved;
import dev.weft.thread.Message.Unjoin;
import dev.weft.timers.TimerScheduler;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the parts of one incarnation's thread runtime, lowest first, and passes each message, view and tick to the
 * parts that it concerns. It has no logic of its own, and no part knows it. Where a part must call one that is built
 * later, it does so through a function or through {@link Upcalls}, and all those calls are at the end of this class.
 */
final class Wiring implements Upcalls {
    final Site site;
    final Strands strands;
    final Ledger ledger;
    final Causality causality;
    final Cells cells;
    final Loans loans;
    final UnlockedWrites unlocked;
    final Origin origin;
    final Joins joins;
    final Interrupts interrupts;
    final TaskCalls taskCalls;
    final TaskFrames taskFrames;
    final Census census;
    final Calls calls;
    final Holds holds;
    final WakeUps wakeUps;

    private final SaveNotices notices;
    private final Exports exports;
    private final Watches watches;
    private final Updates updates;
    private final Saves saves;
    private final Pulse pulse;
    private final Deadlines deadlines;
    private final Heartbeats heartbeats;
    private final Fence fence;
    private final Repairs repairs;
    private final Failovers failovers;
    private final Pieces pieces;
    private final Arrivals arrivals;
    private boolean ticking;

    Wiring(Site site, Application app, TimerClock clock, BiFunction<Strand, Runnable, Thread> javaThreads) {
        Loop loop = site.loop;
        this.site = site;
        strands = new Strands(site, this, javaThreads);

        ledger = new Ledger(site);
        notices = new SaveNotices(loop, ledger);
        causality = new Causality(site, ledger, notices, this::repair);

        exports = new Exports(site);
        ShardWriter writer = new ShardWriter(site, exports, causality);
        cells = new Cells(site, app, ledger, causality, this::giveBack);
        loans = new Loans(site, cells, causality, writer, this::reportToBarrier);

        QueueReports queueReports = new QueueReports(loop, (to, report) -> site.send(to, Links.Lane.URGENT, report));
        Meters meters = new Meters(site, strands, cells, queueReports, this::timers);

        watches = new Watches(loop, app);
        updates = new Updates(site, app, cells);
        Undoing undoing = new Undoing(site, app, cells);
        saves = new Saves(site, app, causality, writer, loans, undoing);
        unlocked = new UnlockedWrites(site, app, saves, undoing, meters);
        Monitors monitors = new Monitors(site, cells, causality, saves, unlocked, meters, this::isStuckIn);

        origin = new Origin(site, strands, cells, meters);
        joins = new Joins(site, strands);

        pulse = new Pulse(loop.nanoTime());
        deadlines = new Deadlines(site, strands, pulse);
        heartbeats = new Heartbeats(site, strands, cells, pulse, deadlines);
        interrupts = new Interrupts(site, strands, deadlines, meters::interrupted);

        Rollbacks rollbacks = new Rollbacks(site, cells, monitors, undoing, origin);
        fence = new Fence(site, strands, interrupts, rollbacks, origin, loans);
        repairs = new Repairs(ledger, causality, cells, rollbacks);
        failovers = new Failovers(site, cells, loans, fence);

        pieces = new Pieces(loop, site, strands, member -> site.expelled() != null || site.isGone(member));
        ShardOperations shardOperations =
                new ShardOperations(site, app, cells, loans, exports, writer, this::wakeUpAdded);
        Frames frames = new Frames(app, cells, loans, unlocked, rollbacks, meters);
        Entries entries = new Entries(causality, monitors, unlocked, new BodyMaker(site, app, saves, frames));
        Invocations invocations = new Invocations(app, entries, frames, monitors, saves, strands, undoing);
        Operations operations =
                new Operations(invocations, new Deletions(monitors, saves), entries, frames, monitors, shardOperations);
        Heads heads = new Heads(site, ledger, causality, notices, heartbeats, interrupts, fence);
        Owners owners = new Owners(site, cells, loans, fence::isLockedByStuck);
        IncomingCalls incoming =
                new IncomingCalls(app, strands, owners, heads, pieces, operations, joins, queueReports);
        arrivals = new Arrivals(site, strands, heads, pieces, incoming);
        calls = new Calls(site, app, owners, heads, pieces, frames, operations, incoming);
        taskCalls = new TaskCalls(calls);
        taskFrames = new TaskFrames(cells, loans, unlocked, entries, frames);
        census = new Census(loop, strands, meters, interrupts);
        holds = new Holds(loop, calls, monitors, unlocked);

        wakeUps = new WakeUps(site, app, origin, joins, calls, clock);
        fence.viewChanged(site.view());
    }

    /** The wiring of the strand's own incarnation, which may be over. */
    static Wiring of(Strand strand) {
        return (Wiring) strand.upcalls;
    }

    // Events

    /** This node has begun to serve the shard. */
    void serving(int shard, byte @Nullable [] note) {
        causality.serving(shard);
        loans.serving(shard, note);
        ledger.advanced(shard);
        wakeUps.serving(shard);
        site.wakeStalled();
    }

    /** More of a shard that this node serves is saved. */
    void saved(int shard) {
        ledger.advanced(shard);
        saves.wakeCongested();
    }

    void receive(long from, Message message) {
        keepTicking();
        switch (message) {
            case Call call -> arrivals.called(from, call);
            case Return returned -> arrivals.returned(from, returned);
            case Message.Piece piece -> pieces.receive(from, piece);
            case Message.PieceTaken _ -> pieces.taken(from);
            case Message.Heartbeat heartbeat -> deadlines.heard(from, heartbeat);
            case Message.Ping _ -> heartbeats.asked(from);
            case Message.Unserved unserved -> deadlines.told(unserved);
            case Message.Queued queued -> origin.queued(queued.millis());
            case AskSaved ask -> ledger.asked(from, ask);
            case TellSaved tell -> ledger.told(tell);
            case Interrupt interrupt -> interrupts.receive(interrupt);
            case Message.Report report -> interrupts.reported(from, report);
            case Message.ToHead request -> interrupts.requests.receive(request);
            case Message.HeadStatus status -> interrupts.requests.answered(status);
            case Message.Retract retract -> interrupts.retracted(retract);
            case Message.Redirect redirect -> interrupts.redirected(redirect);
            case Raised raised -> interrupts.acknowledged(raised.number());
            case Dead dead -> fence.told(from, dead);
            case Stopped stopped -> fence.confirmed(from, stopped);
            case Join join -> origin.join(from, join);
            case Unjoin unjoin -> origin.unjoin(from, unjoin);
            case Joined joined -> joins.answered(joined);
            case AskBusy ask -> site.send(from, new Joined(ask.query(), Reply.of(isBusy())));
            case LoanWrite write -> loans.written(from, write);
            case LoanWritten written -> loans.answered(written);
            case LoanClaim claim -> loans.claimed(from, claim);
            case LoanClaimed claimed -> loans.answered(claimed);
        }
    }

    /** Whether a thread would fail if this member left now. */
    private boolean isBusy() {
        return loans.isBorrowing()
                || strands.values().stream()
                        .anyMatch(strand -> strand.life == null || !strand.life.ordinary || strand.isInside());
    }

    void viewChanged(View before, View now) {
        keepTicking();
        interrupts.viewChanged(now);
        heartbeats.viewChanged();
        ledger.viewChanged();
        failovers.viewChanged(before.shards(), now.shards());
        fence.viewChanged(now);
        loans.viewChanged();
        exports.viewChanged();
        joins.viewChanged();
        site.wakeStalled();
    }

    void expel(String reason) {
        site.expel(reason);
        fence.expelled(reason);
        interrupts.expelled(reason);
        joins.expelled(reason);
        site.wakeStalled();
    }

    /** Each tick is a wake-up, so an idle member has none. Work begins with a message, a view or a new thread. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            pulse.resume(site.loop.nanoTime());
            site.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        if (site.expelled() != null) {
            return;
        }
        site.setLapsed(!site.membership.leased());
        notices.tick();
        ledger.tick();
        deadlines.tick(pulse.tick(site.loop.nanoTime(), site.loop.isOverloaded()));
        heartbeats.tick();
        loans.retry();
        origin.tick();
        site.wakeStalled();
        ticking = site.lapsed || !isIdle();
        if (ticking) {
            site.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private boolean isIdle() {
        return strands.isEmpty() && ledger.isIdle() && notices.isIdle() && heartbeats.isIdle() && deadlines.isIdle();
    }

    // Calls from lower parts to higher ones

    @Override
    public void created(Strand strand) {
        keepTicking();
    }

    @Override
    public void kill(Strand strand, String reason) {
        fence.kill(strand, reason);
    }

    @Override
    public boolean mayResume(Frame frame) {
        return causality.mayResume(frame);
    }

    @Override
    public boolean settle(Strand strand) {
        return causality.settle(strand);
    }

    @Override
    public void stepped(Strand strand) {
        heartbeats.stepped(strand);
    }

    @Override
    public void waitsFor(Strand strand, int shard) {
        heartbeats.waitsFor(strand, shard);
    }

    @Override
    public void interruptHead(Strand strand) {
        var _ = interrupts.follow(strand); // nobody waits for it
    }

    @Override
    public Frame.Observer observer() {
        return watches;
    }

    @Override
    public void updateBrokenOff(Frame frame, Update update) {
        updates.brokenOff(frame, update);
    }

    private void repair(Cell cell) {
        repairs.repair(cell);
    }

    private void giveBack(Cell cell) {
        loans.giveBack(cell);
    }

    private TimerScheduler timers() {
        return wakeUps.scheduler;
    }

    private void wakeUpAdded(Ref key, int shard) {
        wakeUps.scheduler.add(shard, key);
    }

    private void reportToBarrier() {
        fence.report();
    }

    private boolean isStuckIn(Ref ref) {
        return fence.isStuckIn(ref);
    }
}
