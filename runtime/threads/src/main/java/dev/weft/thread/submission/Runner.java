package dev.weft.thread.submission;

import dev.weft.model.ThreadId;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.api.TaskRunning;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.submission.Request.Over;
import dev.weft.thread.submission.SubmissionMessages.Found;
import dev.weft.thread.submission.SubmissionMessages.Raise;
import dev.weft.thread.submission.SubmissionMessages.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Runs attempts on this node, and tells their primaries when each is over. An attempt stays here if its shard moves, unless the node
 * is being drained. Guarded by the loop lock.
 */
final class Runner {
    private static final long FENCE_LOOK_NANOS = 10 * Limits.MILLI;

    /** Once its shard has left a node that is being drained, an attempt may go on for this long, and then ends before its next step. */
    private static final long TO_END_NANOS = 500 * Limits.MILLI;

    /** After this it is cut short, wherever it is. */
    private static final long TO_END_A_STEP_NANOS = 2_000 * Limits.MILLI;

    final LocalMember local;
    final Requests requests;
    final LongSupplier clockMillis;
    final AttemptRoom room;

    private final TaskRunning tasks;
    private final Origin origin;
    private final ThreadSegments segments;
    private final Interrupts interrupts;
    private final SlicedScan<Attempt> draining;

    /** Those whose threads have not ended. */
    private final Map<ThreadId, Attempt> running = new LinkedHashMap<>();

    /** Those whose threads have failed, and may still run somewhere. */
    private final List<Attempt> unfenced = new ArrayList<>();

    /** The threads of both, and of those whose reports are not yet saved. */
    private final Set<ThreadId> unsettled = new HashSet<>();

    private int unreported;
    private boolean isDrained;
    private boolean isEmptying;

    Runner(
            LocalMember local,
            TaskRunning tasks,
            Origin origin,
            ThreadSegments segments,
            Interrupts interrupts,
            Requests requests,
            LongSupplier clockMillis) {
        this.local = local;
        this.tasks = tasks;
        this.origin = origin;
        this.segments = segments;
        this.interrupts = interrupts;
        this.requests = requests;
        this.clockMillis = clockMillis;
        this.room = new AttemptRoom(local.loop);
        this.draining = new SlicedScan<>(local.loop, this::urgeToLeave, this::emptyLater);
    }

    void register(Inbox inbox) {
        inbox.on(Run.TAG, (_, in) -> offered(Run.read(in)));
        inbox.on(Found.TAG, (_, in) -> found(Found.read(in)));
        inbox.on(Raise.TAG, (_, in) -> raise(Raise.read(in)));
    }

    boolean hasRoomFor(long logBytes) {
        return origin.admits() && room.has(logBytes);
    }

    private void offered(Run run) {
        boolean leaves = local.view().shards().isDraining(local.self);
        if (!leaves && hasRoomFor(run.logBytes())) {
            var _ = start(run);
        } else {
            String why = local.nameOf(local.self) + (leaves ? " is being drained" : " has no room for it");
            report(run.id(), Over.because(run.turn(), new ThreadId(local.self, 0), Over.Cause.DECLINED, why));
        }
    }

    ThreadId start(Run run) {
        if (running.isEmpty()) {
            isDrained = local.view().shards().isDraining(local.self);
        }
        Attempt attempt = new Attempt(this, run.id(), run.turn(), room.enter(run.logBytes()));
        String name = Submitting.titleOf(run.kind()) + ", attempt " + run.attempt() + " of " + run.id();
        Lifetime lifetime = origin.start(
                name, () -> attempt.begin() ? tasks.run(attempt) : null, tasks::encode, local.loop.heldNanos());
        attempt.bind(Objects.requireNonNull(segments.get(lifetime.thread())));
        running.put(lifetime.thread(), attempt);
        unsettled.add(lifetime.thread());
        lifetime.whenEnded(() -> ended(attempt));
        emptyIfDrained();
        return lifetime.thread();
    }

    private void found(Found found) {
        if (!unsettled.contains(found.attempt())) {
            report(found.id(), Over.because(found.turn(), found.attempt(), Over.Cause.DRAIN, "its end was lost"));
        }
    }

    private void raise(Raise raise) {
        Attempt attempt = running.get(raise.attempt());
        if (attempt == null || !attempt.isNew(raise.signal())) {
            return;
        }
        if (raise.kills()) {
            attempt.segment().kill("an operator killed it");
        } else {
            var _ = interrupts.send(raise.attempt(), Interrupt.Kind.CANCEL);
        }
    }

    // The end of an attempt

    private void ended(Attempt attempt) {
        running.remove(attempt.segment().id);
        if (!reportIfFenced(attempt)) {
            if (unfenced.isEmpty()) {
                local.loop.schedule(FENCE_LOOK_NANOS, this::lookAtUnfenced);
            }
            unfenced.add(attempt);
        }
    }

    private void lookAtUnfenced() {
        unfenced.removeIf(this::reportIfFenced);
        if (!unfenced.isEmpty() && local.expelled() == null) {
            local.loop.schedule(FENCE_LOOK_NANOS, this::lookAtUnfenced);
        }
    }

    /** An origin forgets a dead thread once it has stopped in all shared calls. Its own code must have stopped too. */
    private boolean reportIfFenced(Attempt attempt) {
        if (segments.get(attempt.segment().id) != null || attempt.lifetime().runsOn()) {
            return false;
        }
        room.leave(attempt.share);
        Over over = attempt.maybeReport();
        if (over == null) {
            unsettled.remove(attempt.segment().id);
        } else {
            report(attempt.id(), over);
        }
        return true;
    }

    private void report(String id, Over over) {
        unreported++;
        var _ = requests.ask(id, over, _ -> {
            unreported--;
            unsettled.remove(over.thread());
        });
    }

    /** If this node left now, an attempt that has ended would count as lost. */
    boolean holdsUpADrain() {
        return unreported > 0 || !unfenced.isEmpty();
    }

    // Drains

    void viewChanged() {
        if (!running.isEmpty()) {
            boolean wasDrained = isDrained;
            isDrained = local.view().shards().isDraining(local.self);
            if (wasDrained && !isDrained) {
                running.values()
                        .forEach(attempt -> attempt.unwantedSinceNanos = 0); // a later drain gives them their time anew
            }
            emptyIfDrained();
        }
    }

    private void emptyIfDrained() {
        if (isDrained && !isEmptying) {
            isEmptying = true;
            emptyLater();
        }
    }

    private void emptyLater() {
        local.loop.schedule(Limits.TICK_NANOS, () -> {
            isEmptying = isDrained && !running.isEmpty() && local.expelled() == null;
            if (isEmptying) {
                draining.run(running.values());
            }
        });
    }

    /** While its shard is here, its next attempt would be too. */
    private void urgeToLeave(Attempt attempt) {
        if (!running.containsKey(attempt.segment().id)) {
            return;
        }
        long now = local.loop.nanoTime();
        int shard =
                SubmissionKeys.head(attempt.id()).shard(local.view().shards().count());
        if (!isDrained || local.serves(shard)) {
            attempt.unwantedSinceNanos = 0;
        } else if (attempt.unwantedSinceNanos == 0) {
            attempt.unwantedSinceNanos = now;
        } else if (now - attempt.unwantedSinceNanos > TO_END_A_STEP_NANOS) {
            attempt.leave();
        }
    }

    boolean mustLeaveBeforeStep(Attempt attempt) {
        return isDrained
                && attempt.unwantedSinceNanos != 0
                && local.loop.nanoTime() - attempt.unwantedSinceNanos > TO_END_NANOS;
    }

    // For the tools

    /** The submission of each of those threads that is an attempt here. */
    Map<ThreadId, String> submissionsOf(List<ThreadId> threads) {
        Map<ThreadId, Attempt> dead = new HashMap<>();
        unfenced.forEach(attempt -> dead.put(attempt.segment().id, attempt));
        Map<ThreadId, String> found = new LinkedHashMap<>();
        for (ThreadId thread : threads) {
            Attempt attempt = running.getOrDefault(thread, dead.get(thread));
            if (attempt != null) {
                found.put(thread, attempt.id());
            }
        }
        return found;
    }
}
