package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Dead;
import dev.weft.thread.Message.Stopped;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares threads dead, so that they are stopped and their monitors are freed once no part of them can run (P6, P7).
 *
 * <p>A thread dies on this member when a member of its footprint or a callee is evicted, an operator condemns it, another
 * member says {@link Dead}, or this member gives up on it. The origin is told, and so are the later members of its chain.
 * From then on it is a {@link DeadThread}, which {@link DeadWatch} follows up.
 */
final class Fence implements Echo.Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

    private final Site site;
    private final Strands strands;
    private final Interrupts interrupts;
    private final BarrierReport report;
    private final DeadWatch dead;
    private final Casualties casualties;

    /** An eviction can bring tens of thousands of notices at once. */
    private final Slices<Runnable> notices;

    /** What all members have reported, as of the last view. */
    private List<View.Stuck> stuck = List.of();

    private final LongOpenHashSet stuckMonitors = new LongOpenHashSet();
    private final Set<ThreadId> stuckThreads = new HashSet<>();
    private long stableEpoch;

    Fence(Site site, Strands strands, Interrupts interrupts, Rollbacks rollbacks, Origin origin, Loans loans) {
        this.site = site;
        this.strands = strands;
        this.interrupts = interrupts;
        casualties = new Casualties(site, strands, this);
        report = new BarrierReport(site, loans::unclaimed);
        dead = new DeadWatch(site, strands, rollbacks, origin, report, casualties::searchedEpoch);
        notices = new Slices<>(site.loop, Runnable::run, () -> {});
    }

    /** Gives up on the thread. */
    void kill(Strand strand, String reason) {
        if (strand.death == null) {
            DeadThread thread = declareDead(strand, reason);
            if (!thread.lostMonitors.hasToldOrigin()) {
                thread.echo.tellOrigin();
            }
        }
    }

    /** As {@link #kill}, for a thread in an object that the shard's next primary must not open until the thread is fenced. */
    void killBeforeFailover(Strand strand, int shard, String reason) {
        kill(strand, reason);
        DeadThread thread = dead.get(strand);
        if (thread != null) {
            report.keepClosed(thread, shard);
        }
    }

    /** The view shows that a member which the living thread needs is gone. */
    void lost(Strand strand, long member, String reason) {
        // The member that called the lost one tells the origin. Of those behind it, only the head does, to be sure.
        Footprint footprint = strand.footprint;
        if (strand.hasHead() || Echo.indexOf(footprint, member) > Echo.indexOf(footprint, site.self)) {
            kill(strand, reason);
        } else {
            declareDead(strand, reason);
        }
    }

    /** The view shows that some member is gone, and the thread was dead before. */
    void lostAfterDeath(Strand strand) {
        DeadThread thread = dead.get(strand);
        if (thread != null) {
            dead.memberLost(thread);
        }
    }

    private DeadThread declareDead(Strand strand, String reason) {
        LOG.debug("thread {} failed: {}", strand.id, reason);
        Death death = strand.markDead(reason);
        DeadThread thread = new DeadThread(strand, death, this);
        interrupts.arrived(strand);
        strand.wake();
        dead.add(thread);
        return thread;
    }

    /** Null if the thread is fenced here, or has no part here. */
    private @Nullable DeadThread ensureDead(@Nullable Strand strand, String reason) {
        return strand != null && strand.death == null ? declareDead(strand, reason) : dead.get(strand);
    }

    void told(long from, Dead notice) {
        notices.add(() -> {
            DeadThread thread = ensureDead(strands.get(notice.thread()), notice.reason());
            if (thread == null) {
                Echo.answerAtOnce(this, from, notice.thread(), notice.answer());
            } else if (notice.answer() == Dead.Answer.WHEN_STOPPED_THERE) {
                thread.lostMonitors.asked(from, notice);
                dead.reviewSoon(thread);
            } else {
                thread.echo.asked(from, notice.answer());
            }
        });
    }

    void confirmed(long from, Stopped answer) {
        DeadThread thread = dead.get(strands.get(answer.thread()));
        if (thread != null && (answer.local() ? thread.lostMonitors.answered(from) : thread.echo.answered(from))) {
            dead.reviewSoon(thread);
        }
    }

    void viewChanged(View view) {
        view.condemned().forEach((thread, reason) -> {
            Strand strand = strands.get(thread);
            if (strand != null) {
                kill(strand, reason);
            }
        });
        boolean anyGone = casualties.viewChanged(view);
        if (readStuck(view) || anyGone || view.stableEpoch() != stableEpoch) {
            dead.reviewAllSoon();
        }
        stableEpoch = view.stableEpoch();
    }

    /** Returns whether the list has changed. */
    private boolean readStuck(View view) {
        if (view.stuck().equals(stuck)) {
            return false;
        }
        stuck = view.stuck();
        stuckMonitors.clear();
        stuckThreads.clear();
        for (View.Stuck listed : stuck) {
            stuckMonitors.addAll(listed.monitors());
            stuckThreads.add(listed.thread());
        }
        return true;
    }

    /** An evicted member that the footprint names, or 0. */
    long goneFrom(Footprint footprint) {
        for (int i = 0; i < footprint.size(); i++) {
            if (site.isGone(footprint.member(i))) {
                return footprint.member(i);
            }
        }
        return 0;
    }

    /** Only the head knows which anchors are current. */
    void checkAnchors(Strand strand) {
        if (strand.locks.anchors().length == 0) {
            return;
        }
        for (long anchor : strand.locks.anchorMembers()) {
            if (site.isGone(anchor)) {
                kill(strand, site.view().describeGone(anchor));
            }
        }
    }

    /** Whether some member lists a stuck thread that holds the object's monitor. */
    boolean isStuckIn(Ref ref) {
        return !stuckMonitors.isEmpty() && stuckMonitors.contains(site.monitorNames.of(ref));
    }

    /** Whether some member lists a stuck thread that holds a private lock in the object. A new copy would have it free. */
    boolean isLockedByStuck(Ref ref) {
        return !stuckMonitors.isEmpty() && stuckMonitors.contains(site.monitorNames.ofPrivateLocks(ref));
    }

    /** The member's locks may have moved already, so its threads get no grace inside them. */
    void expelled(String reason) {
        for (Strand strand : List.copyOf(strands.values())) {
            DeadThread thread = ensureDead(strand, reason);
            if (thread != null) {
                thread.death.skipHandlers();
                dead.reviewSoon(thread);
            }
        }
    }

    /** Brings the report to the barrier up to date. */
    void report() {
        report.send(casualties.searchedEpoch());
    }

    @Override
    public long self() {
        return site.self;
    }

    @Override
    public void send(long to, Message message) {
        site.send(to, message);
    }

    @Override
    public boolean isGone(long member) {
        return site.isGone(member);
    }

    @Override
    public long fenceEpoch() {
        return site.view().fenceEpoch();
    }

    @Override
    public boolean hasBarrierStopped(ThreadId thread, long epoch) {
        return site.view().stableEpoch() >= epoch && !stuckThreads.contains(thread);
    }
}
