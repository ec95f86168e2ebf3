package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ThreadSegment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Another member's answer, for a caller that cannot be interrupted. An eviction stands in for that answer, but none comes while the
 * controllers are gone. So the caller fails once it has waited for 4 s and has no lease. Used under the loop lock.
 */
final class AwaitedAnswer<T> {
    /** The time is counted in looks, so that a pause of this process is none of it. */
    private static final int LOOKS = 8;

    private static final String REASON = "the cluster cannot be reached";

    private final LocalMember local;
    private final @Nullable ThreadSegment caller;
    private final CompletableFuture<T> outcome;
    private Loop.Timer timer;
    private int looks;

    private AwaitedAnswer(LocalMember local, @Nullable ThreadSegment caller, CompletableFuture<T> answer) {
        this.local = local;
        this.caller = caller;
        outcome = answer.copy();
        timer = lookLater();
    }

    /** The question stays open after a failure, so an interrupt is still raised if the cluster comes back. */
    static <T> CompletableFuture<T> unlessCutOff(
            LocalMember local, @Nullable ThreadSegment caller, CompletableFuture<T> answer) {
        if (answer.isDone()) {
            return answer;
        }
        AwaitedAnswer<T> awaited = new AwaitedAnswer<>(local, caller, answer);
        var _ = awaited.outcome.whenComplete((_, _) -> awaited.timer.cancel());
        return awaited.outcome;
    }

    private Loop.Timer lookLater() {
        return local.loop.schedule(Limits.FAULT_TIMEOUT_NANOS / LOOKS, this::look);
    }

    private void look() {
        if (++looks < LOOKS || !local.hasLeaseLapsed()) {
            timer = lookLater();
            return;
        }
        // A caller that lived on would save half a hold as the error leaves it.
        if (caller != null) {
            caller.kill(REASON);
        }
        outcome.completeExceptionally(new ThreadFailedError(REASON));
    }
}
