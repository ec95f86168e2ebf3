package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Registration;
import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.net.Network;
import dev.weft.wire.In;

/**
 * Calls a member silent at once if its connection has closed and nothing listens at its address. That proves no crash, so the
 * eviction still waits out the lease before it frees a lock. But the callers get their errors meanwhile.
 */
final class ClosedPorts {
    /** A member that lives has connected again by then. */
    private static final long DIAL_AFTER_NANOS = Timing.RETRY + Ticks.NANOS;

    private final Loop loop;
    private final Network network;
    private final Watch watch;
    private final CrashProofs proofs;

    ClosedPorts(Loop loop, Network network, Watch watch, CrashProofs proofs) {
        this.loop = loop;
        this.network = network;
        this.watch = watch;
        this.proofs = proofs;
    }

    void connectionClosed(Registration member) {
        long closedAt = watch.now();
        loop.schedule(DIAL_AFTER_NANOS, () -> {
            // A proof is better, since it needs no wait for the lease.
            if (isUnheardSince(member, closedAt) && !proofs.hasWitness(member)) {
                Network.Connection dial = network.connect(member.profile().address(), new Dial(member, closedAt));
                loop.schedule(Timing.RENEW, dial::close);
            }
        });
    }

    private boolean isUnheardSince(Registration member, long tick) {
        return watch.now() > tick && watch.silenceTicks(member.incarnation()) >= watch.now() - tick;
    }

    private final class Dial implements Network.Receiver {
        private final Registration member;
        private final long closedAt;

        private Dial(Registration member, long closedAt) {
            this.member = member;
            this.closedAt = closedAt;
        }

        @Override
        public void received(In frame) {}

        @Override
        public void closed(String reason) {
            if (reason.equals(Network.REFUSED) && isUnheardSince(member, closedAt)) {
                watch.callSilent(member.incarnation(), Watch.Cause.CLOSED_PORT);
                proofs.awaitWitness(member);
            }
        }
    }
}
