package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.inspect.MethodName;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.api.Tails;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.FrameStack;
import dev.weft.thread.state.SavedLocals;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the frames that have {@linkplain Departures left their objects}. Such a <em>tail</em> is rewound as any frame is, but on a blank
 * instance of its class, which the weaver has proved that it does not use.
 */
final class TailRunner implements Tails {
    /** Only recursions have more, and those are then looked up anew. */
    private static final int MOST_PLACES = 4_096;

    /** A place, as this process has resolved it. */
    private static final class Resolved {
        final long hash;
        final FramePlace place;
        final Operation method;
        final Object blank;

        /** Both are null until an exception has come to it here. The second stays so if a handler may look at one. */
        volatile StackTraceElement @Nullable [] trace;

        volatile byte @Nullable [] asCaller;

        Resolved(long hash, FramePlace place, SharedType type) {
            this.hash = hash;
            this.place = place;
            method = Objects.requireNonNull(type.operation(place.method()));
            blank = type.plain();
        }
    }

    private final Catalog catalog;
    private final Messages messages;
    private final FrameBytes bytes;
    private final Map<Long, Resolved> places = new ConcurrentHashMap<>();
    private volatile LongPredicate hasSameCode = _ -> false;

    TailRunner(Catalog catalog, Messages messages, FrameBytes bytes) {
        this.catalog = catalog;
        this.messages = messages;
        this.bytes = bytes;
    }

    void finishOnlyOn(LongPredicate members) {
        hasSameCode = members;
    }

    @Override
    public boolean canFinishOn(long member) {
        return hasSameCode.test(member);
    }

    @Override
    public List<StackTraceElement> stackOf(byte[] frame) {
        return FrameBytes.placeOf(frame).stack();
    }

    @Override
    public Ending answer(ThreadSegment segment, byte[] reply) {
        return new Run(segment, null, reply);
    }

    @Override
    public Ending maybeAnswer(Attempt attempt, byte[] reply) {
        return new Run(null, attempt, reply);
    }

    private Resolved resolve(Ref object, byte[] frame, long hash) {
        Resolved resolved = places.get(hash);
        if (resolved == null) {
            resolved = new Resolved(hash, FrameBytes.placeOf(frame), catalog.typeOf(object));
            if (places.size() >= MOST_PLACES) {
                places.clear();
            }
            places.put(hash, resolved);
        }
        return resolved;
    }

    /** One reply's way through the tails. It is also the site of each, by which that takes its call's outcome. */
    final class Run implements Ending, FrameStack.CallSite {
        // It runs for one of these two.
        private final @Nullable ThreadSegment segment;
        private final @Nullable Attempt attempt;

        /** Null if the last tail has returned a {@link #value} that needs no copy. */
        private byte @Nullable [] reply;

        private @Nullable Object value;
        private @Nullable Resolved current;

        /** That of a tail which has returned. A tail uses nothing of its frame but the saved locals. */
        private @Nullable Frame spare;

        // A tail's values are immutable, so equal tails can have the same.
        private byte @Nullable [] lastFrame;
        private @Nullable SavedLocals lastLocals;

        private Run(@Nullable ThreadSegment segment, @Nullable Attempt attempt, byte[] reply) {
            this.attempt = attempt;
            this.segment = segment;
            this.reply = reply;
        }

        @Override
        public List<StackTraceElement> stack() {
            return List.of();
        }

        @Override
        public MethodName finish(Ref object, byte[] frame) {
            Frame tail;
            Resolved resolved;
            try {
                long place = FrameBytes.hashOfPlace(frame);
                resolved = current != null && current.hash == place ? current : resolve(object, frame, place);
                current = resolved;
                if (passesUnseen(resolved)) {
                    return resolved.method.method;
                }
                if (frame != lastFrame || lastLocals == null) {
                    lastLocals = bytes.localsOf(frame, resolved.place);
                    lastFrame = frame;
                }
                tail = spare != null ? spare : attempt != null ? attempt.blankTail(object) : new Frame(object);
                spare = null;
                tail.beginRewinding(this, lastLocals);
            } catch (Throwable thrown) {
                throw fail(object, thrown);
            }
            try {
                value = Entry.rewind(this, tail, resolved);
                spare = tail;
                reply = value == null || Immutables.isAtom(value)
                        ? null
                        : messages.returned(value, resolved.method.resultName);
            } catch (Throwable thrown) {
                if (tail.isRewinding()) {
                    throw fail(object, thrown);
                }
                threw(thrown);
            }
            return resolved.method.method;
        }

        /** As {@link Dispatch#failsUnseen}: an exception that no handler covers only gets the frame's lines. */
        private boolean passesUnseen(Resolved resolved) {
            byte[] asCaller = resolved.asCaller;
            byte[] passed = reply == null || asCaller == null || (resolved.place.path() & FramePath.IS_GUARDED) != 0
                    ? null
                    : Messages.maybePassOn(asCaller, reply);
            reply = passed == null ? reply : passed;
            return passed != null;
        }

        private void threw(Throwable thrown) {
            if (segment != null) {
                segment.checkAlive();
            } else if (thrown instanceof Error) {
                throw Objects.requireNonNull(attempt).giveUp();
            }
            reply = messages.threw(ClassInits.refusalBehind(thrown));
        }

        /** An error in the rewinding itself passes all handlers by, and fails the thread. */
        private Error fail(Ref object, Throwable thrown) {
            if (segment == null) {
                return Objects.requireNonNull(attempt).giveUp();
            }
            try (var _ = segment.loop().lock()) {
                segment.kill("its call in " + object + " could not be resumed: "
                        + thrown.getClass().getName());
            }
            segment.checkAlive();
            return new AssertionError("the thread is alive", thrown);
        }

        private void setTail(@Nullable Frame tail) {
            if (segment != null) {
                segment.setTail(tail);
            } else {
                Objects.requireNonNull(attempt).setTail(tail);
            }
        }

        /** The tail is back at its call. Gives what that has returned, or throws what it has thrown. */
        @Nullable
        Object resume() throws Throwable {
            setTail(null);
            byte[] bytesOfReply = reply;
            if (bytesOfReply == null) {
                return value;
            }
            Resolved resolved = Objects.requireNonNull(current);
            if (Messages.isNoSuchOperation(bytesOfReply)) {
                throw new RefusedError("The node that owns the object has a version of its class without "
                        + calleeOf(resolved) + ". Run the same version of the class on both sides.");
            }
            Object outcome = read(resolved, bytesOfReply);
            if (!Messages.isThrown(bytesOfReply)) {
                return outcome;
            }
            StackTraceElement[] known = resolved.trace;
            StackTraceElement[] trace = known != null ? known : Traces.innermostFrame(new Throwable().getStackTrace());
            if (known == null) {
                resolved.trace = trace;
                boolean mayCatch = (resolved.place.path() & FramePath.HAS_HANDLER) != 0;
                resolved.asCaller = mayCatch ? null : messages.caller(false, trace);
            }
            throw Traces.stitch((Throwable) Objects.requireNonNull(outcome), false, () -> trace);
        }

        private @Nullable Object read(Resolved resolved, byte[] outcome) {
            try {
                return messages.value(outcome);
            } catch (RefusedError unreadable) {
                // A refusal would say that the callee's writes have been undone, and its owner has released them.
                throw new IllegalStateException(
                        calleeOf(resolved) + " has run, and its writes stay, but this process cannot read its outcome: "
                                + unreadable,
                        unreadable);
            }
        }

        private static String calleeOf(Resolved resolved) {
            StackTraceElement callee = resolved.place.stack().getFirst();
            return callee.getClassName() + "." + callee.getMethodName();
        }

        @Override
        public byte[] reply() {
            try {
                return reply != null
                        ? reply
                        : messages.returned(value, Objects.requireNonNull(current).method.resultName);
            } catch (Throwable thrown) {
                threw(thrown);
                return Objects.requireNonNull(reply);
            }
        }
    }

    /** Traces end at this class. */
    static final class Entry {
        private Entry() {}

        private static @Nullable Object rewind(Run run, Frame tail, Resolved resolved) throws Throwable {
            run.setTail(tail);
            try {
                return resolved.method.rewindOn(resolved.blank);
            } finally {
                run.setTail(null);
            }
        }
    }
}
