package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets a frame unwind while it has called its own object through a handle, as a route does that has one stop twice. The method runs in the caller's
 * frame, as a helper does. But the caller's code takes it for another object's, so it is noted between the two methods' saved values.
 */
final class OwnHandles {
    /** The site of that note, whose first number is the method's ID. */
    static final int SITE = -1;

    private OwnHandles() {}

    /** Takes the path that the frame has for this call. */
    static long pathOf(Frame frame, Identity handle, Operation callee) {
        frame.confirmPath(callee.signature, handle);
        long path = frame.endPath();
        boolean isAsAHelper = callee.isMethod()
                && !(callee.isSynchronized || callee.isAtomic || callee.isLambda || callee.continuation >= 0)
                && frame.code() instanceof Operation own
                && own.member().getDeclaringClass() == callee.member().getDeclaringClass();
        return isAsAHelper
                ? FramePath.extend(path, (callee.id & ~FramePath.FLAGS) | FramePath.NEEDS_NODE)
                : FramePath.UNKNOWN_PATH;
    }

    static @Nullable Object run(Frame frame, long path, Operation callee, @Nullable Object[] arguments)
            throws Throwable {
        if (path == FramePath.UNKNOWN_PATH) {
            return callee.run(frame, arguments);
        }
        frame.offerPath(path, callee.key);
        return noteIfUnwinding(frame, callee, callee.run(frame, arguments));
    }

    /** The frame has been rewound as far as such a call. */
    static @Nullable Object rewind(Frame frame) throws Throwable {
        frame.beginRewinding();
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            throw attempt.giveUp(); // nothing has shown that the callee may run in one
        }
        long id = frame.takeLocals().number0();
        Operation callee =
                Objects.requireNonNull(Identity.require(frame.body()).type.operation(id));
        return noteIfUnwinding(frame, callee, callee.rewindOn(frame.body()));
    }

    private static @Nullable Object noteIfUnwinding(Frame frame, Operation callee, @Nullable Object result) {
        if (frame.isUnwinding()) {
            frame.saveLocals(SITE, callee.id, 0, null, null);
        }
        return result;
    }
}
