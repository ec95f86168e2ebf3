package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.ClassInits;
import dev.weft.thread.Frame;
import dev.weft.thread.Threads;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The caller's side of an operation on a shared object whose body the thread is not already in. */
final class Dispatch {
    private final Threads threads;
    private final Messages messages;

    Dispatch(Threads threads, Messages messages) {
        this.threads = threads;
        this.messages = messages;
    }

    /** Code to run in a frame. */
    private interface Work {
        @Nullable
        Object run(Frame frame) throws Throwable;
    }

    /** Runs a method or writes a field. Values are copied only if they come from outside the object. */
    @Nullable
    Object call(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own != null) {
            return operation.run(own, arguments);
        }
        if (target.mayBeLive()) {
            Visit visit = visit(target, frame -> operation.run(frame, arguments));
            if (visit.entered) {
                return visit.result;
            }
        }
        return send(target, operation, arguments);
    }

    @Nullable
    Object read(Identity target, Operation getter, long mask, Use use) throws Throwable {
        ClassInits.requireNone();
        Frame own = ownFrame(target);
        if (own == null) {
            return Borrowed.guard(send(target, getter, Messages.NO_ARGUMENTS), getter, use);
        }
        own.reached |= mask;
        return getter.run(own, Messages.NO_ARGUMENTS);
    }

    /** Runs a method of the body's lambda or inner object in a frame, or without one if the body has been dropped. */
    @Nullable
    Object inside(Identity outer, MethodHandle method, @Nullable Object[] arguments) throws Throwable {
        Visit visit = visit(outer, _ -> method.invokeWithArguments(arguments));
        return visit.entered ? visit.result : method.invokeWithArguments(arguments);
    }

    /** Saves what a task has changed in these fields. False if the body is gone. */
    boolean save(Identity target, long fields, Object task) {
        return target.mayBeLive()
                && enter(target, frame -> {
                            frame.changedThrough(task, fields);
                            threads.changedEarlier(frame, fields);
                            frame.doubt();
                            return null;
                        })
                        .entered;
    }

    /** The innermost frame, if the target is a handle to that frame's own object. */
    private @Nullable Frame ownFrame(Identity target) {
        Frame frame = threads.frame();
        return frame != null && frame.ref().equals(target.ref) ? frame : null;
    }

    private @Nullable Object send(Identity target, Operation operation, @Nullable Object[] arguments) throws Throwable {
        Outsiders.checkpoint();
        return result(target, operation, threads.call(target.ref, messages.request(operation, arguments)));
    }

    private @Nullable Object result(Identity target, Operation operation, byte[] reply) throws Throwable {
        if (Messages.isThrown(reply)) {
            throw Traces.stitch(messages.thrown(reply), operation);
        }
        if (Messages.isNoSuchOperation(reply)) {
            throw new RefusedError("The node that owns " + target.ref + " has a version of its class without "
                    + operation + ". Run the same version of the class on both sides.");
        }
        return messages.value(reply);
    }

    /** Runs application code in a frame. Its result is no copy, and may be a part of the state. */
    private Visit visit(Identity target, Work work) {
        Outsiders.checkpoint();
        return enter(target, work);
    }

    private Visit enter(Identity target, Work work) {
        Visit visit = new Visit(work);
        try {
            threads.inside(target.ref, Objects.requireNonNull(target.body), visit);
        } catch (RefusedError refused) {
            if (visit.entered) {
                throw refused;
            }
            target.dropped = true;
        } finally {
            target.left();
        }
        if (visit.thrown != null) {
            throw SharedClasses.rethrow(visit.thrown);
        }
        return visit;
    }

    private static final class Visit implements Function<Frame, Visit> {
        private final Work work;
        boolean entered;

        @Nullable
        Object result;

        @Nullable
        Throwable thrown;

        Visit(Work work) {
            this.work = work;
        }

        @Override
        public Visit apply(Frame frame) {
            entered = true;
            try {
                result = work.run(frame);
            } catch (Throwable e) {
                thrown = e;
            }
            return this;
        }
    }
}
