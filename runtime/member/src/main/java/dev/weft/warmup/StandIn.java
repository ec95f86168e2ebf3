package dev.weft.warmup;

import dev.weft.ThreadFailedError;
import dev.weft.inspect.MethodName;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.api.Invoking;
import dev.weft.thread.api.Lifecycle;
import dev.weft.thread.api.Locking;
import dev.weft.thread.api.Tails;
import dev.weft.thread.api.Threads;
import dev.weft.thread.api.Undoing;
import dev.weft.thread.base.Retention;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.ThreadSegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The application of a {@link Rehearsal}. Woven code would reach the real member, so this does by hand what woven code does.
 *
 * <p>A thread holds one object's monitor, passes through some more, and waits in the last. Of the frames between, one stays and
 * the others leave with their calls. A request is the number of hops left, and a body is a counter of one byte.
 */
final class StandIn implements Invoking, Lifecycle, Encoding, Undoing, Tails {
    private static final byte HOPS = 5;
    private static final long COUNTER = 1;
    private static final int STAYS = 3;
    private static final MethodName METHOD = new MethodName("weft.stand-in", "pass");

    private final Threads threads;
    private final Runnable onWaiting;
    private final BriefCall attempts = new Attempts();

    private StandIn(Threads threads, Runnable onWaiting) {
        this.threads = threads;
        this.onWaiting = onWaiting;
    }

    static Application on(Threads threads, Runnable onWaiting) {
        StandIn app = new StandIn(threads, onWaiting);
        return new Application(app, app, app, app);
    }

    /** Returns once the thread is interrupted. */
    static byte[] travel(Threads client) {
        return client.call(anyObject(HOPS), new byte[] {HOPS});
    }

    /** Threads meet in the later objects, but never in the one that they hold. */
    private static Ref anyObject(int hopsLeft) {
        long key = ThreadLocalRandom.current().nextLong(hopsLeft == HOPS ? Long.MAX_VALUE : 500);
        return Ref.of("weft.stand-in", hopsLeft + "-" + key);
    }

    @Override
    public boolean isSynchronized(Ref ref, byte[] request) {
        return request[0] == HOPS || request[0] == 0;
    }

    @Override
    public byte[] invoke(Frame frame, byte[] request) {
        boolean resumes = frame.isRewinding();
        if (resumes) {
            var _ = frame.takeLocals();
            frame.endRewinding();
        } else {
            frame.setCode(request[0]);
            count(frame, isSynchronized(frame.ref(), request));
        }
        byte hopsLeft = (Byte) Objects.requireNonNull(frame.code());
        if (!resumes && hopsLeft > 0 && hopsLeft != STAYS && canLeave(frame)) {
            frame.leave(anyObject(hopsLeft - 1), new byte[] {(byte) (hopsLeft - 1)}, request);
            return Reply.LEFT.payload();
        }
        if (hopsLeft == 0 ? await(frame, resumes) : callOn(frame, hopsLeft - 1, resumes)) {
            return Reply.EMPTY;
        }
        unwind(frame);
        return Reply.UNWOUND.payload();
    }

    private static void unwind(Frame frame) {
        frame.beginUnwinding(List::of);
        frame.saveLocals(0, 0, 0, null, null);
        frame.endUnwinding();
    }

    @Override
    public BriefCall maybeBrief(Ref ref, byte[] request) {
        return attempts;
    }

    @Override
    public boolean keepsPartsToItself(Object body) {
        return true;
    }

    /** The same steps with no thread. A real crash also meets frames that attempts have left, and a rehearsal on threads would cost far more. */
    private final class Attempts extends BriefCall {
        Attempts() {
            super(METHOD);
        }

        @Override
        public void run(Attempt attempt) {
            Frame frame = attempt.frame;
            if (!frame.hasBody()) {
                frame.bind(attempt.state().clone());
            }
            if (attempt.resumed() != null) {
                attempt.returned(Reply.EMPTY);
                attempt.exitMethod();
                attempt.finishTails();
                return;
            }
            byte hopsLeft = attempt.request()[0];
            frame.setCode(hopsLeft);
            if (isSynchronized(attempt.ref(), attempt.request())) {
                attempt.enterMethod();
            }
            attempt.enter();
            count(frame, true);
            attempt.exit();
            if (hopsLeft == 0) {
                frame.offerPath(FramePath.FIRST_PATH | FramePath.HAS_HANDLER, null);
                attempt.waits(0);
            } else {
                frame.offerPath(FramePath.FIRST_PATH, null);
                attempt.calls(anyObject(hopsLeft - 1), new byte[] {(byte) (hopsLeft - 1)});
            }
            if (hopsLeft > 0 && hopsLeft != STAYS && attempt.mayLeave()) {
                attempt.left(attempt.request());
            } else {
                unwind(frame);
                attempt.unwound(true);
            }
        }

        @Override
        public void kept(Attempt attempt) {
            super.kept(attempt);
            if (attempt.ending() == Attempt.Ending.WAITS) {
                onWaiting.run();
            }
        }
    }

    private static boolean canLeave(Frame frame) {
        frame.offerPath(FramePath.FIRST_PATH, null);
        return frame.canUnwind() && frame.canLeave();
    }

    @Override
    public Tails tails() {
        return this;
    }

    @Override
    public boolean canFinishOn(long member) {
        return true;
    }

    @Override
    public Ending answer(ThreadSegment segment, byte[] reply) {
        return new Unchanged(reply);
    }

    @Override
    public Ending maybeAnswer(Attempt attempt, byte[] reply) {
        return new Unchanged(reply);
    }

    @Override
    public List<StackTraceElement> stackOf(byte[] frame) {
        return List.of();
    }

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Unchanged(byte[] reply) implements Ending {
        @Override
        public MethodName finish(Ref object, byte[] frame) {
            return METHOD;
        }
    }

    private void count(Frame frame, boolean holdsMonitor) {
        if (holdsMonitor) {
            frame.hasRead = true;
            frame.written |= COUNTER;
            ((byte[]) frame.body())[0]++;
            return;
        }
        threads.enter(frame.ref());
        try {
            count(frame, true);
        } finally {
            threads.exit(frame.ref());
        }
    }

    /** False if the frame is to unwind. */
    private boolean callOn(Frame frame, int hopsLeft, boolean resumes) {
        if (resumes) {
            return !Reply.isUnwound(threads.resumeCall(frame));
        }
        frame.offerPath(FramePath.FIRST_PATH, null);
        Ref next = anyObject(hopsLeft);
        byte[] request = {(byte) hopsLeft};
        return !Reply.isUnwound(frame.canUnwind() ? threads.callOrUnwind(next, request) : threads.call(next, request));
    }

    /** As {@link #callOn}. Like most waits, it has a handler. */
    private boolean await(Frame frame, boolean resumes) {
        try {
            if (resumes) {
                return threads.resumeWait(frame) != Locking.Wait.GOES_ON;
            }
            frame.offerPath(FramePath.FIRST_PATH | FramePath.HAS_HANDLER, null);
            onWaiting.run();
            if (frame.canUnwind()) {
                return threads.awaitOrUnwind(frame.ref(), 0);
            }
            threads.await(frame.ref(), 0);
            return true;
        } catch (InterruptedException e) {
            return true;
        } catch (ThreadFailedError e) {
            threads.pollInHandler();
            count(frame, true);
            throw e;
        }
    }

    @Override
    public byte[] failure(Throwable thrown) {
        throw new IllegalStateException("a rehearsed call went wrong", thrown);
    }

    @Override
    public Object construct(Frame frame) {
        byte[] body = new byte[1];
        frame.bind(body);
        return body;
    }

    @Override
    public Object load(Ref ref, byte[] state, Consumer<Object> bind) {
        return state.clone();
    }

    @Override
    public Object maybeLoadAhead(Ref ref, byte[] state, Consumer<Object> bind) {
        return state.clone();
    }

    @Override
    public Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        byte[] state = save(body);
        return () -> state;
    }

    @Override
    public boolean mayLockWhenMade(Ref ref) {
        return false;
    }

    @Override
    public Retention retention(Object body) {
        return Retention.NOT_AT_ALL;
    }

    @Override
    public byte[] save(Object body) {
        return ((byte[]) body).clone();
    }

    @Override
    public StateDiff compare(Object body, byte[] state) {
        return new Diff((byte[]) body, state);
    }

    @Override
    public Replaced restore(Object body, byte[] state, long keep) {
        if ((keep & COUNTER) == 0) {
            ((byte[]) body)[0] = state[0];
        }
        return Replaced.NOTHING;
    }

    private static final class Diff implements StateDiff {
        private final byte[] body;
        private final byte[] state;

        Diff(byte[] body, byte[] state) {
            this.body = body;
            this.state = state;
        }

        @Override
        public long differing(long fields) {
            return Arrays.equals(body, state) ? 0 : fields & COUNTER;
        }

        @Override
        public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
            return (fields & COUNTER) == 0 ? state : body.clone();
        }
    }
}
