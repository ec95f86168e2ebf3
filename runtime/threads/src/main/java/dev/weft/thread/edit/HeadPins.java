package dev.weft.thread.edit;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.edit.EditMessages.Pin;
import dev.weft.thread.edit.EditMessages.Pinned;
import dev.weft.thread.edit.EditMessages.Unpin;
import dev.weft.thread.fencing.OpenEdits;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;

/**
 * Keeps a thread's head on its member for one edit. It runs on there, and is interrupted as ever, but no call or return leaves. So the members
 * that have a part of the thread stay the same, and they are the head's and those of its call chain.
 */
final class HeadPins {
    /** A request gives up on a head that it has not caught up with by then. */
    private static final int MOST_HOPS = 512;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final OpenEdits open;

    HeadPins(LocalMember local, ThreadSegments segments, OpenEdits open) {
        this.local = local;
        this.segments = segments;
        this.open = open;
    }

    void register(Inbox inbox) {
        inbox.on(Pin.TAG, (_, in) -> follow(Pin.read(in)));
        inbox.on(Unpin.TAG, (_, in) -> unpin(ThreadId.read(in)));
    }

    /** Where the calls end without the head, it has returned, and is looked for from its origin. */
    void follow(Pin pin) {
        ThreadSegment segment = segments.get(pin.thread());
        Outcall call = segment == null ? null : segment.outcall();
        Pin onward = new Pin(pin.thread(), pin.mover(), pin.hops() + 1);
        if (segment != null && segment.hasHead() && !segment.isDead()) {
            pin(segment, pin.mover());
        } else if (pin.hops() > MOST_HOPS
                || (segment == null ? pin.thread().origin() == local.self : segment.isDead())) {
            local.send(pin.mover(), new Pinned(pin.thread(), null, ""));
        } else if (call != null) {
            local.send(call.target(), call.following(pin.thread(), onward));
        } else {
            local.send(pin.thread().origin(), onward);
        }
    }

    private void pin(ThreadSegment segment, long mover) {
        String whyNot = whyNot(segment);
        Outcall call = segment.outcall();
        // The call chain is not yet that of a call which has just returned, and lacks the members that a travelling one
        // has passed.
        boolean mayStay = whyNot.isEmpty()
                && segment.edits().mayBePinned()
                && (call == null || call.reply() == null)
                && segment.passed().size() == 0
                && (mover == local.self || segment.callChain().names(mover));
        local.send(mover, new Pinned(segment.id, mayStay ? segment.callChain() : null, whyNot));
        if (mayStay) {
            open.pin(segment, mover);
        }
    }

    /** These protocols keep members and positions of their own. */
    private static String whyNot(ThreadSegment segment) {
        if (segment.transaction() != null) {
            return "it is in a transaction";
        }
        if (segment.locks().anchors().length > 0 || segment.locks().held() > 0) {
            return "it has a private lock or a permit";
        }
        if (segment.binding() != 0) {
            return "it works for a parallel stream";
        }
        return segment.isInsideLoad() ? "it is loading an object" : "";
    }

    private void unpin(ThreadId thread) {
        ThreadSegment segment = segments.get(thread);
        if (segment != null) {
            open.pin(segment, 0);
        }
    }
}
