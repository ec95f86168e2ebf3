package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.thread.ClassInits;
import dev.weft.thread.Frame;
import dev.weft.thread.Threads;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The caller's side of an operation on a shared object whose body the thread is not already in. */
final class Dispatch {
    private final Threads threads;
    private final Messages messages;

    Dispatch(Threads threads, Messages messages) {
        this.threads = threads;
        this.messages = messages;
    }

    /** Runs a method or writes a field. Values are copied only if they come from outside the object. */
    @Nullable
    Object call(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own != null) {
            return operation.run(own, arguments);
        }
        Frame visit = enter(target);
        return visit == null ? send(target, operation, arguments) : runInside(target, visit, operation, arguments);
    }

    private @Nullable Object runInside(Identity target, Frame visit, Operation operation, @Nullable Object[] arguments)
            throws Throwable {
        try {
            return operation.run(visit, arguments);
        } finally {
            leave(target, visit);
        }
    }

    @Nullable
    Object read(Identity target, Operation getter, long mask, Use use) throws Throwable {
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own == null) {
            return Borrowed.guard(send(target, getter, Messages.NO_ARGUMENTS), getter, use);
        }
        own.reach(mask);
        return getter.run(own, Messages.NO_ARGUMENTS);
    }

    /** Runs a method of the body's lambda or inner object in a frame, or without one if the body has been dropped. */
    @Nullable
    Object inside(Identity outer, MethodHandle method, @Nullable Object[] arguments) throws Throwable {
        Frame visit = enter(outer);
        try {
            return method.invokeWithArguments(arguments);
        } finally {
            if (visit != null) {
                leave(outer, visit);
            }
        }
    }

    /** Puts the thread into a frame on the target's own body, where nothing is copied. Null if that is not live. */
    @Nullable
    Frame enter(Identity target) {
        if (!target.mayBeLive()) {
            return null;
        }
        Frame visit = threads.visit(target.ref, Objects.requireNonNull(target.body));
        if (visit == null) {
            target.dropped = true;
        } else {
            visit.runFor(TaskRun.current().errand.waiting);
        }
        return visit;
    }

    void leave(Identity target, Frame visit) {
        Permits.settle(visit);
        target.left();
        threads.leave(visit);
    }

    /** The innermost frame, if the target is a handle to that frame's own object. */
    private @Nullable Frame ownFrame(Identity target) {
        Frame frame = threads.frame();
        return frame != null && frame.ref().equals(target.ref) ? frame : null;
    }

    private @Nullable Object send(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        return result(target, operation, threads.call(target.ref, messages.request(operation, arguments)));
    }

    private @Nullable Object result(Identity target, Operation operation, byte[] reply) throws Throwable {
        if (Messages.isThrown(reply)) {
            throw messages.thrownBy(operation, reply);
        }
        if (Messages.isNoSuchOperation(reply)) {
            throw new RefusedError("The node that owns " + target.ref + " has a version of its class without "
                    + operation + ". Run the same version of the class on both sides.");
        }
        return messages.value(reply);
    }
}
