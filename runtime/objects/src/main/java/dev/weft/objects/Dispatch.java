package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.Use;
import dev.weft.objects.task.BodyFrames;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.values.lending.LentValues;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The caller's side of an operation on a shared object whose body the thread is not already in. */
public final class Dispatch {
    private final Threads threads;
    private final Messages messages;

    Dispatch(Threads threads, Messages messages) {
        this.threads = threads;
        this.messages = messages;
    }

    /** Runs a method or writes a field. Values are copied only if they come from outside the object. */
    public @Nullable Object call(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        boolean isOwnCall = OwnCall.begins(target, operation);
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own != null) {
            exposeFor(operation);
            return operation.run(own, arguments);
        }
        Frame visit = BodyFrames.enter(threads, target);
        if (visit != null) {
            return runInside(target, visit, operation, arguments);
        }
        return send(target, operation, arguments, isOwnCall);
    }

    private @Nullable Object runInside(Identity target, Frame visit, Operation operation, @Nullable Object[] arguments)
            throws Throwable {
        try {
            exposeFor(operation);
            return operation.run(visit, arguments);
        } finally {
            BodyFrames.leave(threads, target, visit);
        }
    }

    public @Nullable Object read(Identity target, Operation getter, long mask, Use use) throws Throwable {
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own == null) {
            return Borrowed.guard(send(target, getter, Messages.NO_ARGUMENTS, false), getter, use);
        }
        own.reach(mask);
        exposeFor(getter);
        return getter.run(own, Messages.NO_ARGUMENTS);
    }

    /** Runs a method of the body's lambda or inner object in a frame, or without one if the body has been dropped. */
    public @Nullable Object inside(Identity outer, MethodHandle method, @Nullable Object[] arguments) throws Throwable {
        Frame visit = BodyFrames.enter(threads, outer);
        try {
            return method.invokeWithArguments(arguments);
        } finally {
            if (visit != null) {
                BodyFrames.leave(threads, outer, visit);
            }
        }
    }

    /** The innermost frame, if the target is a handle to that frame's own object, and that has not been deleted since. */
    private @Nullable Frame ownFrame(Identity target) {
        Frame frame = threads.frame();
        return frame != null && frame.ref().equals(target.ref) && !frame.isInDeletedBody() ? frame : null;
    }

    private @Nullable Object send(Identity target, Operation operation, @Nullable Object[] arguments, boolean isOwnCall)
            throws Throwable {
        Peeks.calling(operation);
        Ref ref = target.ref; // a parked thread then keeps no handle alive
        Messages.Request request = messages.request(operation, arguments, isOwnCall);
        LentValues lent = request.lent();
        if (lent == null) {
            return result(ref, operation, threads.call(ref, request.bytes()), null);
        }
        LendingCall call = new LendingCall(threads, target, operation, lent);
        return result(ref, operation, call.perform(request.bytes()), call);
    }

    /** Whether the calling thread has only a handle to the object, and is not in it. */
    public boolean isAway(Identity outer) {
        return outer.frame() == null && !outer.mayBeLive() && ownFrame(outer) == null;
    }

    /** Runs a method of an inner object in its outer one. The values are those of {@link InnerMethods#values}. */
    public @Nullable Object callInner(Identity outer, @Nullable Object[] values) throws Throwable {
        ClassInits.requireNone();
        return send(outer, Objects.requireNonNull(InnerMethods.maybeOf(values)), values, true);
    }

    private @Nullable Object result(Ref target, Operation operation, byte[] reply, @Nullable LendingCall lending)
            throws Throwable {
        if (Messages.isNoSuchOperation(reply)) {
            throw new RefusedError("The node that owns " + target + " has a version of its class without " + operation
                    + ". Run the same version of the class on both sides.");
        }
        Throwable thrown;
        try {
            Object outcome = lending == null ? messages.value(reply) : messages.takeBack(reply, lending.lent, lending);
            if (!Messages.isThrown(reply)) {
                return outcome;
            }
            thrown = messages.thrownBy(operation, (Throwable) Objects.requireNonNull(outcome));
        } catch (RefusedError unreadable) {
            // A refusal would say that the method's writes have been undone, and the owner has released them.
            throw operation.isSynchronized
                    ? new IllegalStateException(
                            operation.name + " has run on " + target
                                    + ", and its writes stay, but this process cannot read its outcome: " + unreadable,
                            unreadable)
                    : unreadable;
        }
        throw thrown;
    }

    /** Comes before the operation runs in the calling thread's frame. */
    static void exposeFor(Operation operation) {
        if (operation.exposes) {
            Parts.expose();
        }
    }
}
