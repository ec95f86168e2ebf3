package dev.weft.thread.call;

import dev.weft.inspect.MethodName;
import dev.weft.loop.Attention;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Tails;
import dev.weft.thread.head.Journey;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Attempt} as the runtime sees it. {@link BriefVisits#maybeOpen} makes it, and then it is {@linkplain #run run} and {@linkplain
 * #close closed}. Until it is closed nothing has happened, so it may be given up at any point.
 */
public final class BriefVisit extends Attempt {
    private final BriefVisits visits;
    BriefCall call;
    Ref ref;
    int shard;
    private byte[] request;
    byte[] state;
    boolean keepsBody;

    /** The thread's segment on this member, if it has one. */
    @Nullable
    ThreadSegment own;

    /** The stamp of the shard's newest entry when the state was read. */
    long readAt;

    /** The object's count of ended holds at that time. */
    int endedBefore;

    /** Whether the thread had the monitor then. */
    boolean wasHolding;

    /** The thread's records. Once the visit has been kept, they include what it has seen and written here. */
    RecordSet deps = RecordSet.NONE;

    /** The object's, when the state was read. */
    RecordSet seen = RecordSet.NONE;

    boolean hasWritten;

    /** Null unless the call has tails. */
    @Nullable
    Journey journey;

    /** Null unless those have had the reply, which is then theirs. */
    Journeys.@Nullable Finished finished;

    /** See {@link #liveState}. It is null too if the state is too large for a later attempt. */
    byte @Nullable [] heldState;

    /** The object, once a visit that begins its method and stays has been kept. It has a use for the frame. */
    @Nullable
    ResidentObject resident;

    /** Null unless its states are to be in arrays that are used again. It is then the one that was offered for the next state. */
    byte @Nullable [] spareState;

    boolean isKept;

    /** It has been kept, and its object is not in the heap. So nothing refers to its states. */
    boolean leavesNoState;

    @SuppressWarnings("NullAway.Init") // it has a call whenever it is in use
    BriefVisit(BriefVisits visits) {
        this.visits = visits;
    }

    void open(
            BriefCall call,
            Ref ref,
            int shard,
            byte[] request,
            byte[] state,
            @Nullable Object body,
            boolean keepsBody) {
        open(ref, body);
        this.ref = ref;
        this.request = request;
        this.state = state;
        this.keepsBody = keepsBody;
        this.call = call;
        this.shard = shard;
    }

    @Override
    public byte[] request() {
        return request;
    }

    @Override
    public byte[] state() {
        return state;
    }

    @Override
    public boolean keepsBody() {
        return keepsBody;
    }

    void beginWithRoom(byte[] array) {
        spareState = array;
        offerRoom(array);
    }

    @Override
    @SuppressWarnings("NullAway") // see the constructor
    protected void clear() {
        super.clear();
        call = null;
        ref = null;
        request = null;
        state = null;
        keepsBody = false;
        shard = 0;
        own = null;
        readAt = 0;
        endedBefore = 0;
        wasHolding = false;
        deps = RecordSet.NONE;
        seen = RecordSet.NONE;
        hasWritten = false;
        journey = null;
        finished = null;
        heldState = null;
        resident = null;
        spareState = null;
        isKept = false;
        leavesNoState = false;
    }

    void beginWithHolds(int count) {
        inheritHolds(count);
    }

    void beginAs(Resumed from, boolean methodOwnsHold) {
        resume(from, methodOwnsHold);
    }

    /**
     * Runs the application's code, without the lock, on a Java thread that has no segment. That thread must run no other visit once it
     * {@linkplain dev.weft.thread.jvm.ThreadLocals#areInUse has thread-locals}.
     */
    public void run() {
        try {
            call.run(this);
            if (holdsMonitor()
                    && ending() != Ending.NEEDS_THREAD
                    && state.length <= BriefVisits.MOST_BYTES_BESIDE_FRAMES) {
                heldState = liveState();
            }
        } catch (Throwable _) {
            var _ = giveUp();
        }
    }

    /** Under the lock, and in place of {@link #run} or after it has returned. Once is enough, and {@link #drop} makes it a must. */
    public Ending close() {
        if (isDropped()) {
            Attention.lower();
            return Ending.NEEDS_THREAD;
        }
        return visits.keep(this) ? ending() : Ending.NEEDS_THREAD;
    }

    /** Under the lock, on any thread, before {@link #close}. The code stops at its next poll, and the visit will need a thread. */
    public void drop() {
        if (!isDropped()) {
            markDropped();
            Attention.raise();
        }
    }

    public MethodName method() {
        return call.method;
    }

    /** Whether it has made a record, in the object's shard. */
    public boolean hasWritten() {
        return hasWritten;
    }

    @Override
    public void finishTails() {
        Tails.Ending ending = journey == null || ending() != Ending.RETURNED
                ? null
                : visits.tails().maybeAnswer(this, reply());
        if (journey != null && ending != null) {
            finished = Journeys.finish(visits.loop(), journey, ending);
            returned(ending.reply());
        }
    }

    @Override
    protected void awaitSaves() {
        visits.awaitSaves(this);
    }

    @Override
    protected @Nullable Draft maybeDraft() {
        return call.maybeDraft(this, visits.encoding());
    }

    @Override
    protected boolean hasUsedItsSlice() {
        return visits.loop().sliceUsed();
    }
}
