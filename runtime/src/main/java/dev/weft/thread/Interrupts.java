package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.link.Links;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Interrupt;
import dev.weft.thread.Message.Raised;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gets each interrupt to its thread's head, to be raised there once.
 *
 * <ul>
 *   <li>Only the member that has the head raises, and the head carries each sender's newest number raised. So any number
 *       of copies may be sent. One that is overtaken by a later interrupt of the same sender merges with it, which is
 *       right because neither call has returned.
 *   <li>The first copy goes to the origin and follows the outstanding calls. Each member on the way keeps it, and looks
 *       at it when the head comes back, before the next instruction.
 *   <li>In a small cluster every node gets a copy at once, which reaches a head that stays put in one hop.
 *   <li>The chain stalls behind a paused member, so an interrupt that is not acknowledged soon goes to every member.
 * </ul>
 */
final class Interrupts {
    /** Up to this many, a copy for each costs no more than following a long chain does. */
    private static final int FEW_MEMBERS = 16;

    private static final long BROADCAST_AFTER_NANOS = 40 * Limits.MILLI;
    private static final long BROADCAST_EVERY_NANOS = 10 * Limits.MILLI;

    /** A round costs a packet for each member, so in a large cluster more interrupts share each. */
    private static final long GAP_FOR_EACH_MEMBER_NANOS = Limits.MILLI / 10;

    /** TCP resends a lost last packet after 200 ms, but at once if a later one arrives. So a broadcast is repeated. */
    private static final int BROADCASTS = 3;

    /** Copies sent in one round for each 10 ms of its gap, to all members together: overload must not feed itself. */
    private static final int BROADCAST_COPIES = 8_192;

    private static final long BROADCAST_BACKLOG_BYTES = 256 * 1024;

    /** Longer than a call can be in flight. */
    private static final long STRAY_NANOS = 6_000 * Limits.MILLI;

    private record Sent(Interrupt interrupt, long atNanos, int broadcasts, CompletableFuture<Void> done) {}

    private record Strays(long atNanos, List<Interrupt> interrupts) {}

    private final Site site;
    private final Map<Long, Sent> unacknowledged = new LinkedHashMap<>();
    private final ArrayDeque<Sent> notBroadcast = new ArrayDeque<>();

    /** Broadcast copies for threads that are not here, but may be on their way. Oldest first. */
    private final LinkedHashMap<ThreadId, Strays> strays = new LinkedHashMap<>();

    private long lastNumber;

    Interrupts(Site site) {
        this.site = site;
    }

    /** The future completes once the interrupt is raised, or the thread has ended or failed. */
    CompletableFuture<Void> send(ThreadId thread) {
        Sent sent = new Sent(
                new Interrupt(thread, site.self, ++lastNumber), site.loop.nanoTime(), 0, new CompletableFuture<>());
        if (site.view().isFenced(thread.origin())) {
            sent.done.complete(null);
            return sent.done;
        }
        unacknowledged.put(lastNumber, sent);
        site.expect(thread.origin(), 1);
        if (notBroadcast.isEmpty()) {
            site.loop.schedule(BROADCAST_AFTER_NANOS, this::broadcast);
        }
        notBroadcast.add(sent);
        site.send(thread.origin(), sent.interrupt);
        if (site.view().members().size() <= FEW_MEMBERS) {
            for (View.Member member : site.view().members()) {
                if (member.isNode() && member.incarnation() != thread.origin()) {
                    site.send(member.incarnation(), sent.interrupt);
                }
            }
        }
        return sent.done;
    }

    /**
     * Sends an interrupt after the head, for a strand whose Java thread has got it. The strand has its copy at once:
     * {@code Thread.interrupt()} has returned, so the head must not come back and go on without it.
     */
    void follow(Strand strand) {
        var _ = send(strand.id); // nobody waits for it
        offer(strand, new Interrupt(strand.id, site.self, lastNumber));
    }

    void receive(Interrupt interrupt, boolean broadcast) {
        Strand strand = site.strands.get(interrupt.thread());
        if (strand != null) {
            offer(strand, interrupt);
        } else if (interrupt.thread().origin() == site.self) {
            acknowledge(interrupt);
        } else if (broadcast) {
            keepStray(interrupt);
        }
    }

    private void offer(Strand strand, Interrupt interrupt) {
        if (strand.death != null) {
            acknowledge(interrupt);
        } else if (strand.head) {
            raise(strand, interrupt);
        } else if (strand.pending == null || !strand.pending.contains(interrupt)) {
            if (strand.pending == null) {
                strand.pending = new ArrayList<>(1);
            }
            strand.pending.add(interrupt);
            if (strand.outcall != null) {
                site.send(strand.outcall.target, interrupt);
            }
        }
    }

    /** The head has come to this member, or the thread has died. */
    void arrived(Strand strand) {
        List<Interrupt> kept = strand.pending;
        if (kept != null) {
            strand.pending = null;
            kept.forEach(interrupt -> offer(strand, interrupt));
        }
        Strays waiting = strays.isEmpty() ? null : strays.remove(strand.id);
        if (waiting != null) {
            waiting.interrupts.forEach(interrupt -> offer(strand, interrupt));
        }
    }

    private void raise(Strand strand, Interrupt interrupt) {
        long[] raised = strand.raised;
        int at = 0;
        while (at < raised.length && raised[at] != interrupt.sender()) {
            at += 2;
        }
        if (at == raised.length || raised[at + 1] < interrupt.number()) {
            raised = Arrays.copyOf(raised, Math.max(raised.length, at + 2));
            raised[at] = interrupt.sender();
            raised[at + 1] = interrupt.number();
            strand.raised = raised;
            strand.raise();
            site.meters.interrupted();
        }
        acknowledge(interrupt);
    }

    private void acknowledge(Interrupt interrupt) {
        site.send(interrupt.sender(), Links.Lane.URGENT, new Raised(interrupt.number()));
    }

    void acknowledged(long number) {
        Sent sent = unacknowledged.remove(number);
        if (sent != null) {
            site.expect(sent.interrupt.thread().origin(), -1);
            sent.done.complete(null);
        }
    }

    private void broadcast() {
        long now = site.loop.nanoTime();
        long gap = Math.clamp(
                site.view().members().size() * GAP_FOR_EACH_MEMBER_NANOS, BROADCAST_EVERY_NANOS, BROADCAST_AFTER_NANOS);
        long mostCopies = BROADCAST_COPIES * gap / BROADCAST_EVERY_NANOS;
        int copies = 0;
        for (int left = notBroadcast.size(); left > 0 && copies < mostCopies; left--) {
            Sent oldest = notBroadcast.element();
            if (!oldest.done.isDone()) {
                // Where rounds are far apart, one that goes anyway takes the younger interrupts too.
                boolean rides = copies > 0 && site.view().isLarge();
                if (now - oldest.atNanos < BROADCAST_AFTER_NANOS && !rides) {
                    break;
                }
                for (View.Member member : site.view().members()) {
                    if (site.links.backlog(member.incarnation(), Links.Lane.URGENT) < BROADCAST_BACKLOG_BYTES) {
                        site.send(member.incarnation(), Links.Lane.URGENT, oldest.interrupt);
                    }
                    copies++;
                }
                if (oldest.broadcasts + 1 < BROADCASTS) {
                    notBroadcast.add(new Sent(oldest.interrupt, now, oldest.broadcasts + 1, oldest.done));
                }
            }
            notBroadcast.remove();
        }
        if (!notBroadcast.isEmpty()) {
            site.loop.schedule(copies == 0 ? BROADCAST_EVERY_NANOS : gap, this::broadcast);
        }
    }

    private void keepStray(Interrupt interrupt) {
        long now = site.loop.nanoTime();
        while (!strays.isEmpty() && now - strays.firstEntry().getValue().atNanos > STRAY_NANOS) {
            strays.pollFirstEntry();
        }
        Strays earlier = strays.remove(interrupt.thread());
        List<Interrupt> interrupts = earlier == null ? new ArrayList<>(1) : earlier.interrupts;
        interrupts.add(interrupt);
        strays.put(interrupt.thread(), new Strays(now, interrupts));
    }

    /** A thread does not outlive its origin, but it can still succeed there after the eviction, until that is fenced. */
    void viewChanged() {
        for (Sent sent : List.copyOf(unacknowledged.values())) {
            if (site.view().isFenced(sent.interrupt.thread().origin())) {
                acknowledged(sent.interrupt.number());
            }
        }
    }

    /** An interrupter that is cut off cannot know what became of its interrupt, and is told so. */
    void expelled(String reason) {
        for (Sent sent : unacknowledged.values()) {
            if (sent.interrupt.thread().origin() == site.self) {
                sent.done.complete(null);
            } else {
                sent.done.completeExceptionally(new ThreadFailedError(reason));
            }
        }
        unacknowledged.clear();
    }
}
