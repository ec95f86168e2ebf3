package dev.weft.sim.bank;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.Submitting.Status;
import dev.weft.thread.change.SubmissionKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Submits {@link Errand}s from any member, some twice at once, and joins and cancels them from others. Their steps use the bank's accounts. */
public final class Errands {
    private final Timeline timeline;
    private final Bank bank;
    private final Map<String, Errand> all = new LinkedHashMap<>();
    private List<?> nodes = List.of();
    private boolean flowing;

    public Errands(Timeline timeline, Bank bank) {
        this.timeline = timeline;
        this.bank = bank;
    }

    public Application beside(Application rest, Stack stack) {
        ErrandRunning tasks = new ErrandRunning(this, bank, timeline, stack);
        return new Application(rest.invoking(), rest.lifecycle(), rest.encoding(), rest.undoing(), tasks);
    }

    /** The bank must be {@linkplain Bank#open open}. */
    public void begin(Cluster cluster) {
        nodes = cluster.nodes;
        flowing = true;
        flow();
    }

    private void flow() {
        if (flowing) {
            submitOne();
            timeline.after(timeline.between(0, Timeline.SECOND), this::flow);
        }
    }

    /** Submits many within that time, for a fault to land among. */
    public void burst(long nanos) {
        for (int i = 0; i < 10; i++) {
            timeline.after(timeline.between(0, nanos), this::submitOne);
        }
    }

    Errand named(String id) {
        return Objects.requireNonNull(all.get(id));
    }

    /** A node that is being drained declines what it is offered, so those must not be the only ones. */
    boolean hasNewCode(Stack node) {
        return !flowing || nodes.indexOf(node.process.host) % 3 == 0;
    }

    void require(boolean holds, Errand errand, String otherwise) {
        if (!holds) {
            timeline.fail("Submissions", errand.id + " " + otherwise);
        }
    }

    private void submitOne() {
        if (!flowing) {
            return;
        }
        Errand errand = new Errand(all.size(), Ref.of(BankApplication.TYPE, "errands-" + all.size() % 8), timeline);
        all.put(errand.id, errand);
        for (int i = timeline.chance(0.3) ? 2 : 1; i > 0; i--) {
            repeat("the submit of " + errand.id, stack -> {
                var _ = stack.threads
                        .submissions()
                        .submit(errand.id, "errand", LogEntry.ofTask(new byte[errand.resultBytes]));
                accepted(errand);
            });
        }
    }

    private void accepted(Errand errand) {
        if (!errand.isAccepted && flowing) {
            repeat("a join of " + errand.id, stack -> join(stack, errand));
            if (timeline.chance(errand.awaitsCancel ? 0.8 : 0.1)) {
                timeline.after(timeline.between(0, 8 * Timeline.SECOND), () -> cancel(errand));
            }
        }
        errand.isAccepted = true;
    }

    /** A job whose process dies is not repeated. */
    private void repeat(String name, Consumer<Stack> job) {
        Runnable again = () -> timeline.after(timeline.between(0, Timeline.SECOND), () -> {
            if (flowing) {
                repeat(name, job);
            }
        });
        bank.start(name, again, job);
    }

    private void cancel(Errand errand) {
        repeat("a cancel of " + errand.id, stack -> {
            boolean wasAccepted = errand.isAccepted;
            errand.cancelsSent++;
            stack.threads.submissions().cancel(errand.id);
            if (wasAccepted) {
                errand.mostAttempts = Math.min(errand.mostAttempts, errand.attempts + 1);
            }
        });
    }

    /** Only a started thread fails with its member. Any other would wait for the next by the real clock. */
    private void join(Stack stack, Errand errand) {
        var _ = stack.threads.start(
                "joiner",
                () -> judge(errand, stack.threads.submissions().join(errand.id, Long.MAX_VALUE, true)),
                _ -> new byte[0]);
    }

    private boolean judge(Errand errand, Optional<Status> status) {
        require(status.isPresent() || !errand.isAccepted, errand, "was accepted, and is unknown");
        Ending ending = status.map(Status::ending).orElse(null);
        String outcome = ending == null ? "unknown" : ending.kind() + ": " + ending.message();
        require(
                errand.outcome == null || errand.outcome.equals(outcome),
                errand,
                "has ended twice: " + errand.outcome + ", and " + outcome);
        boolean isRight = ending == null
                || outcome.equals("RETURNED: returned by attempt " + errand.attempts)
                || (ending.kind() == Ending.Kind.INTERRUPTED && errand.cancelsSent > 0);
        require(isRight, errand, "has a wrong outcome: " + outcome);
        errand.outcome = outcome;
        return true;
    }

    /** For a cluster that is healed: lets all end, joins each again, and waits until their keys have expired. */
    public void close(Cluster cluster, long limitNanos) {
        flowing = false;
        bank.awaitIdle(limitNanos);
        all.values().stream()
                .filter(errand -> errand.awaitsCancel && !errand.isCancelled())
                .forEach(this::cancel);
        bank.awaitIdle(limitNanos);
        for (Errand errand : all.values()) {
            bank.start("the last join of " + errand.id, () -> {}, stack -> {
                try {
                    var _ = judge(errand, stack.threads.submissions().join(errand.id, Long.MAX_VALUE, true));
                } catch (InterruptedException | TimeoutException e) {
                    throw new IllegalStateException(e);
                }
            });
        }
        bank.awaitIdle(limitNanos);
        all.values().forEach(errand -> require(errand.outcome != null, errand, "has no outcome"));
        bank.awaitExpiry(cluster, SubmissionKeys.FLAG, "a submission is never cleared away");
    }
}
