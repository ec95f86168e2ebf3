package dev.weft.thread.fencing;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.fencing.FencingMessages.Reclaim;
import dev.weft.thread.fencing.FencingMessages.Reclaimed;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.state.Death;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a dead thread's handlers out of other threads' holds (P1). The thread may have died in {@code wait}, however
 * far in, and only the monitor's owner knows. So before a handler runs, each monitor around it is <em>reclaimed</em>: its
 * owner says that the thread has it, or first puts the thread in its queue. It is then kept until the fence.
 *
 * <p>A thread of the runtime's waits for that as long as the grace, and otherwise skips those handlers. One that lives on
 * must run them, so it queues as long as it takes. If the owner is lost, the barrier keeps living threads out, and the
 * dead ones take turns, in the {@link FailedHandlerOrder}.
 */
final class Reclaims {
    /** What one member knows of one monitor in a dead thread's call chain. */
    static final class Claim {
        /** When the answer became due: it was asked for, or the barrier that follows the owner's loss was last seen open. */
        private long askedNanos;

        private boolean held;
        /** The thread is known to have let it go. */
        private boolean released;

        private Claim(long askedNanos) {
            this.askedNanos = askedNanos;
        }
    }

    private final LocalMember local;
    private final Monitors monitors;
    private final FailedHandlerOrder handlerOrder;

    Reclaims(LocalMember local, Monitors monitors, FailedHandlerOrder handlerOrder) {
        this.handlerOrder = handlerOrder;
        this.local = local;
        this.monitors = monitors;
    }

    /** For the thread itself. Returns whether it has each monitor that it is in, as far as can be known. */
    boolean await(DeadThread thread) {
        Wait wait = new Wait(thread);
        thread.segment.block(wait);
        return !wait.lacksOne;
    }

    private final class Wait implements BooleanSupplier {
        private final DeadThread thread;
        private boolean lacksOne;

        Wait(DeadThread thread) {
            this.thread = thread;
        }

        @Override
        public boolean getAsBoolean() {
            CallChain chain = thread.segment.callChain();
            boolean waits = false;
            boolean needsTurn = false;
            lacksOne = false;
            boolean hasTurn = hasTurn(chain);
            for (int i = 0; i < chain.size() && local.expelled() == null; i++) {
                if (chain.monitor(i) == 0) {
                    continue;
                }
                Claim claim = claim(thread, chain.member(i), chain.monitor(i));
                boolean gone = local.isGone(chain.member(i));
                if (gone) {
                    // While it yielded, others may have gone into a monitor that it had.
                    claim.held = hasTurn || (claim.held && !thread.awaitsTurn && !thread.hasYielded);
                }
                if (!claim.held) {
                    lacksOne = true;
                    boolean waitsForIt = gone ? waitsForTurn(claim, chain.member(i)) : waitsForOwner(claim);
                    waits |= waitsForIt;
                    needsTurn |= gone && waitsForIt;
                }
            }
            if (waits) {
                local.retryLater(thread.segment);
            } else if (thread.awaitsMonitor) {
                thread.death.renewGrace(local.loop.nanoTime());
            }
            thread.awaitsMonitor = waits;
            thread.awaitsTurn = needsTurn;
            return !waits;
        }

        /** In all its lost monitors at once. */
        private boolean hasTurn(CallChain chain) {
            for (int i = 0; i < chain.size(); i++) {
                if (chain.monitor(i) != 0
                        && local.isGone(chain.member(i))
                        && !(local.view().isFenced(chain.member(i))
                                && handlerOrder.isTurnOf(thread.segment.id, chain.monitor(i)))) {
                    return false;
                }
            }
            return true;
        }

        private boolean waitsForTurn(Claim claim, long owner) {
            if (Death.livesOn(thread.segment)) {
                return true;
            }
            if (claim.released) {
                return false;
            }
            if (!local.view().isFenced(owner)) {
                claim.askedNanos = local.loop.nanoTime();
                return true;
            }
            return isInGrace(claim);
        }

        /** Without a lease, no answer would say that the monitor is still the thread's. */
        private boolean waitsForOwner(Claim claim) {
            return (Death.livesOn(thread.segment) && (claim.released || !local.hasLeaseLapsed())) || isInGrace(claim);
        }

        private boolean isInGrace(Claim claim) {
            return !thread.segment.wakeAt(claim.askedNanos + Limits.GRACE_NANOS);
        }
    }

    private Claim claim(DeadThread thread, long owner, long monitor) {
        Claim claim = thread.claims.get(monitor);
        if (claim == null) {
            claim = new Claim(local.loop.nanoTime());
            thread.claims.put(monitor, claim);
            if (owner == local.self) {
                claim.held = monitors.reclaim(thread.segment, monitor, () -> answered(thread, monitor, true));
                claim.released = !claim.held;
            } else if (thread.hadHead) {
                claim.held = true;
            } else {
                claim.released = thread.death.wasWaitingOn(monitor);
                if (!local.isGone(owner)) {
                    local.send(owner, new Reclaim(thread.segment.id, monitor, thread.death.reason));
                }
            }
        }
        return claim;
    }

    /** On the owner, which keeps a holder and a waiter until the fence. So a thread that it lacks has released nothing. */
    void asked(long by, Reclaim question, @Nullable DeadThread thread) {
        Reclaimed held = new Reclaimed(question.thread(), question.monitor(), true);
        boolean has =
                thread == null || monitors.reclaim(thread.segment, question.monitor(), () -> local.send(by, held));
        local.send(by, new Reclaimed(question.thread(), question.monitor(), has));
    }

    static void answered(DeadThread thread, long monitor, boolean held) {
        Claim claim = thread.claims.get(monitor);
        if (claim != null) {
            claim.held = held;
            claim.released = !held;
            thread.segment.wake();
        }
    }
}
