package dev.weft.console;

import dev.weft.membership.Restoration;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the cluster serves. Anyone may ask, without a token, so the controllers are asked by one thread at a time
 * and at most once a second.
 */
final class Readiness {
    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
    private static final Duration KEPT_FOR = Duration.ofSeconds(1);

    private final Supplier<ClusterStatus> controllers;
    private boolean serving;
    private long staleAt = System.nanoTime();

    Readiness(Supplier<ClusterStatus> controllers) {
        this.controllers = controllers;
    }

    /** A cluster that lacks a third copy still serves, and a load balancer should not turn away from it. */
    synchronized boolean isServing() {
        if (System.nanoTime() - staleAt >= 0) {
            try {
                ClusterStatus status = controllers.get();
                serving = status.leader() >= 0
                        && status.shards() > 0
                        && status.shardsServed() == status.shards()
                        && !status.whyNotReady().contains(Restoration.UNDER_WAY);
            } catch (AdminException e) {
                LOG.debug("Not ready", e);
                serving = false;
            }
            staleAt = System.nanoTime() + KEPT_FOR.toNanos();
        }
        return serving;
    }
}
