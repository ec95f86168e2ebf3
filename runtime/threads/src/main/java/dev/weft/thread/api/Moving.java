package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import java.util.List;
import java.util.function.Consumer;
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
        public Packed packHeld(ResidentObject held, List<Frame> frames, Predicate<Frame> waits, @Nullable Berth earlier)
                throws Unmovable {
            throw new Unmovable(null, "this application's holds do not move");
        }

        @Override
        public Held landHeld(Ref object, byte[] shared, Consumer<Object> bind) {
            throw new IllegalStateException("this application's holds do not move");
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

        /** Null if it is the hold that must stay. */
        public final transient @Nullable Frame frame;

        public Unmovable(@Nullable Frame frame, String why) {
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

    /** A body with the changes of a hold that has not ended, and the values that lead into it. */
    record Held(Object body, Berth berth) {}

    /**
     * As {@link #pack}, for an object whose monitor is held. The shared values always have the state, as the hold has left it so far.
     *
     * @param earlier what the hold has come here with. Stubs that are elsewhere still need its values
     */
    Packed packHeld(ResidentObject held, List<Frame> frames, Predicate<Frame> waits, @Nullable Berth earlier)
            throws Unmovable;

    /** Loads what {@link #packHeld} has given, or throws. It runs no hook. {@code bind} is given the body before it is filled. */
    Held landHeld(Ref object, byte[] shared, Consumer<Object> bind);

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
