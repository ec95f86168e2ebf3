package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.message.CallChain;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/**
 * An edit that takes one visit out of a thread. The member that awaits the visit's answer, its <em>keeper</em>, gets the visit's frames as stubs,
 * and the call that the innermost of them has open.
 *
 * @param keepersDepth the depth of the keeper's own call
 * @param from where the visit's entries begin in the call chain, or earlier
 * @param chain the call chain as the open call has left with it
 * @param stubs innermost first
 */
public record Splice(long keeper, int keepersDepth, int from, CallChain chain, OpenCall call, List<KeptStub> stubs)
        implements Writable {
    /** Its request is empty if a redirection would bring that back. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record OpenCall(long callee, int depth, long hop, Ref ref, byte[] request) {}

    /**
     * A frame, or all the tails of the visit.
     *
     * @param object for tails, the one whose owner is to finish them
     * @param frame for tails, their {@link dev.weft.thread.message.Travel}
     * @param holds how many entries of the call chain the frame has made, all for its own object's monitor
     * @param ownsHold see {@link Resumption}, as for the term
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record KeptStub(Ref object, byte[] frame, int term, int holds, boolean ownsHold, boolean isTails) {}

    public static Splice read(In in) {
        Splice splice = new Splice(
                in.varint(),
                in.count(),
                in.count(),
                CallChain.read(in),
                new OpenCall(in.varint(), in.count(), in.varint(), Ref.read(in), in.bytes()),
                new ArrayList<>());
        for (int left = in.count(); left > 0; left--) {
            splice.stubs.add(new KeptStub(Ref.read(in), in.bytes(), in.count(), in.count(), in.bool(), in.bool()));
        }
        return splice;
    }

    @Override
    public void write(Out out) {
        chain.write(out.varint(keeper).varint(keepersDepth).varint(from));
        call.ref.write(out.varint(call.callee).varint(call.depth).varint(call.hop));
        out.bytes(call.request).varint(stubs.size());
        for (KeptStub stub : stubs) {
            stub.object.write(out);
            out.bytes(stub.frame)
                    .varint(stub.term)
                    .varint(stub.holds)
                    .bool(stub.ownsHold)
                    .bool(stub.isTails);
        }
    }
}
