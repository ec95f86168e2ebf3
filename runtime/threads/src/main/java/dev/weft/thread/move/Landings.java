package dev.weft.thread.move;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Moving;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Lives;
import dev.weft.thread.call.Resumptions;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Landing;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.function.BooleanSupplier;

/** On the primary: keeps the monitor of an object that has come home until its waiters are back in line; see {@link Landing}. */
final class Landings {
    /** The usher gives up once no waiter has come for this long. One that has died on its way never does. */
    private static final long PATIENCE_NANOS = 2_000 * Limits.MILLI;

    /** The same while a waiter is being unpacked, and so has not died on its way. A node that has just started may take seconds for that. */
    private static final long UNPACKING_PATIENCE_NANOS = 15_000 * Limits.MILLI;

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final Monitors monitors;
    private final Origin origin;
    private final Lives lives;
    private final SynchronizedBlocks blocks;
    private final Resumptions resumptions;

    /** When a waiter last came for any object. A node that is behind takes long over thousands. */
    private long lastProgressNanos;

    /** How many landings have begun, and the number of the one that this waiter came for. */
    private long begun;

    private long lastWithProgress;

    Landings(MoveParts parts, SynchronizedBlocks blocks, Resumptions resumptions) {
        local = parts.local();
        app = parts.app();
        residents = parts.residents();
        monitors = parts.monitors();
        origin = parts.origin();
        lives = parts.lives();
        this.blocks = blocks;
        this.resumptions = resumptions;
        lastProgressNanos = local.loop.nanoTime(); // the clock may be negative, so 0 could lie ahead
    }

    /**
     * What a borrower sends home with an object.
     *
     * @param hasCallers whether it leaves a stub that neither waits nor holds the monitor
     */
    static byte[] note(boolean hasCallers, int waiters, byte[] shared) {
        return hasCallers || waiters > 0
                ? new Out().bool(hasCallers).varint(waiters).bytes(shared).toBytes()
                : Reply.EMPTY;
    }

    /** The loan of that term has just ended, and nobody has used the object since. Under the lock. */
    void land(Ref ref, int shard, int term, byte[] note) {
        In in = new In(note);
        boolean hasCallers = in.bool();
        int waiters = in.count();
        byte[] shared = in.bytes();
        ResidentObject resident = waiters > 0 && residents.get(ref) == null ? residents.open(ref, shard) : null;
        if (hasCallers || resident == null || resident.isInDoubt()) {
            lives.mark(shard, ref, term);
        }
        if (resident == null || resident.isInDoubt()) {
            return;
        }
        Landing landing = new Landing(
                resident,
                term,
                waiters,
                shared.length == 0 ? null : app.invoking().moving().expect(ref, shared));
        resumptions.expect(landing);
        residents.use(resident);
        ThreadSegment usher = origin.startInternal(segment -> usher(segment, landing));
        if (monitors.take(usher, resident)) {
            landing.setUsher(usher, usher);
        } else {
            lives.mark(shard, ref, term); // another thread may get the monitor first, and delete the object
        }
    }

    /** As {@link #land}, for an object that has come with its holder. The action runs under the lock once the waiters are back. */
    void landBeside(
            ThreadSegment holder, ResidentObject resident, int term, int waiters, Moving.Berth berth, Runnable then) {
        Landing landing = new Landing(resident, term, waiters, berth);
        resumptions.expect(landing);
        landing.setUsher(
                origin.startInternal(usher -> {
                    try {
                        usher.await(new Patience(usher, landing));
                    } finally {
                        try (var _ = local.loop.lock()) {
                            resumptions.forget(landing);
                            then.run();
                        }
                    }
                }),
                holder);
    }

    /** Its entry loads the object, so that the waiters find a body. */
    private void usher(ThreadSegment usher, Landing landing) {
        try {
            blocks.enter(usher, landing.resident.ref);
            try {
                usher.await(new Patience(usher, landing));
                if (landing.missing() > 0 && landing.isGuarded()) {
                    lives.mark(usher, landing.resident, landing.term);
                }
            } finally {
                blocks.exit(usher, landing.resident.ref);
            }
        } finally {
            try (var _ = local.loop.lock()) {
                resumptions.forget(landing);
                if (landing.berth != null) {
                    landing.berth.close();
                }
                residents.leave(landing.resident);
            }
        }
    }

    /** A step: done once the landing is over. */
    private final class Patience implements BooleanSupplier {
        private final ThreadSegment usher;
        private final Landing landing;
        private int missing = Integer.MAX_VALUE;
        private long number;
        private long sinceNanos;

        Patience(ThreadSegment usher, Landing landing) {
            this.usher = usher;
            this.landing = landing;
        }

        @Override
        public boolean getAsBoolean() {
            number = number == 0 ? ++begun : number;
            if (landing.missing() < missing) {
                sinceNanos = local.loop.nanoTime();
                if (missing != Integer.MAX_VALUE) {
                    lastProgressNanos = sinceNanos;
                    lastWithProgress = number;
                }
                missing = landing.missing();
            } else if (lastWithProgress < number && lastProgressNanos - sinceNanos > 0) {
                sinceNanos = lastProgressNanos; // waiters come about in the order of their objects
            }
            long patienceNanos = landing.isUnpacking() ? UNPACKING_PATIENCE_NANOS : PATIENCE_NANOS;
            boolean isOver = missing == 0 || usher.wakeAt(sinceNanos + patienceNanos);
            if (isOver) {
                landing.end();
            }
            return isOver;
        }
    }
}
