package dev.weft.thread.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls that may have another thread's iterator or entry. No saved state has one, so it can pass only through a field that
 * both threads have used since they last saved. Each snapshot therefore looks at those that have yet to save.
 */
final class PassedWalks {
    /** A thread may have left nodes of the walked fields in the touched ones. */
    private record Offer(long walked, long touched) {
        /** A collection is not taken to hold its own nodes, or all who add to a queue would share the fate of one who walks it. */
        long to(Frame taker) {
            long common = touched & (taker.held() | taker.readOnly);
            return switch (Long.bitCount(common)) {
                case 0 -> 0;
                case 1 -> walked & ~common;
                default -> walked;
            };
        }
    }

    /** Who makes each offer. Empty if several threads do. */
    private final Map<Offer, Optional<ThreadSegment>> offers = new HashMap<>();

    private PassedWalks() {}

    /** For the saver, while the object is frozen. Takes the lock. */
    static void note(ThreadSegment saver, ResidentObject resident) {
        try (var _ = saver.loop().lock()) {
            PassedWalks walks = new PassedWalks();
            List<Frame> frames = resident.frames.unsettled();
            addFrames(saver, resident, frames);
            addFrames(resident.holder, resident, frames);
            walks.add(resident.holder, resident.heldWalks, resident.heldTouched());
            frames.forEach(frame -> walks.add(frame.segment, frame.allWalks(), frame.touched()));
            frames.forEach(walks::passTo);
        }
    }

    private static void addFrames(@Nullable ThreadSegment segment, ResidentObject resident, List<Frame> frames) {
        for (Frame frame = segment == null ? null : segment.frame; frame != null; frame = frame.outer) {
            if (frame.resident == resident) {
                frames.add(frame);
            }
        }
    }

    private void add(@Nullable ThreadSegment giver, long walked, long touched) {
        if (walked != 0) {
            offers.merge(
                    new Offer(walked, touched),
                    Optional.ofNullable(giver),
                    (one, other) -> one.equals(other) ? one : Optional.empty());
        }
    }

    private void passTo(Frame taker) {
        offers.forEach(
                (offer, giver) -> taker.passedWalks |= giver.orElse(null) == taker.segment ? 0 : offer.to(taker));
    }
}
