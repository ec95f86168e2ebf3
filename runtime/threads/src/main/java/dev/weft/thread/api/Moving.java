package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.thread.state.Frame;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns unwound frames into bytes and back, so that their object can move; see {@code docs/internals/moving.md}. Nothing here needs the lock. */
public interface Moving {
    /** For an application whose frames never move. */
    Moving NONE = new Moving() {
        @Override
        public Packed pack(List<Frame> frames, Predicate<Frame> waits) throws Unmovable {
            throw new Unmovable(frames.getFirst(), "this application's frames do not move");
        }

        @Override
        public long placeOf(byte[] frame) {
            return 0;
        }

        @Override
        public boolean canResume(Ref object, byte[] frame) {
            return false;
        }

        @Override
        public Berth expect(Ref object, byte[] shared) {
            return () -> {};
        }

        @Override
        public void unpack(Frame frame, byte[] bytes, @Nullable Ref callee, @Nullable Berth berth) {
            throw new IllegalStateException("this application's frames do not move");
        }
    };

    /** A frame must stay where it is. The message says why, as a clause about its thread. */
    final class Unmovable extends Exception {
        private static final long serialVersionUID = 1;

        public final transient Frame frame;

        public Unmovable(Frame frame, String why) {
            super(why, null, false, false);
            this.frame = frame;
        }
    }

    /** A frame, and how many {@code synchronized} blocks on its own object it is in. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record PackedFrame(byte[] bytes, int blocks) {}

    /** An object's frames. The waiters' values that lead into the state or to each other's are {@code shared}, with that state. Mostly none do. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Packed(List<PackedFrame> frames, byte[] shared) {}

    /** Where {@linkplain Packed#shared shared values} wait for their frames. */
    interface Berth extends AutoCloseable {
        @Override
        void close();
    }

    /**
     * Packs all the frames of one object, in which nothing runs.
     *
     * @param waits whether a frame waits on that object. Each other must be in a call
     */
    Packed pack(List<Frame> frames, Predicate<Frame> waits) throws Unmovable;

    /** Names the code at which a packed frame or a tail stands. It loads no class, so it may run under the lock. */
    long placeOf(byte[] frame);

    /** Whether this process has that code unchanged. */
    boolean canResume(Ref object, byte[] frame);

    /** Has the next load of the object read these shared values too. It loads no class, so it may run under the lock. */
    Berth expect(Ref object, byte[] shared);

    /**
     * Makes a new frame the unwound one that the bytes describe, or throws.
     *
     * @param callee the object that it has called, or null if it waits
     */
    void unpack(Frame frame, byte[] bytes, @Nullable Ref callee, @Nullable Berth berth);
}
