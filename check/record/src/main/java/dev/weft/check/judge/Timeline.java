package dev.weft.check.judge;

import dev.weft.check.record.Fault;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which faults were at work when. A fault counts from its start until {@link #RECOVERY} after its end. Faults of
 * single controllers and harmless ones excuse nothing, and a client's excuse only that client's threads.
 */
final class Timeline {
    static final long RECOVERY = 10_000_000;

    private final List<Fault> faults;
    private final Set<String> clients;
    private final long clockError;

    Timeline(List<Fault> faults, Set<String> clients, long clockError) {
        this.faults = faults.stream()
                .filter(fault -> fault.effect() != Fault.Effect.HARMLESS)
                .toList();
        this.clients = clients;
        this.clockError = clockError;
    }

    /** How far two processes' clocks may differ. */
    long clockError() {
        return clockError;
    }

    Stream<Fault> during(long from, long to) {
        return faults.stream().filter(fault -> fault.start() - clockError <= to && from <= fault.end() + RECOVERY);
    }

    boolean hit(Collection<String> processes, long from, long to) {
        return during(from, to).anyMatch(fault -> processes.stream().anyMatch(fault::hits));
    }

    /** Whether a fault could have delayed or failed a thread of this client, whatever its route. */
    boolean troubled(String client, long from, long to) {
        return hit(List.of(client), from, to) || nodesHit(from, to) > 0;
    }

    long nodesHit(long from, long to) {
        return during(from, to)
                .flatMap(fault -> fault.targets().stream())
                .filter(name -> !clients.contains(name) && !name.startsWith("controller"))
                .distinct()
                .count();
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
        return faults.stream()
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
