package dev.weft.check.judge;

import dev.weft.check.record.Fault;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which faults were at work when. A fault counts from its start until 5 s after its end, and on until the cluster is
 * ready, but for at most {@link #RECOVERY}. Harmless faults do not count, nor does a slow node.
 */
final class Timeline {
    static final long RECOVERY = 10_000_000;

    private final List<Span> spans;
    private final List<Fault> slowings;
    private final Set<String> clients;
    private final Watched watched;
    private final long clockError;
    private final Stayers stayers;

    /** From {@code wideFrom} on, two copies of a shard may be out, which then stops with all threads in it. */
    record Span(Fault fault, long over, List<String> nodes, long wideFrom) {}

    Timeline(List<Fault> faults, Set<String> clients, Watched watched, long clockError) {
        stayers = new Stayers(faults);
        this.clients = clients;
        this.watched = watched;
        this.clockError = clockError;
        List<Fault> harmful = faults.stream()
                .filter(fault -> fault.effect() != Fault.Effect.HARMLESS && fault.effect() != Fault.Effect.SLOWED)
                .toList();
        slowings = faults.stream()
                .filter(fault -> fault.effect() == Fault.Effect.SLOWED)
                .toList();
        spans = harmful.stream()
                .map(fault -> new Span(fault, over(fault), nodesOf(fault).toList(), wideFrom(fault, harmful)))
                .toList();
    }

    private long over(Fault fault) {
        return Math.min(watched.readyFrom(fault.end() + ThreadRules.FAILURE_LIMIT), fault.end() + RECOVERY);
    }

    private Stream<String> nodesOf(Fault fault) {
        return fault.targets().stream().filter(name -> !clients.contains(name) && !name.startsWith("controller"));
    }

    private long wideFrom(Fault fault, List<Fault> all) {
        return all.stream()
                .filter(other -> runsInto(fault, other) || runsInto(other, fault))
                .filter(other -> fault.hits(Fault.EVERYONE)
                        || Stream.of(fault, other)
                                        .flatMap(this::nodesOf)
                                        .distinct()
                                        .count()
                                > 1)
                .mapToLong(other -> Math.max(fault.start(), other.start()) - clockError)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Whether the later fault began before the cluster had recovered from the earlier. Each runs into itself. */
    private boolean runsInto(Fault earlier, Fault later) {
        return earlier.start() <= later.start()
                && later.start() <= over(earlier)
                && later.start() <= watched.readyFrom(Math.max(earlier.end(), later.start() - Watched.THREE_LOOKS));
    }

    Stayers stayers() {
        return stayers;
    }

    /** How far two processes' clocks may differ. */
    long clockError() {
        return clockError;
    }

    Stream<Fault> during(long from, long to) {
        return spans(from, to).map(Span::fault);
    }

    Stream<Span> spans(long from, long to) {
        return near(from, to, RECOVERY).filter(span -> from <= span.over);
    }

    boolean hit(Collection<String> processes, long from, long to) {
        return during(from, to).anyMatch(fault -> processes.stream().anyMatch(fault::hits));
    }

    /** The loss of a zone that lasted all that time, if the cluster was ready before it and no other fault has come since. */
    Optional<Fault> loneZoneLoss(long from, long to) {
        return during(from, to)
                .filter(fault -> fault.isOfAZone() && fault.start() <= from && to <= fault.end())
                .filter(fault -> during(fault.start(), to)
                        .allMatch(other ->
                                other.equals(fault) || (other.start() < fault.start() && !runsInto(other, fault))))
                .findAny();
    }

    /** Whether some node's time was being withheld. The limit of 200 ms assumes that none is. */
    boolean hasSlowNode(long from, long to) {
        return slowings.stream()
                .anyMatch(fault -> fault.start() - clockError <= to && from <= fault.end() + clockError);
    }

    /** Whether a fault that may have stopped whole shards was at work. */
    boolean wideFault(long from, long to) {
        return spans(from, to).anyMatch(span -> span.wideFrom <= to && !span.nodes.isEmpty());
    }

    /** Whether a fault of one of these processes had not yet been taken away. */
    boolean injected(Collection<String> processes, long from, long to) {
        return near(from, to, clockError).anyMatch(span -> processes.stream().anyMatch(span.fault::hits));
    }

    /** Whether one of these processes had a fault at most {@link #RECOVERY} before. */
    boolean recovering(Collection<String> processes, long from, long to) {
        return near(from, to, RECOVERY).anyMatch(span -> processes.stream().anyMatch(span.fault::hits));
    }

    /** Whether this client or any node had a fault at most {@link #RECOVERY} before. */
    boolean recovering(String client, long from, long to) {
        return near(from, to, RECOVERY).anyMatch(span -> span.fault.hits(client) || !span.nodes.isEmpty());
    }

    private Stream<Span> near(long from, long to, long after) {
        return spans.stream().filter(span -> span.fault.start() - clockError <= to && from <= span.fault.end() + after);
    }

    /** Whether the node was frozen, cut off or evicted, so that nobody could stop its threads. */
    boolean outOfReach(String node, long at) {
        return during(at, at).anyMatch(fault -> fault.hits(node) && fault.effect() != Fault.Effect.DISTURBED)
                || watched.evictions().stream()
                        .anyMatch(eviction -> eviction.node().equals(node) && Math.abs(eviction.at() - at) < RECOVERY);
    }

    /** The time from which a process was running until {@code to}: a frozen caller cannot be told anything. */
    long awakeSince(String process, long from, long to) {
        return during(from, to)
                .filter(fault -> fault.effect() == Fault.Effect.PAUSED && fault.hits(process))
                .mapToLong(Fault::end)
                .reduce(from, Math::max);
    }

    /** The promise that covers the loss of a write that was told of at this time: that of the next grave fault. */
    Rule coveringLossAfter(long toldAt) {
        return spans.stream()
                .map(Span::fault)
                .filter(fault -> fault.end() >= toldAt && fault.effect().kills())
                .findFirst()
                .map(fault -> switch (fault.effect()) {
                    case POWERED_OFF -> Rule.P9;
                    case DISK_CHANGED -> Rule.P10;
                    default -> Rule.P5;
                })
                .orElse(Rule.P5);
    }
}
