package dev.weft.controller;

import dev.weft.controller.lease.ControllerCore;
import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how busy a controller's two loops are and what it sends: every 5 s in a large cluster, and in any while a loop is busy or late. */
final class LoadLog {
    private static final Logger log = LoggerFactory.getLogger(LoadLog.class);

    private static final long PERIOD_NANOS = 5_000 * Timing.MILLI;
    private static final long LOOK_NANOS = 250 * Timing.MILLI;
    private static final int MANY_MEMBERS = 100;
    private static final int BUSY_PERCENT = 30;
    private static final long LATE_MILLIS = 250;

    private final Loop loop;
    private final ControllerCore core;
    private final Gauge main;
    private final Gauge leases;
    private long loggedAt;
    private long sentBytes;

    LoadLog(Loop loop, Loop leaseLoop, ControllerCore core) {
        this.loop = loop;
        this.core = core;
        main = new Gauge(loop);
        leases = new Gauge(leaseLoop);
    }

    /** The caller holds the main loop's lock. */
    void start() {
        loggedAt = loop.nanoTime();
        main.start();
        leases.start();
        loop.schedule(PERIOD_NANOS, this::write);
    }

    private void write() {
        long nanos = loop.nanoTime() - loggedAt;
        long sent = core.sentBytes() - sentBytes;
        loggedAt += nanos;
        sentBytes += sent;
        Reading ofMain = main.take(nanos);
        Reading ofLeases = leases.take(nanos);
        if (core.memberCount() >= MANY_MEMBERS || ofMain.isNotable() || ofLeases.isNotable()) {
            log.info(
                    "Load as {} of {} members: main loop {}; lease loop {}; sent {} KB/s",
                    core.leads() ? "leader" : "follower",
                    core.memberCount(),
                    ofMain,
                    ofLeases,
                    sent * 1_000_000 / nanos);
        }
        loop.schedule(PERIOD_NANOS, this::write);
    }

    private record Reading(long busyPercent, long lateMillis) {
        boolean isNotable() {
            return busyPercent >= BUSY_PERCENT || lateMillis >= LATE_MILLIS;
        }

        @Override
        public String toString() {
            return busyPercent + "% busy, up to " + lateMillis + " ms late";
        }
    }

    /** A controller runs no application threads, so each of its loops keeps one carrier, whose CPU time is the loop's. */
    private static final class Gauge {
        private final Loop loop;
        private long cpuNanos;
        private long takenCpuNanos;
        private long lateNanos;

        Gauge(Loop loop) {
            this.loop = loop;
        }

        void start() {
            loop.execute(() -> look(loop.nanoTime()));
        }

        private void look(long dueAt) {
            long now = loop.nanoTime();
            note(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), now - dueAt);
            loop.schedule(LOOK_NANOS, () -> look(now + LOOK_NANOS));
        }

        private synchronized void note(long cpu, long late) {
            cpuNanos = cpu;
            lateNanos = Math.max(lateNanos, late);
        }

        synchronized Reading take(long periodNanos) {
            Reading reading = new Reading((cpuNanos - takenCpuNanos) * 100 / periodNanos, lateNanos / Timing.MILLI);
            takenCpuNanos = cpuNanos;
            lateNanos = 0;
            return reading;
        }
    }
}
