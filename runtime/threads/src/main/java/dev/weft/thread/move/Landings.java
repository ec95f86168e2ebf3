package dev.weft.thread.move;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Moving;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Resumptions;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.lifecycle.Origin;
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

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final Monitors monitors;
    private final Origin origin;
    private final SynchronizedBlocks blocks;
    private final Resumptions resumptions;

    /** When a waiter last came for any object. A node that is behind takes long over thousands. */
    private long lastProgressNanos;

    Landings(
            LocalMember local,
            Application app,
            ResidentObjects residents,
            Monitors monitors,
            Origin origin,
            SynchronizedBlocks blocks,
            Resumptions resumptions) {
        this.local = local;
        this.app = app;
        this.residents = residents;
        this.monitors = monitors;
        this.origin = origin;
        this.blocks = blocks;
        this.resumptions = resumptions;
    }

    /** What a borrower sends home with an object. */
    static byte[] note(int waiters, byte[] shared) {
        return new Out().varint(waiters).bytes(shared).toBytes();
    }

    /** The loan of that term has just ended, and nobody has used the object since. Under the lock. */
    void land(Ref ref, int shard, int term, byte[] note) {
        In in = new In(note);
        int waiters = in.count();
        byte[] shared = in.bytes();
        ResidentObject resident = residents.get(ref) == null ? residents.open(ref, shard) : null;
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

        Patience(ThreadSegment usher, Landing landing) {
            this.usher = usher;
            this.landing = landing;
        }

        @Override
        public boolean getAsBoolean() {
            if (landing.missing() < missing) {
                missing = landing.missing();
                lastProgressNanos = local.loop.nanoTime();
            }
            boolean isOver = missing == 0 || usher.wakeAt(lastProgressNanos + PATIENCE_NANOS);
            if (isOver) {
                landing.end();
            }
            return isOver;
        }
    }
}
