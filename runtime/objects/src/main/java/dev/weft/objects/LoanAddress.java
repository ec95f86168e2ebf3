package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names a loan, for the requests between its {@link BorrowingCall} and its {@link LendingCall}.
 *
 * @param place the lender's object, or its member if it is in no object
 * @param depth how many other loans of the thread are under way on that member
 * @param exchanges false if no other code can see the originals yet. They may still become parts, so the loan is settled as any other
 */
record LoanAddress(Ref place, boolean isObject, int depth, boolean exchanges) {
    /** The ID of such a request. Its kind follows, then the address, and then any changes. */
    static final long ID = Fingerprints.hash("<loan>");

    /** It brings the borrower's changes so far. */
    static final byte STORE = 1;

    /** It asks for the changes to the originals. */
    static final byte FETCH = 2;

    /** It tells the borrower that the thread has come back into the lender's object. */
    static final byte REENTERED = 3;

    /** It has no address, and is for {@link KeptArguments}. */
    static final byte SETTLE = 4;

    static LoanAddress read(In in) {
        return new LoanAddress(Ref.read(in), in.bool(), in.count(), in.bool());
    }

    void write(Out out) {
        place.write(out);
        out.bool(isObject).varint(depth).bool(exchanges);
    }

    Out request(byte kind) {
        Out out = new Out().i64(ID).u8(kind);
        write(out);
        return out;
    }

    /** Sends it to the lender. The reply is empty if that one's object has been deleted. */
    byte[] send(Threads threads, Out request) {
        return isObject ? threads.callExisting(place, request.toBytes()) : threads.callBack(place, request.toBytes());
    }

    /** Serves what follows the ID. The visit is the thread's new frame, if the request is for an object. */
    static byte[] serve(@Nullable Frame visit, In request) {
        int kind = request.u8();
        return switch (kind) {
            case SETTLE -> KeptArguments.serve(Objects.requireNonNull(visit), request);
            case REENTERED -> BorrowingCall.noteReentry(read(request));
            default -> LendingCall.serve(visit, kind, read(request).depth, request);
        };
    }
}
