package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.LateStores;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.Use;
import dev.weft.objects.task.BodyFrames;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.call.LargeTransfers;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.lending.LentValues;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of an operation on a shared object whose body the thread is not already in.
 *
 * <p>A thread may stay parked in a call for long, so the work before and after it is in methods that are off the stack by then.
 * {@code conf/compiler.options} names them, to keep their code out of the parked frame.
 */
public final class Dispatch {
    private final Threads threads;
    private final Messages messages;

    Dispatch(Threads threads, Messages messages) {
        this.threads = threads;
        this.messages = messages;
    }

    /** The rest of a call that is not simply sent: it runs in place, lends values, or must wait for room. */
    private interface Detour {
        @Nullable
        Object take() throws Throwable;
    }

    /** Runs a method or writes a field. Values are copied only if they come from outside the object. */
    public @Nullable Object call(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        return complete(target.ref, operation, begin(target, operation, arguments));
    }

    /** Gives the request's bytes, or a {@link Detour}. */
    private Object begin(Identity target, Operation operation, @Nullable Object[] arguments) {
        return operation.isAtomic
                ? (Detour) () -> callAtomically(target, operation, arguments)
                : beginPlainly(target, operation, arguments);
    }

    private Object beginPlainly(Identity target, Operation operation, @Nullable Object[] arguments) {
        boolean isOwnCall = OwnCall.begins(target, operation);
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own != null) {
            var _ = own.endPath();
            exposeFor(operation);
            return (Detour) () -> operation.run(own, arguments);
        }
        Frame visit = BodyFrames.enter(threads, target);
        if (visit != null) {
            return (Detour) () -> runInside(target, visit, operation, arguments);
        }
        return encode(target, operation, arguments, isOwnCall);
    }

    /** The thread parks in here, with no handle, argument or request alive in this method. */
    private @Nullable Object complete(Ref target, Operation operation, Object requestOrDetour) throws Throwable {
        return requestOrDetour instanceof byte[] request
                ? result(target, operation, threads.call(target, request), null)
                : ((Detour) requestOrDetour).take();
    }

    @SuppressWarnings("NullAway") // an action's result may be null
    private @Nullable Object callAtomically(Identity target, Operation operation, @Nullable Object[] arguments) {
        ClassInits.requireNone();
        return threads.<@Nullable Object, RuntimeException>atomically(() -> {
            try {
                return complete(target.ref, operation, beginPlainly(target, operation, arguments));
            } catch (Throwable thrown) {
                throw SharedClasses.rethrow(thrown);
            }
        });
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
        return complete(target.ref, operation, encode(target, operation, arguments, isOwnCall));
    }

    /** Gives the request's bytes, or a {@link Detour}. */
    private Object encode(Identity target, Operation operation, @Nullable Object[] arguments, boolean isOwnCall) {
        Frame frame = threads.frame();
        if (frame != null) {
            frame.confirmPath(operation.signatureHash ^ target.ref.hashCode());
        }
        Peeks.calling(operation);
        Messages.Request request = messages.request(operation, arguments, isOwnCall);
        long size = LargeTransfers.countedBytes(request.bytes());
        if (size == 0) {
            return orLoan(target, operation, request);
        }
        if (ArgumentRoom.OF_PROCESS.tryTake(size, mayBeAwaited())) {
            return (Detour) () -> sendInRoom(target, operation, size, () -> request);
        }
        // The request is made anew, or each waiting thread would keep a copy.
        return (Detour) () -> {
            ArgumentRoom.OF_PROCESS.take(size, mayBeAwaited(), threads::poll);
            return sendInRoom(target, operation, size, () -> messages.request(operation, arguments, isOwnCall));
        };
    }

    private @Nullable Object sendInRoom(
            Identity target, Operation operation, long taken, Supplier<Messages.Request> request) throws Throwable {
        try {
            return complete(target.ref, operation, orLoan(target, operation, request.get()));
        } finally {
            ArgumentRoom.OF_PROCESS.giveBack(taken);
        }
    }

    private Object orLoan(Identity target, Operation operation, Messages.Request request) {
        byte[] bytes = request.bytes();
        LentValues lent = request.lent();
        return lent == null ? bytes : (Detour) () -> lend(target, operation, bytes, lent);
    }

    private @Nullable Object lend(Identity target, Operation operation, byte[] request, LentValues lent)
            throws Throwable {
        LendingCall call = new LendingCall(threads, target, operation, lent);
        int loans = lent.canChange() ? 1 : 0;
        LateStores.countLoans(loans);
        try {
            return result(target.ref, operation, call.perform(request), call);
        } finally {
            LateStores.countLoans(-loans);
        }
    }

    /** Whether the calling thread holds a monitor, or is inside a call. */
    private static boolean mayBeAwaited() {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment != null
                && (segment.callDepth() > 0 || segment.callChain().holdsAny());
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
        Object outcome = decode(target, operation, reply, lending);
        if (Messages.isThrown(reply)) {
            throw (Throwable) Objects.requireNonNull(outcome); // here, since each compiled frame is slow to unwind
        }
        return outcome;
    }

    /** What the operation has returned or thrown. */
    private @Nullable Object decode(Ref target, Operation operation, byte[] reply, @Nullable LendingCall lending)
            throws Throwable {
        Frame frame = threads.frame();
        long path = frame == null ? FramePath.UNKNOWN_PATH : frame.endPath();
        if (Messages.isNoSuchOperation(reply)) {
            throw new RefusedError("The node that owns " + target + " has a version of its class without " + operation
                    + ". Run the same version of the class on both sides.");
        }
        try {
            Object outcome = lending == null ? messages.value(reply) : messages.takeBack(reply, lending.lent, lending);
            return Messages.isThrown(reply)
                    ? messages.thrownBy(operation, path, (Throwable) Objects.requireNonNull(outcome))
                    : outcome;
        } catch (RefusedError unreadable) {
            // A refusal would say that the method's writes have been undone, and the owner has released them.
            throw operation.isSynchronized
                    ? new IllegalStateException(
                            operation.name + " has run on " + target
                                    + ", and its writes stay, but this process cannot read its outcome: " + unreadable,
                            unreadable)
                    : unreadable;
        }
    }

    /** Comes before the operation runs in the calling thread's frame. */
    static void exposeFor(Operation operation) {
        if (operation.exposes) {
            Parts.expose();
        }
    }
}
