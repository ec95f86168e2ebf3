package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.thread.api.Threads;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * Where a {@link BorrowingCall} reaches its {@link LendingCall} before it ends.
 *
 * @param place the lender's object, or its member if it is in no object
 * @param depth how many other loans of the thread are under way on that member
 */
record LoanAddress(Ref place, boolean isObject, int depth) {
    /** The ID of such a request. Its kind follows, then the depth, and then any changes. */
    static final long ID = Fingerprints.hash("<loan>");

    /** It brings the borrower's changes so far. */
    static final byte STORE = 1;

    /** It asks for the changes to the originals. */
    static final byte FETCH = 2;

    static LoanAddress read(In in) {
        return new LoanAddress(Ref.read(in), in.bool(), in.count());
    }

    void write(Out out) {
        place.write(out);
        out.bool(isObject).varint(depth);
    }

    Out request(byte kind) {
        return new Out().i64(ID).u8(kind).varint(depth);
    }

    /** The reply is empty if the lender's object has been deleted. */
    byte[] send(Threads threads, Out request) {
        return isObject ? threads.callExisting(place, request.toBytes()) : threads.callBack(place, request.toBytes());
    }
}
