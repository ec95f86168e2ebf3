package dev.weft.thread.call;

import dev.weft.thread.call.Splice.KeptStub;
import dev.weft.thread.call.Splice.OpenCall;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The lazy part of an outgoing call that has to do with frames which have moved. Guarded by the loop lock while the call is away. */
final class CallEdits {
    /** Stands in for a missing part. Nothing writes to it. */
    static final CallEdits NONE = new CallEdits();

    /** Set if no frame has made the call, since it only takes the place of this one. */
    IncomingCalls.@Nullable Incoming inPlaceOf;

    /** The call that it has become in a {@link Splice}, until its reply has been looked at. */
    @Nullable
    OpenCall spliced;

    /** If it is a keeper's: those that must be resumed before it has its answer, innermost first. */
    @Nullable
    ArrayDeque<KeptStub> stubs;

    /** For a keeper's call: its own depth, how many holds are further out, and the call that it is making for its stubs. */
    int depth;

    int holdsBelow;

    Calls.@Nullable Outgoing inner;

    /** For that inner call: the keeper's. */
    Calls.@Nullable Outgoing keeper;

    /** How many entries on top of the call chain belong to the frame that the call resumes. They leave with it, and do not come back. */
    int handsOver;
}
