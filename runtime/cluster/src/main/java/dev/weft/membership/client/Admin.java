package dev.weft.membership.client;

import dev.weft.config.ClusterConfig;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.Restoration;
import dev.weft.membership.Timing;
import dev.weft.membership.client.AdminLines.Reply;
import dev.weft.membership.client.AdminLines.Round;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController.Ask;
import dev.weft.membership.protocol.ToController.Ask.Verb;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.net.NettyNetwork;
import dev.weft.wire.In;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A blocking client of the controllers, for tools. It is not a member and holds no lease. Every method keeps trying
 * until its limit, and throws {@link AdminException} on failure. Any thread may call it.
 */
public final class Admin implements AutoCloseable {
    /** How long an answer from a follower waits for the leader's, which is newer. */
    private static final long LEADER_GRACE = 500 * Timing.MILLI;

    private static final long ATTEMPT = 3_000 * Timing.MILLI;
    private static final long PAUSE = 100 * Timing.MILLI;
    private static final long PAUSE_PER_MEMBER = 2 * Timing.MILLI;

    private final CarrierLoop loop;
    private final AdminLines lines;
    private final List<Address> controllers;

    private Admin(ClusterConfig config) {
        loop = CarrierLoop.start(bug -> {}); // it is logged, and calls then run into their limits
        controllers = config.controllers();
        lines = new AdminLines(loop, new NettyNetwork(loop, config), controllers);
    }

    /** Opens no connection yet, so it does not fail when the cluster is down. */
    public static Admin connect(ClusterConfig config) {
        return new Admin(config);
    }

    /** The leader's account, or if it does not answer, another controller's. */
    public ClusterStatus status(Duration limit) {
        return survey(deadline(limit)).status;
    }

    /** The same {@linkplain ClusterStatus#about about} those nodes only. Its cost does not grow with the cluster. */
    public ClusterStatus statusOf(List<String> nodes, Duration limit) {
        return survey(new Ask(Verb.STATUS_OF_NODES, String.join("\n", nodes), ""), deadline(limit)).status;
    }

    public ClusterStatus awaitReady(Duration limit) {
        return await(ClusterStatus::ready, limit);
    }

    /** Fails with what keeps the cluster from being ready. */
    public ClusterStatus await(Predicate<ClusterStatus> enough, Duration limit) {
        long deadline = deadline(limit);
        while (true) {
            ClusterStatus status = survey(deadline).status;
            if (enough.test(status)) {
                return status;
            }
            pauseOrFail(
                    deadline,
                    status.members().size(),
                    "the cluster is not ready: " + String.join("; ", status.whyNotReady()));
        }
    }

    public ClusterView view(Duration limit) {
        return ClusterView.read(new In(ask(new Ask(Verb.VIEW, "", ""), limit)));
    }

    /** Starts moving all copies off the node. {@link #status} shows how many are left. */
    public void drain(String node, Duration limit) {
        drain(List.of(node), limit);
    }

    /** The same for several nodes, in the time of one. If it throws, any of them may have begun. */
    public void drain(List<String> nodes, Duration limit) {
        askAll(nodes.stream().map(node -> new Ask(Verb.DRAIN, node, "")).toList(), limit);
    }

    /** See {@link dev.weft.placement.Placer#prepareStop}. */
    public void prepareStop(long incarnation, Duration limit) {
        ask(new Ask(Verb.PREPARE_STOP, Long.toString(incarnation), ""), limit);
    }

    public void undrain(String node, Duration limit) {
        undrain(List.of(node), limit);
    }

    public void undrain(List<String> nodes, Duration limit) {
        askAll(nodes.stream().map(node -> new Ask(Verb.UNDRAIN, node, "")).toList(), limit);
    }

    /** Refused unless every controller answers, and every process can speak that level. */
    public void raiseLevel(int level, Duration limit) {
        ask(new Ask(Verb.RAISE_LEVEL, Integer.toString(level), ""), limit);
    }

    /** Fails the member's threads as a crash would. If its process still runs, it joins again. */
    public void evict(long incarnation, Duration limit) {
        ask(new Ask(Verb.EVICT, Long.toString(incarnation), "an operator asked for it"), limit);
    }

    /**
     * Lets every shard whose log cannot start go on from whatever copy is left. Saved writes may be lost. It is refused if a
     * member has been evicted since that status.
     */
    public void acceptDataLoss(ClusterStatus seen, Duration limit) {
        ask(new Ask(Verb.ACCEPT_DATA_LOSS, Long.toString(seen.fenceEpoch()), ""), limit);
    }

    /** Has a majority of the controllers go on without the others, and returns once they have a leader. */
    public void goOnWithMajority(Duration limit) {
        long deadline = deadline(limit);
        for (Survey survey = survey(deadline); survey.status.leader() < 0; survey = survey(deadline)) {
            try (Round round = lines.ask(List.of(survey.controller), new Ask(Verb.GO_ON_WITH_MAJORITY, "", ""))) {
                var _ = round.next(LEADER_GRACE);
            }
            pauseOrFail(deadline, "the controllers did not go on: " + String.join("; ", survey.status.whyNotReady()));
        }
    }

    /**
     * Takes a restore to its next step, unless another command has made one meanwhile. A step to {@code CHECKING} evicts
     * every member, and numbers members and terms from then on well above that epoch and term. So does one that
     * {@linkplain Restoration#resumes resumes}, unless the numbers are that high already.
     */
    public void restore(Restoration next, long epoch, int term, Duration limit) {
        byte[] step = Encodings.bytes(out -> next.write(out.varint(epoch).varint(term)));
        ask(new Ask(Verb.RESTORE, HexFormat.of().formatHex(step), ""), limit);
    }

    /** Declares the thread dead. Its locks are freed once it is fenced. */
    public void condemn(ThreadId thread, String reason, Duration limit) {
        ask(new Ask(Verb.CONDEMN, thread.toString(), reason), limit);
    }

    @Override
    public void close() {
        loop.close();
    }

    private byte[] ask(Ask ask, Duration limit) {
        return Objects.requireNonNull(askAll(List.of(ask), limit).get(ask));
    }

    /** Asks the leader all at once, so that commands share its commits. */
    private Map<Ask, byte[]> askAll(List<Ask> asks, Duration limit) {
        long deadline = deadline(limit);
        Map<Ask, byte[]> answers = new HashMap<>();
        Set<Ask> open = new LinkedHashSet<>(asks);
        while (!open.isEmpty()) {
            Survey survey = survey(new Ask(Verb.STATUS_OF_NODES, "", ""), deadline);
            String trouble = String.join("; ", survey.status.whyNotReady());
            if (survey.status.leader() >= 0) {
                attempt(survey.controller, open, deadline, answers);
                open.removeAll(answers.keySet());
                trouble = "no confirmation came, so it may yet take effect; check the cluster's status";
            }
            if (!open.isEmpty()) {
                pauseOrFail(deadline, "the controllers did not carry out the request: " + trouble);
            }
        }
        return answers;
    }

    private void attempt(int controller, Set<Ask> asks, long deadline, Map<Ask, byte[]> answers) {
        Map<Ask, Round> rounds = new LinkedHashMap<>();
        asks.forEach(ask -> rounds.put(ask, lines.ask(List.of(controller), ask)));
        long end = loop.nanoTime() + Math.min(ATTEMPT, deadline - loop.nanoTime());
        try {
            rounds.forEach((ask, round) -> {
                Reply reply = round.next(end - loop.nanoTime());
                if (reply != null && reply.message() instanceof FromController.Answer answer) {
                    answers.put(ask, answer.body());
                } else if (reply != null && reply.message() instanceof FromController.Refuse refusal) {
                    throw new AdminException(refusal.reason());
                }
            });
        } finally {
            rounds.values().forEach(Round::close);
        }
    }

    private Survey survey(long deadline) {
        return survey(new Ask(Verb.STATUS, "", ""), deadline);
    }

    private Survey survey(Ask question, long deadline) {
        List<Integer> all = IntStream.range(0, controllers.size()).boxed().toList();
        while (true) {
            Survey best = null;
            List<String> troubles = new ArrayList<>(Collections.nCopies(all.size(), "no answer"));
            try (Round round = lines.ask(all, question)) {
                long end = loop.nanoTime() + Math.clamp(deadline - loop.nanoTime(), LEADER_GRACE, ATTEMPT);
                for (Reply reply; (reply = round.next(end - loop.nanoTime())) != null; ) {
                    if (reply.message() instanceof FromController.Answer answer) {
                        Survey survey = new Survey(reply.controller(), ClusterStatus.read(new In(answer.body())));
                        if (survey.status.leader() == survey.controller) {
                            return survey;
                        }
                        best = best == null || survey.status.epoch() > best.status.epoch() ? survey : best;
                        end = loop.nanoTime() + LEADER_GRACE;
                    } else if (reply.message() instanceof FromController.Wait wait) {
                        troubles.set(reply.controller(), wait.reason());
                    }
                }
            }
            if (best != null) {
                return best;
            }
            List<String> each = all.stream()
                    .map(i -> controllers.get(i) + " (" + troubles.get(i) + ")")
                    .toList();
            pauseOrFail(
                    deadline,
                    "no controller answers at " + String.join(", ", each) + ": check that the cluster is running");
        }
    }

    private long deadline(Duration limit) {
        return loop.nanoTime() + limit.toNanos();
    }

    private void pauseOrFail(long deadline, String failure) {
        pauseOrFail(deadline, 0, failure);
    }

    /** A status has a line for each member, so a large cluster is asked less often. */
    private void pauseOrFail(long deadline, int members, String failure) {
        if (deadline - loop.nanoTime() < PAUSE || Thread.currentThread().isInterrupted()) {
            throw new AdminException(failure);
        }
        LockSupport.parkNanos(Math.min(Math.max(PAUSE, members * PAUSE_PER_MEMBER), deadline - loop.nanoTime()));
    }

    private record Survey(int controller, ClusterStatus status) {}
}
