package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Dead;
import dev.weft.thread.Message.Stopped;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares threads dead, stops them, and frees their monitors once no part of them can run (P6, P7).
 *
 * <pre>
 * alive   -> dead      its footprint or a callee is evicted; an operator condemns it; another member says Dead; or this
 *                      member gives up on it. The origin is told, and so are the later members of its chain
 * dead    -> stopped   its Java thread has left all shared calls and monitors here
 * stopped -> fenced    its {@link Echo} says that it has stopped everywhere. {@link Rollbacks} clears up after it
 * </pre>
 *
 * <p>This class makes the first change, and {@link DeadWatch} the others.
 */
final class Fence implements Echo.Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

    private final Site site;
    private final Strands strands;
    private final Interrupts interrupts;
    private final DeadWatch dead;
    private final Casualties casualties;

    /** An eviction can bring tens of thousands of notices at once. */
    private final Slices<Runnable> notices;

    Fence(Site site, Strands strands, Interrupts interrupts, Rollbacks rollbacks, Origin origin, Loans loans) {
        this.site = site;
        this.strands = strands;
        this.interrupts = interrupts;
        casualties = new Casualties(site, strands, this);
        dead = new DeadWatch(site, strands, rollbacks, origin, loans, casualties);
        notices = new Slices<>(site.loop, Runnable::run, () -> {});
    }

    /** Gives up on the thread. */
    void kill(Strand strand, String reason) {
        if (strand.death == null) {
            die(strand, reason).echo.tellOrigin();
        }
    }

    /** As {@link #kill}, for a thread in an object that the shard's next primary must not open until the thread is fenced. */
    void killBeforeFailover(Strand strand, int shard, String reason) {
        kill(strand, reason);
        dead.keepClosed(strand, shard);
    }

    /** The view shows that a member which the thread needs is gone. */
    void lost(Strand strand, long member, String reason) {
        // The member that called the lost one tells the origin. Of those behind it, only the head does, to be sure.
        Footprint footprint = strand.footprint;
        if (strand.head || Echo.indexOf(footprint, member) > Echo.indexOf(footprint, site.self)) {
            kill(strand, reason);
        } else {
            die(strand, reason);
        }
    }

    private Death die(Strand strand, String reason) {
        Death death = strand.death;
        if (death == null) {
            Echo echo = new Echo(this, strand.id, reason);
            death = new Death(
                    reason, site.loop.nanoTime(), strand.footprint.monitors(), casualties.searchedEpoch(), echo);
            strand.death = death;
            LOG.debug("thread {} failed: {}", strand.id, reason);
            echo.begin(strand.footprint, callees(strand));
            interrupts.arrived(strand);
            strand.wake();
            dead.add(strand, death);
        }
        return death;
    }

    /** A callee that has replied has no part of the thread left, unless it was asked for a monitor. */
    static List<Echo.Callee> callees(Strand strand) {
        List<Echo.Callee> callees = new ArrayList<>(1);
        for (Strand.Outcall call = strand.outcall; call != null; call = call.outer) {
            if (call.reply == null || call.enters) {
                callees.add(new Echo.Callee(call.target, call.footprint));
            }
        }
        return callees;
    }

    void told(long from, Dead notice) {
        notices.add(() -> {
            Strand strand = strands.get(notice.thread());
            if (strand == null) {
                Echo.answerAtOnce(this, from, notice.thread(), notice.answer());
            } else {
                die(strand, notice.reason()).echo.asked(from, notice.answer());
                if (notice.answer() == Dead.Answer.WHEN_STOPPED_THERE) {
                    dead.reviewSoon(strand);
                }
            }
        });
    }

    void confirmed(long from, Stopped answer) {
        Strand strand = strands.get(answer.thread());
        if (strand != null && strand.death != null && strand.death.echo.answered(from, answer)) {
            dead.reviewSoon(strand);
        }
    }

    void viewChanged(View view) {
        view.condemned().forEach((thread, reason) -> {
            Strand strand = strands.get(thread);
            if (strand != null) {
                kill(strand, reason);
            }
        });
        dead.viewChanged(view, casualties.viewChanged(view));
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
        for (long anchor : strand.anchors) {
            if (site.isGone(anchor)) {
                kill(strand, site.view().describeGone(anchor));
            }
        }
    }

    boolean isStuckIn(Ref ref) {
        return dead.isStuckIn(ref);
    }

    /** The member's locks may have moved already, so its threads get no grace inside them. */
    void expelled(String reason) {
        for (Strand strand : List.copyOf(strands.values())) {
            die(strand, reason).skipHandlers = true;
            dead.reviewSoon(strand);
        }
    }

    /** Brings the report to the barrier up to date. */
    void report() {
        dead.report();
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
        return site.view().stableEpoch() >= epoch && !dead.isListedAsStuck(thread);
    }
}
