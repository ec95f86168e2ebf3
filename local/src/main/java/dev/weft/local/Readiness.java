package dev.weft.local;

import dev.weft.config.ClusterConfig;
import dev.weft.membership.Restoration;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.placement.Speed;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the controllers whether the cluster is ready, and checks that they speak of the processes that run now. */
final class Readiness implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofSeconds(3);

    private final Supplier<ClusterConfig> config;
    private @Nullable Admin admin;
    private @Nullable ClusterStatus last;

    /** A stopped cluster is not asked, so its folder may be a copy. */
    Readiness(Supplier<ClusterConfig> config) {
        this.config = config;
    }

    /** Names a restore only if nothing else is missing. */
    Optional<String> whyNot(List<LocalProcess> processes) {
        for (LocalProcess process : processes) {
            if (process.role() == Role.CONTROLLER && !process.alive()) {
                return Optional.of(process.name() + " is not running");
            }
        }
        try {
            ClusterStatus status = ask();
            return status.whyNotReady().stream()
                    .filter(why -> !why.equals(Restoration.UNDER_WAY))
                    .findFirst()
                    .or(() -> disagreement(status, processes))
                    .or(() -> status.whyNotReady().stream().findFirst());
        } catch (AdminException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** By name. It follows {@link #whyNot}, and goes by the same answer if that has asked. */
    Map<String, Speed> nodeSpeeds(List<LocalProcess> processes) {
        if (admin == null
                && processes.stream().anyMatch(process -> process.role() == Role.CONTROLLER && process.alive())) {
            try {
                var _ = ask();
            } catch (AdminException _) {
                return Map.of(); // the cluster is not ready, which says more
            }
        }
        return last == null
                ? Map.of()
                : last.members().stream()
                        .filter(member -> member.profile().isNode())
                        .collect(Collectors.toMap(member -> member.profile().name(), ClusterStatus.MemberInfo::speed));
    }

    private ClusterStatus ask() {
        if (admin == null) {
            admin = Admin.connect(config.get());
        }
        last = admin.status(LIMIT);
        return last;
    }

    /** The controllers take a moment to learn of a death or a start. */
    private static Optional<String> disagreement(ClusterStatus status, List<LocalProcess> processes) {
        Map<String, Long> memberPids = new HashMap<>();
        for (ClusterStatus.MemberInfo member : status.members()) {
            if (member.profile().isNode()) {
                memberPids.put(
                        member.profile().name(), member.profile().process().pid());
            }
        }
        return processes.stream()
                .filter(process -> process.role() == Role.NODE)
                .filter(node -> memberPids.getOrDefault(node.name(), 0L) != (node.alive() ? node.pid() : 0))
                .map(node -> node.name() + (node.alive() ? " has not joined" : " is dead, but still a member"))
                .findFirst();
    }

    @Override
    public void close() {
        if (admin != null) {
            admin.close();
        }
    }
}
