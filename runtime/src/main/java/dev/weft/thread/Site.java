package dev.weft.thread;

import dev.weft.link.Links;
import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.replication.Shards;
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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's threads and objects, and the parts that act on them. An expelled member starts a new site; the old
 * one's threads unwind against the old one, which says nothing more to anyone.
 */
final class Site implements Messenger {
    final ThreadRuntime runtime;
    final Loop loop;
    final Links links;
    final Membership membership;
    final Application app;
    final long self;

    final Map<ThreadId, Strand> strands = new HashMap<>();

    final Calls calls = new Calls(this);
    final Operations operations = new Operations(this);
    final Monitors monitors = new Monitors(this);
    final Saves saves;
    final Interrupts interrupts;
    final Pieces pieces;
    final Fence fence = new Fence(this);
    final Rollbacks rollbacks = new Rollbacks(this);
    final Origin origin;
    final Joins joins = new Joins(this);
    final Causality causality = new Causality(this);
    final Meters meters;
    final ShardOperations shardOperations = new ShardOperations(this);
    final Exports exports = new Exports(this);
    final Cells cells;
    final Loans loans;
    final Ledger ledger;
    final SaveNotices notices;
    final QueueReports queueReports;
    final Heartbeats heartbeats;

    private final Pulse pulse;
    private final Deadlines deadlines;
    private final @Nullable Shards shards;
    private Set<Strand> stalled = new LinkedHashSet<>();
    private @Nullable String expelled;
    private boolean ticking;

    /** Whether this site has raised {@link Attention} for want of a lease. Polls read it without the lock. */
    volatile boolean lapsed;

    Site(ThreadRuntime runtime, Loop loop, Links links, Membership membership, @Nullable Shards shards) {
        this.runtime = runtime;
        this.loop = loop;
        this.links = links;
        this.membership = membership;
        this.shards = shards;
        this.app = runtime.application();
        this.self = membership.self();
        this.saves = new Saves(this, new Watches(loop, app));
        this.origin = new Origin(this);
        this.meters = new Meters(this);
        this.interrupts = new Interrupts(self, view(), loop, this, strands, meters::interrupted);
        this.pieces = new Pieces(loop, this, strands, member -> expelled != null || isGone(member));
        this.cells = new Cells(this);
        this.loans = new Loans(this);
        this.ledger = new Ledger(this);
        this.queueReports = new QueueReports(loop, (to, report) -> send(to, Links.Lane.URGENT, report));
        this.notices = new SaveNotices(loop, ledger);
        this.pulse = new Pulse(loop.nanoTime());
        this.deadlines = new Deadlines(this, pulse);
        this.heartbeats = new Heartbeats(this, pulse, deadlines);
        fence.viewChanged(view());
    }

    View view() {
        return membership.view();
    }

    boolean serves(int shard) {
        return shards != null && expelled == null && shards.serves(shard);
    }

    boolean hasShards() {
        return shards != null;
    }

    Shards shards() {
        return Objects.requireNonNull(shards);
    }

    /** Of a shard that is served here. */
    boolean takesWrites(int shard) {
        return !shards().congested(shard) && !exports.holdsWrites();
    }

    void willUse(Ref ref) {
        if (shards != null) {
            shards.expect(ref);
        }
    }

    long write(int shard, Ref ref, byte @Nullable [] value) {
        exports.beforeWrite(shard, ref);
        long stamp = shards().write(shard, ref, value);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }

    /** As {@link #write}, with a patch to the stored value. */
    long patch(int shard, Ref ref, byte[] patch) {
        exports.beforeWrite(shard, ref);
        long stamp = shards().patch(shard, ref, patch);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }

    /** Whether a thread would fail if this member left now. */
    boolean isBusy() {
        return loans.isBorrowing()
                || strands.values().stream()
                        .anyMatch(strand -> strand.life == null || !strand.life.ordinary || strand.isInside());
    }

    boolean isGone(long member) {
        return view().member(member) == null;
    }

    String nameOf(long member) {
        View.Member found = view().member(member);
        return found == null ? view().describeGone(member) : found.name();
    }

    @Nullable
    String expelled() {
        return expelled;
    }

    void send(long to, Message message) {
        send(to, Links.Lane.THREADS, message);
    }

    @Override
    public void send(long to, Links.Lane lane, Message message) {
        if (expelled == null) {
            links.send(to, lane, message);
        }
    }

    @Override
    public void expect(long peer, int change) {
        if (expelled == null) {
            links.expect(peer, change);
        }
    }

    void receive(long from, Message message) {
        keepTicking();
        switch (message) {
            case Call call -> calls.called(from, call);
            case Return returned -> calls.returned(from, returned);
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
            case AskBusy ask -> send(from, new Joined(ask.query(), Reply.of(isBusy())));
            case LoanWrite write -> loans.written(from, write);
            case LoanWritten written -> loans.answered(written);
            case LoanClaim claim -> loans.claimed(from, claim);
            case LoanClaimed claimed -> loans.answered(claimed);
        }
    }

    /** A Java thread for the strand, not yet started. */
    Thread newThread(Strand strand, Runnable body) {
        Thread thread = runtime.newThread(strand, body);
        strand.thread = thread;
        return thread;
    }

    /** Has the strand woken at the next change of view, service or lease, and at the next tick. */
    void retryLater(Strand strand) {
        stalled.add(strand);
    }

    /** As {@link #retryLater}, for a wait that counts towards the call's {@linkplain Deadlines deadline}. */
    void stall(Strand strand) {
        retryLater(strand);
        strand.progress.stall(loop.nanoTime());
    }

    void wakeStalled() {
        if (!stalled.isEmpty()) {
            Set<Strand> woken = stalled;
            stalled = new LinkedHashSet<>();
            woken.forEach(Strand::wake);
        }
    }

    void viewChanged(View before, View now) {
        keepTicking();
        interrupts.viewChanged(now);
        heartbeats.viewChanged();
        ledger.viewChanged();
        cells.viewChanged(before.shards(), now.shards());
        fence.viewChanged(now);
        loans.viewChanged();
        exports.viewChanged();
        joins.viewChanged();
        wakeStalled();
    }

    void expel(String reason) {
        expelled = reason;
        setLapsed(false);
        fence.expelled(reason);
        interrupts.expelled(reason);
        joins.expelled(reason);
        wakeStalled();
    }

    /** Each tick is a wake-up, so an idle member has none. Work begins with a message, a view or a new thread. */
    void keepTicking() {
        if (!ticking) {
            ticking = true;
            pulse.resume(loop.nanoTime());
            loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        if (expelled != null) {
            return;
        }
        setLapsed(!membership.leased());
        notices.tick();
        ledger.tick();
        deadlines.tick(pulse.tick(loop.nanoTime(), loop.isOverloaded()));
        heartbeats.tick();
        loans.retry();
        origin.tick();
        wakeStalled();
        ticking = lapsed || !isIdle();
        if (ticking) {
            loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private boolean isIdle() {
        return strands.isEmpty() && ledger.isIdle() && notices.isIdle() && heartbeats.isIdle() && deadlines.isIdle();
    }

    private void setLapsed(boolean now) {
        if (now && !lapsed) {
            Attention.raise();
        } else if (lapsed && !now) {
            Attention.lower();
        }
        lapsed = now;
    }
}
