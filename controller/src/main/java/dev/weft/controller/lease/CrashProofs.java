package dev.weft.controller.lease;

import dev.weft.controller.quorum.InstanceLifecycle;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.process.Processes;
import dev.weft.membership.protocol.FromController;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Evicts a member without a lease wait once its host shows that its process is gone. This controller looks if it shares
 * the host, and otherwise asks a member or joiner that does. A broken or refused connection is only a reason to look.
 */
final class CrashProofs {
    /** A killed process closes its sockets a moment before the process table shows it. */
    private static final List<Long> LOOK_AFTER_MILLIS = List.of(0L, 2L, 10L, 30L, 80L, 160L);

    private static final int OVERDUE_TICKS = Ticks.ofMillis(650);
    private static final int LOOK_AGAIN_TICKS = Ticks.ofMillis(200);
    private static final int WITNESSES_ASKED = 2;

    /** Thousands are overdue when this controller is behind, and questions about them all would put it further behind. */
    private static final int MOST_LOOKS = 32;

    private final Loop loop;
    private final ProcessId self;
    private final Processes processes;
    private final InstanceLifecycle lifecycle;
    private final Watch watch;
    private final Consumer<Command> submit;

    private final Map<String, ArrayDeque<Session>> witnesses = new HashMap<>();
    private final Map<Session, String> hosts = new HashMap<>();
    private final Set<Long> suspects = new HashSet<>();

    /** Members that may be evicted already, and whose leases a proof would end. */
    private final List<Registration> unproven = new ArrayList<>();

    CrashProofs(
            Loop loop,
            ProcessId self,
            Processes processes,
            InstanceLifecycle lifecycle,
            Watch watch,
            Consumer<Command> submit) {
        this.loop = loop;
        this.self = self;
        this.processes = processes;
        this.lifecycle = lifecycle;
        this.watch = watch;
        this.submit = submit;
    }

    void addWitness(Session session, ProcessId process) {
        if (!process.host().isEmpty() && hosts.putIfAbsent(session, process.host()) == null) {
            witnesses.computeIfAbsent(process.host(), _ -> new ArrayDeque<>()).addFirst(session);
            unproven.stream()
                    .map(member -> member.profile().process())
                    .filter(process::sees)
                    .forEach(lost -> session.send(new FromController.Probe(lost)));
        }
    }

    void removeWitness(Session session) {
        String host = hosts.remove(session);
        if (host != null) {
            witnesses.computeIfPresent(
                    host, (_, sessions) -> sessions.remove(session) && sessions.isEmpty() ? null : sessions);
        }
    }

    /** Its next process will be a witness, if that starts soon. */
    void awaitWitness(Registration member) {
        unproven.add(member);
        loop.schedule(Timing.LEASE_WAIT, () -> unproven.remove(member));
    }

    void suspect(Registration member) {
        if (suspects.add(member.incarnation())) {
            LOOK_AFTER_MILLIS.forEach(millis -> loop.schedule(millis * Timing.MILLI, () -> look(member)));
            loop.schedule(Timing.RETRY, () -> suspects.remove(member.incarnation()));
        }
    }

    /** Looks for members that have missed a renewal, whose connections may not have been seen to break. */
    void tick(ClusterState state, long tick) {
        if (tick % LOOK_AGAIN_TICKS != 0) {
            return;
        }
        List<Registration> overdue = state.members().stream()
                .filter(member -> watch.silenceTicks(member.incarnation()) >= OVERDUE_TICKS)
                .toList();
        long first = overdue.size() <= MOST_LOOKS ? 0 : tick / LOOK_AGAIN_TICKS * MOST_LOOKS;
        for (int i = 0; i < Math.min(MOST_LOOKS, overdue.size()); i++) {
            look(overdue.get(Math.floorMod(first + i, overdue.size())));
        }
    }

    void gone(ClusterState state, ProcessId process) {
        state.members().stream()
                .filter(member -> member.profile().process().equals(process))
                .forEach(this::evict);
        unproven.stream()
                .filter(member -> member.profile().process().equals(process))
                .forEach(member -> watch.endLease(member.ticket()));
    }

    /** Whether this controller can see for itself that the process is gone. */
    boolean seesGone(ProcessId process) {
        return self.sees(process) && processes.isGone(process);
    }

    /** Whether this controller, or a process that it can ask, shares the member's host. */
    boolean hasWitness(Registration member) {
        ProcessId process = member.profile().process();
        return self.sees(process) || witnesses.containsKey(process.host());
    }

    private void look(Registration member) {
        ClusterState state = lifecycle.state();
        ProcessId process = member.profile().process();
        if (state == null || state.member(member.incarnation()) != member) {
            return;
        }
        ArrayDeque<Session> neighbours = witnesses.get(process.host());
        if (seesGone(process)) {
            evict(member);
        } else if (!self.sees(process) && neighbours != null) {
            // In turn, because any of them may have died with it.
            for (int left = Math.min(WITNESSES_ASKED, neighbours.size()); left > 0; left--) {
                neighbours.addLast(neighbours.removeFirst());
                neighbours.getLast().send(new FromController.Probe(process));
            }
        }
    }

    private void evict(Registration member) {
        submit.accept(Command.Evict.stopped(member.incarnation(), "its process died"));
    }
}
