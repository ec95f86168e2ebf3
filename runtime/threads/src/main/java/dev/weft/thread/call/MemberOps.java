package dev.weft.thread.call;

import dev.weft.thread.api.Application;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;

/** Takes a request back to code of the thread that is in no object, and so may be on a client. */
public final class MemberOps {
    public static final Op CALL_BACK = Op.onMember(45);

    private final Application app;
    private final Causality causality;

    public MemberOps(Application app, Causality causality) {
        this.app = app;
        this.causality = causality;
    }

    public void register(Operations operations) {
        operations.on(CALL_BACK, this::callBack);
    }

    /** Such code may show anybody what it gets, so the request waits for the thread's saves as a reply does. */
    private Reply callBack(Route route, byte[] payload) {
        route.segment.await(() -> causality.allSaved(route.segment));
        return Reply.done(app.invoking().calledBack(payload));
    }
}
