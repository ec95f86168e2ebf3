package dev.weft.thread.call;

import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SegmentEdits;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;

/** The operations on an object's monitor, which {@link SynchronizedBlocks} asks for. */
public final class MonitorOps {
    static final Op NOTIFY = Op.onObject(4);
    static final Op NOTIFY_ALL = Op.onObject(5);
    public static final Op TOKEN = Op.onObject(6);

    private final Entries entries;
    private final Monitors monitors;

    public MonitorOps(Entries entries, Monitors monitors) {
        this.entries = entries;
        this.monitors = monitors;
    }

    public void register(Operations operations) {
        operations.onObject(Op.ENTER, (route, resident, _) -> {
            try {
                entries.lock(route.segment, resident);
            } catch (Entries.Gone _) {
                return route.startAgain();
            }
            if (route instanceof IncomingCalls.Incoming) {
                try (var _ = route.segment.loop().lock()) {
                    SegmentEdits.of(route.segment).holdForOthers(resident, null);
                }
            }
            return Reply.DONE;
        });
        operations.onObject(Op.EXIT, (route, resident, _) -> {
            try (var _ = route.segment.loop().lock()) {
                route.segment.edits().stopHoldingForOthers(resident);
            }
            monitors.exit(route.segment, resident);
            return Reply.DONE;
        });
        operations.onObject(Op.WAIT, this::await);
        operations.onObject(NOTIFY, (route, resident, _) -> signal(route.segment, resident, false));
        operations.onObject(NOTIFY_ALL, (route, resident, _) -> signal(route.segment, resident, true));
        operations.onObject(
                TOKEN, (route, resident, _) -> Reply.of(Reply.Kind.DONE, monitors.token(route.segment, resident)));
    }

    /** It runs again each time that the waiter's frame is rewound. */
    private Reply await(Route route, ResidentObject resident, byte[] nanos) {
        Monitors.Wait wait =
                route.wait != null ? route.wait : monitors.beginWait(route.segment, resident, new In(nanos).varint());
        if (wait == null) {
            return Reply.of(true);
        }
        route.wait = wait;
        return monitors.await(wait, route.unwindsFrame()) ? Reply.of(wait.wasInterrupted()) : Reply.UNWOUND;
    }

    private Reply signal(ThreadSegment segment, ResidentObject resident, boolean all) {
        segment.await(() -> monitors.signal(resident, all));
        return Reply.DONE;
    }
}
