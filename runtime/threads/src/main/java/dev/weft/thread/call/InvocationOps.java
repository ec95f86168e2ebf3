package dev.weft.thread.call;

import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ResidentObject;

/** The ways to run an object's method, other than {@link Op#INVOKE}. */
public final class InvocationOps {
    /** See {@code RemoteHold}. */
    static final Op INVOKE_IN_HOLD = Op.onObject(9);

    /** The reply is empty if the object does not exist. */
    public static final Op INVOKE_EXISTING = Op.onObject(10);

    private final Invocations invocations;

    public InvocationOps(Invocations invocations) {
        this.invocations = invocations;
    }

    public void register(Operations operations) {
        operations.onObject(INVOKE_IN_HOLD, this::invokeInHold);
        operations.onObject(INVOKE_EXISTING, (route, _, _) -> invocations.invoke(route));
    }

    private Reply invokeInHold(Route route, ResidentObject resident, byte[] payload) {
        return invocations.invokeInHold(route, resident, TaskCalls.Request.read(payload));
    }
}
