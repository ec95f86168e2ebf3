package dev.weft.local;

import dev.weft.config.ClusterConfig;
import dev.weft.membership.Restoration;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the controllers whether the cluster is ready, and checks that they speak of the processes that run now. */
final class Readiness implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofSeconds(3);

    private final Supplier<ClusterConfig> config;
    private @Nullable Admin admin;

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
        if (admin == null) {
            admin = Admin.connect(config.get());
        }
        try {
            ClusterStatus status = admin.status(LIMIT);
            return status.whyNotReady().stream()
                    .filter(why -> !why.equals(Restoration.UNDER_WAY))
                    .findFirst()
                    .or(() -> disagreement(status, processes))
                    .or(() -> status.whyNotReady().stream().findFirst());
        } catch (AdminException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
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
