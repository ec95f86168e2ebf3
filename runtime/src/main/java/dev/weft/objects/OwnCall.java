package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.SharedObject;
import dev.weft.thread.state.Frame;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Fields;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call that a lambda or an inner object makes on its own object, while another object or a client runs it. So is the run of a
 * lambda's body that uses its object's fields. The source shows no call from one object to another, but arguments and
 * results are copied all the same. This refuses the changes that would be lost with those copies.
 */
public final class OwnCall {
    /** The object that the thread is about to call in this way. */
    private static final ThreadLocal<@Nullable Identity> ANNOUNCED = new ThreadLocal<>();

    /** Only a thread that has set it needs to see that. */
    private static boolean anyAnnounced;

    private final Frame frame;
    private final Identity identity;
    private final Operation operation;
    private final @Nullable Object[] arguments;
    private final BooleanSupplier areAsSent;
    private final Queue<Object> changed = new ConcurrentLinkedQueue<>();
    private final List<Runnable> guards = new ArrayList<>();

    // The caller's side

    public static void announce(Identity target) {
        anyAnnounced = true;
        ANNOUNCED.set(target);
    }

    /** Whether the call that begins is of this kind. */
    static boolean takeAnnouncement(Identity target) {
        Identity announced = anyAnnounced ? ANNOUNCED.get() : null;
        if (announced != null) {
            ANNOUNCED.remove();
        }
        return announced == target;
    }

    /** The result has these copies of parts. Whoever runs the callback may keep them as its own, and change them. */
    static void guardParts(Object copies, Class<?> type, Operation operation) {
        WeakReference<Object> place = new WeakReference<>(place());
        var _ = Parts.guardCopy(copies, copy -> {
            if (isInGetterOf(copy)) {
                return false;
            }
            if (place.refersTo(place()) && isInCallbackOf(type)) {
                throw new RefusedError("A lambda or an inner object ran outside its shared object, where "
                        + operation.name
                        + " gives a copy of the state, and was about to change that copy. Make the change"
                        + " in a method of the object.");
            }
            return true;
        });
    }

    /** A getter that stores into its own object most likely keeps its result, and its caller only reads. */
    private static boolean isInGetterOf(Object copy) {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.dropWhile(
                                frame -> frame.getClassName().startsWith(OwnCall.class.getPackageName() + "."))
                        .limit(1)
                        .anyMatch(frame -> frame.getDeclaringClass().isInstance(copy)
                                && frame.getDescriptor().matches("\\(\\)[^V].*")));
    }

    private static Object place() {
        Frame frame = CurrentThreads.frame();
        return frame != null ? frame : Thread.currentThread();
    }

    /** Within the innermost call on a shared object. */
    private static boolean isInCallbackOf(Class<?> type) {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.takeWhile(frame -> frame.getDeclaringClass() != Operation.class)
                        .anyMatch(frame -> isCallback(frame.getDeclaringClass(), frame.getMethodName(), type)));
    }

    private static boolean isCallback(Class<?> owner, String method, Class<?> type) {
        if (owner.isAssignableFrom(type)) {
            return Operation.isLambda(method);
        }
        return !SharedObject.class.isAssignableFrom(owner)
                && Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                        .anyMatch(outer -> owner.getName().startsWith(outer.getName() + "$"))
                && Fields.of(owner).stream().anyMatch(field -> field.getName().matches("this\\$.*|.*\\$outer"));
    }

    // The owner's side

    /** Notes the changes to the arguments, until {@link #end}. The barrier also reports what may be none, so a comparison has the last word. */
    OwnCall(
            Frame frame,
            Identity identity,
            Operation operation,
            @Nullable Object[] arguments,
            BooleanSupplier areAsSent) {
        this.areAsSent = areAsSent;
        this.frame = frame;
        this.identity = identity;
        this.operation = operation;
        this.arguments = arguments;
        for (Object argument : arguments) {
            if (argument != null && !Immutables.isAtom(argument)) {
                guards.add(Parts.guardCopy(argument, copy -> !isInGetterOf(copy) && changed.add(copy)));
            }
        }
    }

    void end() {
        guards.forEach(Runnable::run);
    }

    /** A changed copy is not lost if it is returned or thrown, or is in the state. An iterator is there to be used up. */
    void refuseLostChanges(@Nullable Object outcome) {
        if (changed.isEmpty()) {
            return;
        }
        Set<Object> given = reachedFrom(arguments);
        Set<Object> returned = reachedFrom(outcome);
        List<Object> lost = new ArrayList<>(changed);
        lost.removeIf(copy -> copy instanceof Iterator || !given.contains(copy) || returned.contains(copy));
        if (lost.isEmpty() || areAsSent.getAsBoolean()) {
            return;
        }
        lost.removeIf(Parts.claimedBy(identity));
        if (!lost.isEmpty()) {
            lost.removeIf(Parts.partsNow(identity)::contains);
        }
        if (!lost.isEmpty()) {
            frame.refuseResult();
            throw new RefusedError("A lambda or an inner object of " + identity.ref + " was run from outside it, so "
                    + operation.name + " got copies of its arguments and captured values. It changed a "
                    + lost.getFirst().getClass().getTypeName() + " among them, and that change would be lost. Read what"
                    + " it needs of the object into local variables beforehand, or return what it has changed.");
        }
    }

    private static Set<Object> reachedFrom(@Nullable Object root) {
        Set<Object> all = Collections.newSetFromMap(new IdentityHashMap<>());
        Reachable.walk(root, value -> !Immutables.isAtom(value) && all.add(value));
        return all;
    }

    /** The outermost parts that the result is or leads to. */
    Object[] partsIn(@Nullable Object result) {
        if (Immutables.isImmutable(result)) {
            return Messages.NO_ARGUMENTS;
        }
        List<Object> parts = outermost(result, Parts.claimedBy(identity));
        // A claim outlasts its part's removal, and a constructor's parts may have none yet.
        if (identity.isConstructing() || (!parts.isEmpty() && frame.changed() != 0)) {
            parts = outermost(result, Parts.partsNow(identity)::contains);
        }
        return parts.toArray();
    }

    private static List<Object> outermost(@Nullable Object root, Predicate<Object> test) {
        List<Object> found = new ArrayList<>();
        Reachable.walk(root, value -> !Immutables.isAtom(value) && !(test.test(value) && found.add(value)));
        return found;
    }
}
