package dev.weft.thread.call;

import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Standing;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.List;

/** The ways to run an object's method, other than {@link Op#INVOKE}. */
public final class InvocationOps {
    /** See {@code RemoteHold}. */
    static final Op INVOKE_IN_HOLD = Op.onObject(9);

    /** The same, after the names of the caller's holds to which it is a stranger; see {@link Standing}. */
    static final Op INVOKE_AS_STRANGER = Op.onObject(57);

    /** The reply is empty if the object does not exist. */
    public static final Op INVOKE_EXISTING = Op.onObject(10);

    private final Invocations invocations;

    public InvocationOps(Invocations invocations) {
        this.invocations = invocations;
    }

    public void register(Operations operations) {
        operations.onObject(INVOKE_IN_HOLD, this::invokeInHold);
        operations.onObject(INVOKE_AS_STRANGER, this::invokeAsStranger);
        operations.onObject(INVOKE_EXISTING, (route, _, _) -> invocations.invoke(route));
    }

    private Reply invokeInHold(Route route, ResidentObject resident, byte[] payload) {
        return invocations.invokeInHold(route, resident, TaskCalls.Request.read(payload, new In(payload)));
    }

    private Reply invokeAsStranger(Route route, ResidentObject resident, byte[] payload) {
        In in = new In(payload);
        List<Long> foreign = Arrays.stream(Baggage.readNumbers(in)).boxed().toList();
        TaskCalls.Request request = TaskCalls.Request.read(payload, in);
        return Standing.serve(foreign, () -> invocations.invokeInHold(route, resident, request));
    }
}
