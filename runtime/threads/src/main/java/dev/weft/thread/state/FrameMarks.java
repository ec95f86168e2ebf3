package dev.weft.thread.state;

/**
 * A call's <em>marks</em>: the fields that it may have changed or read. A set of fields is a mask: bit i is field i, and fields past
 * 62 share bit 63. Here a <em>part</em> is a mutable object that the body's state leads to, such as a list in one of its fields.
 *
 * <p>This is a layer of every {@link Frame}. Only the frame's own thread writes the marks, without the lock. The fields that the
 * hooks of woven code use at every access are public.
 */
public abstract sealed class FrameMarks extends FrameTimes permits FramePath {
    /** The set of all fields. */
    public static final long ALL_FIELDS = -1L;

    /** The fields assigned since the frame last saved. */
    public long written;

    /** The fields whose mutable contents were reached since then. A transient field may lead into all. */
    public long reached;

    /** The fields of whose collections the call may itself have made an iterator, an entry or a view. Nothing clears them. */
    public long walked;

    /** The fields that hold an array of primitives which was stored into, and to which no local variable leads. */
    public long filled;

    /** The fields whose contents had only read-only accesses. They need no saving, but a local variable may lead into them. */
    public long readOnly;

    /** The fields that were read outside synchronized methods. An assignment to one may build on what it held. */
    public long read;

    /** The call has read a field that can change, since it last called another object; see {@code Causality.isIndependent}. */
    public boolean hasRead;

    /** The call has ever read such a field in code that takes a monitor, where {@link #read} does not say which. */
    public boolean hasReadUnmarked;

    /** The call may hold a part that it only reads, and read it again with no further mark. */
    public boolean keepsPart;

    /** The call has read or assigned a field whose value is an immutable object. Code can still compare that by identity. */
    public boolean keepsValue;

    /** Fields reached before the last save. A local variable may still lead into them. */
    private long aliased;

    /** The fields in which the write barrier has admitted a change to a claimed part. */
    private long admitted;

    /** The body's parts were claimed before the call ran, and the barrier has seen all that it did, so {@link #changed} is exact. */
    private boolean exact;

    /** Since it last saved, the call may have told another thread of its writes. Other threads read this. */
    private volatile boolean signalled;

    private byte countedSignals;
    private byte countedRelays;

    /** The call has saved before a signal, and the barrier has seen all that it has changed since. */
    private boolean seenSinceSignal;

    /** The object's {@link FrameSet#saves} when the call began. */
    private final int savesBefore;

    FrameMarks(int savesBefore) {
        this.savesBefore = savesBefore;
    }

    private Frame frame() {
        return (Frame) this;
    }

    // Making marks

    /** Marks the fields, before the call can get at their parts. */
    public final void reach(long fields) {
        reachElements(fields);
        walked |= fields;
    }

    /** As {@link #reach}, if the call only adds, finds or removes elements. */
    public final void reachElements(long fields) {
        if ((reached & fields) != fields) {
            FrameReports.reaching(frame(), fields);
            reached |= fields;
            if (frame().isInPlainObject()) {
                readOnly |= fields; // these two tell what it has seen while its other marks do not count
                keepsPart = true;
            }
        }
    }

    /** Marks the fields, before the call stores into their arrays. */
    public final void fill(long fields) {
        FrameReports.reaching(frame(), fields);
        filled |= fields;
    }

    /** The call is about to change a part of these fields. */
    public final void admit(long fields) {
        reachElements(fields);
        if ((changed() & fields) != fields) {
            admitted |= fields;
        }
    }

    /** The frame runs a task that may hold parts of these fields. */
    public final void borrow(long fields) {
        if (fields != 0) {
            FrameReports.reaching(frame(), fields);
            aliased |= fields;
            walked |= fields;
        }
    }

    /** True once the body's parts are claimed, before the call runs. False once it may change a part unseen. */
    public final void setExact(boolean exact) {
        this.exact = exact;
    }

    /** The call is about to signal. Another thread's save does not clear this, since it may come before the signal's own store. */
    public final void markSignalled() {
        if (!signalled && frame().resident != null) {
            frame().resident.frames.markPublished();
            signalled = true;
        }
    }

    /** The call may change a part that no hook names. */
    public final void changingUnseen() {
        seenSinceSignal = false;
        exact = false;
    }

    /** The call has saved before a signal. Its parts are claimed if it is exposed, and the barrier then sees its changes. */
    public final void markSavedForSignal() {
        markSaved();
        seenSinceSignal = frame().isExposed();
    }

    /** Whether the call may have a change that its next signal would tell of. One that only goes on reading has none. */
    public final boolean hasNewsForSignal() {
        return seenSinceSignal ? hasSeenChanges() : touched() != 0;
    }

    /** Whether it has an unsaved change that the barrier has seen. A task's parts are claimed, so that is each which woven code makes. */
    public final boolean hasSeenChanges() {
        FrameSaves saves = frame().saves();
        return (changed() | saves.owed() | saves.hidden()) != 0;
    }

    /** False once the call has counted that many, which must fit a byte. */
    public final boolean countSignal(int most) {
        if (countedSignals >= most) {
            return false;
        }
        countedSignals++;
        return true;
    }

    /** Whether the call's signal may pass on what another thread has signalled in its object. It is so at most that many times. */
    public final boolean countRelay(int most) {
        ResidentObject resident = frame().resident;
        if (countedRelays >= most || resident == null || !resident.frames.anyPublished() || !hasUsedState()) {
            return false;
        }
        countedRelays++;
        return true;
    }

    /** Takes on the marks of an attempt that has run in the call's place. If that has released, all earlier changes are saved. */
    public final void addMarksOf(Attempt attempt) {
        FrameMarks tried = attempt.frame;
        if (attempt.hasReleased()) {
            markSaved();
        }
        long parts = tried.reached | tried.aliased;
        written |= tried.written;
        reached |= tried.reached;
        aliased |= tried.aliased;
        walked |= tried.walked;
        filled |= tried.filled;
        readOnly |= tried.readOnly | parts;
        read |= tried.read;
        hasRead |= tried.hasRead;
        hasReadUnmarked |= tried.hasReadUnmarked;
        keepsPart |= tried.keepsPart || parts != 0;
    }

    // Clearing them

    /** The call has exchanged dependencies with its object, which covers all that it has read. */
    public final void forgetReads() {
        hasRead = false;
    }

    /** The call's changes to these fields have been undone. It may still have their parts. */
    public final void forgetChanges(long fields) {
        aliased |= (written | filled | admitted) & fields;
        written &= ~fields;
        filled &= ~fields;
        admitted &= ~fields;
    }

    /** The call has nothing unsaved, and none of its code will run on this body again. */
    final void forgetMarks() {
        markSaved();
        aliased = 0;
    }

    /** All that the call has changed so far is saved. */
    public final void markSaved() {
        FrameFailure.noteChanges(frame());
        aliased |= reached;
        written = 0;
        reached = 0;
        filled = 0;
        admitted = 0;
        if (signalled) {
            signalled = false;
        }
        frame().tasks().saved();
    }

    // Reading them

    public final boolean hasSignalled() {
        return signalled;
    }

    /** The fields that the call may have changed and not saved. There are none while it {@link Frame#onlyReads}, whatever its marks. */
    public final long touched() {
        long marks = fresh() | aliased | frame().saves().owed();
        return marks == 0 || frame().onlyReads() ? 0 : marks;
    }

    /** The marks that the call has made since it last saved. */
    public final long fresh() {
        return written | reached | filled;
    }

    /** Whether its only marks are those of parts that it had in hand before it last saved, or from its start. */
    public final boolean hasOnlyOldMarks() {
        return (fresh() | frame().saves().owed() | frame().saves().saving()) == 0;
    }

    /** The fields that the call is known to have changed, if the body's parts are claimed. */
    public final long changed() {
        return written | filled | admitted;
    }

    /** As {@link #touched}, unless the barrier knows better. */
    public final long mayHaveChanged() {
        return exact ? changed() | frame().saves().owed() : touched();
    }

    /** The fields whose parts the call may change, or may have changed since it last saved. */
    public final long reachable() {
        return reached | aliased | filled;
    }

    /** The fields whose parts the call may have in hand. */
    public final long held() {
        Frame frame = frame();
        return frame.resident != null && frame.resident.maker() == frame.segment ? ALL_FIELDS : reached | aliased;
    }

    /**
     * Whether a local variable may lead to a part that the marks do not. A mark names the field that led to the part, and the
     * part may have moved since. A comparison with the last save shows only the moves that are not saved.
     */
    public final boolean mayHoldMovedPart() {
        return hasOutlastedASave() && (reached | aliased | readOnly) != 0;
    }

    public final boolean hasOutlastedASave() {
        return savesBefore != frame().resident.frames.saves;
    }

    /** Whether a local variable may hold anything of the state. */
    public final boolean hasUsedState() {
        return hasReadUnmarked || keepsPart || (touched() | aliased | readOnly | read) != 0;
    }

    /** Whether a local variable may hold an object that the state has too. */
    public final boolean mayShareObjects() {
        return keepsValue || keepsPart || (reached | aliased) != 0;
    }

    @Override
    void clear() {
        super.clear();
        written = 0;
        reached = 0;
        walked = 0;
        filled = 0;
        readOnly = 0;
        read = 0;
        hasRead = false;
        hasReadUnmarked = false;
        keepsPart = false;
        keepsValue = false;
        aliased = 0;
        admitted = 0;
        exact = false;
        if (signalled) {
            signalled = false;
        }
        countedSignals = 0;
        countedRelays = 0;
        seenSinceSignal = false;
    }
}
