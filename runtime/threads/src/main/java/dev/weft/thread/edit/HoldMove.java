package dev.weft.thread.edit;

import dev.weft.thread.call.Splices;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * An edit after which a monitor's entries name another member. They may have been all that named the mover, which then gets an entry of its own.
 *
 * @param entry where that goes, or {@link #NO_ENTRY}
 * @param depth see {@link Splices#makeRoom}
 */
public record HoldMove(long monitor, long target, int entry, int depth) implements Writable {
    private static final int NO_ENTRY = -1;

    /** For the mover. Null if a block here is inside the hold, and has a monitor elsewhere: nothing says where its entry would go. */
    public static @Nullable HoldMove maybePlan(
            ThreadSegment holder, ResidentObject resident, CallChain whole, long target) {
        long monitor = holder.monitorName(resident);
        int first = whole.indexOfHold(monitor);
        if (!holder.edits().isHeldForOthers(resident)) {
            return new HoldMove(monitor, target, first, Integer.MAX_VALUE); // a stub here has it, as a block would
        }
        if (namesApartFrom(whole, first, holder.member(), monitor)) {
            return new HoldMove(monitor, target, NO_ENTRY, 0);
        }
        if (holder.remoteHolds() != null) {
            return null;
        }
        Outcall inside = null;
        for (Outcall call = holder.outcall(); call != null && call.chainSize() > first; call = call.outerOutcall()) {
            inside = call;
        }
        return inside == null || namesApartFrom(whole, inside.chainSize(), holder.member(), monitor)
                ? new HoldMove(monitor, target, NO_ENTRY, 0)
                : new HoldMove(monitor, target, inside.chainSize(), inside.depth());
    }

    private static boolean namesApartFrom(CallChain chain, int below, long member, long monitor) {
        for (int i = 0; i < below; i++) {
            if (chain.member(i) == member && chain.monitor(i) != monitor) {
                return true;
            }
        }
        return false;
    }

    /** Changes that copy of the segment's call chain, and its calls. */
    void apply(ThreadSegment segment, long mover, CallChain chain) {
        for (int i = 0; i < chain.size(); i++) {
            if (chain.monitor(i) == monitor) {
                chain.setMember(i, target);
            }
        }
        if (entry == NO_ENTRY) {
            return;
        }
        Outcall call = segment.outcall();
        boolean isInside = depth != Integer.MAX_VALUE && (segment.hasHead() || (call != null && call.depth() >= depth));
        if (chain.size() > entry || (chain.size() == entry && isInside)) {
            chain.insert(entry, mover);
        }
        Splices.makeRoom(segment, entry, depth);
    }

    static HoldMove read(In in) {
        return new HoldMove(in.i64(), in.varint(), in.count() - 1, in.count());
    }

    @Override
    public void write(Out out) {
        out.i64(monitor).varint(target).varint(entry + 1).varint(depth);
    }
}
