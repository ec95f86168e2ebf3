package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.loop.Attention;
import dev.weft.model.Ref;
import dev.weft.objects.InnerMethods;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.OwnCall;
import dev.weft.objects.ThreadHandle;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.Statics;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.FieldMarks;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.RefusedClasses;
import dev.weft.objects.shared.SharedObject;
import dev.weft.objects.shared.Use;
import dev.weft.objects.task.TaskSignals;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.constant.ComparedConstants;
import dev.weft.values.identity.Constants;
import dev.weft.values.identity.IdentityHashes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.SerializedLambda;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls. The weaver finds each hook by its name, here or in {@link BarrierHooks} or {@link TaskHooks}. The common path of each is small enough for the JIT to
 * inline, and those that throw {@code Throwable} pass on whatever application code threw.
 */
public final class Hooks {

    private static final Use[] USES = Use.values();

    /** What the JVM locks in place of a shared object. */
    private record Hold(Threads threads, Ref ref) {}

    private Hooks() {}

    // Classes and identity

    public static void initialiserBegins(String type) {
        ClassInits.begin(type);
    }

    public static void initialiserEnds() {
        ClassInits.end();
    }

    public static void initialised(Class<?> shared, @Nullable String refusal) {
        Statics.check(shared, refusal);
    }

    /** The JVM has refused a use of the class. If that is because Weft once did, says why. */
    public static void unusable(Class<?> shared) {
        RefusedClasses.repeatRefusal(shared);
    }

    public static void enumConstant(Enum<?> constant) {
        IdentityHashes.fixEnum(constant);
    }

    public static void constant(@Nullable Object value, Class<?> owner, String field) {
        IdentityHashes.fixStatic(value, field);
        Constants.announce(value, owner);
    }

    /** As well as {@link #constant}, in a class that is no library's. */
    public static void ownConstant(@Nullable Object value, Class<?> owner, String field) {
        ComparedConstants.announce(value, owner, field);
    }

    @SuppressWarnings("DoNotCallSuggester")
    public static void refuse(String message) {
        throw new RefusedError(message);
    }

    public static @Nullable Identity constructing(Object instance) {
        return Constructions.identify(instance);
    }

    public static void cloning(Object instance) {
        if (Identity.of(instance) != null) {
            refuse(instance.getClass().getName() + " is a shared class, and a clone would have no key. Get another"
                    + " object with Weft.get, and copy the fields in a method.");
        }
    }

    public static void serialising(Object instance) {
        Identity identity = Identity.of(instance);
        if (identity != null) {
            refuse(
                    identity.ref
                            + " is a shared object, whose state Java's serialisation cannot see. Write its key, or a copy of its state that one of its methods returns.");
        }
    }

    public static @Nullable Identity identity(Object instance) {
        return Identity.of(instance);
    }

    /** {@code ==}. */
    public static boolean same(@Nullable Object one, @Nullable Object other) {
        return one == other
                || (one != null && other != null && one.getClass() == other.getClass() && standForOne(one, other));
    }

    private static boolean standForOne(Object one, Object other) {
        if (one instanceof ThreadHandle) {
            return one.equals(other);
        }
        return one instanceof SharedObject
                && IdentityFields.read(one) instanceof Identity identity
                && identity.equals(IdentityFields.read(other));
    }

    public static boolean isHandle(@Nullable Object value) {
        return value instanceof ThreadHandle || Identity.of(value) != null;
    }

    /** A VarHandle's compare-and-set, or exchange, whose expected value is a handle. Gives a Boolean, or what it found. */
    public static @Nullable Object exchange(VarHandle variable, @Nullable Object[] arguments, boolean sets) {
        return Substitutes.exchange(variable, arguments, sets);
    }

    /** After a weak, soft or phantom reference has been made. */
    public static void referring(Object reference, @Nullable Object referent) {
        if (referent != null && Identity.of(referent) != null) {
            WeakHandles.keep(reference, referent);
        }
    }

    public static int identityHash(@Nullable Object value) {
        Identity identity = Identity.of(value);
        return identity != null
                ? identity.hashCode()
                : value instanceof ThreadHandle ? value.hashCode() : System.identityHashCode(value);
    }

    /** If the lambda's target is this bridge, the same lambda with the method that the bridge calls. */
    public static SerializedLambda unbridged(
            SerializedLambda lambda, Class<?> host, String bridge, int kind, String owner, String name, String type) {
        return !lambda.getImplMethodName().equals(bridge)
                ? lambda
                : new SerializedLambda(
                        host,
                        lambda.getFunctionalInterfaceClass(),
                        lambda.getFunctionalInterfaceMethodName(),
                        lambda.getFunctionalInterfaceMethodSignature(),
                        kind,
                        owner,
                        name,
                        type,
                        lambda.getInstantiatedMethodType(),
                        IntStream.range(0, lambda.getCapturedArgCount())
                                .mapToObj(lambda::getCapturedArg)
                                .toArray());
    }

    // Calls

    /** The frame in which the calling thread may use this instance's fields, or null if it must {@link #call}. */
    public static @Nullable Frame frameIn(@Nullable Identity identity) {
        return identity == null ? FieldMarks.PLAIN : identity.frame();
    }

    public static @Nullable Object call(Object target, String key, @Nullable Object[] arguments) throws Throwable {
        Identity identity = Identity.require(target);
        return ObjectSpace.currentDispatch().call(identity, identity.type.operation(key), arguments);
    }

    /** Before a lambda or an inner object calls a method of its own object. */
    public static void callingSelf(@Nullable Object self) {
        Identity identity = Identity.of(self);
        if (identity != null && identity.frame() == null) {
            OwnCall.announce(identity);
        }
    }

    /** Whether an inner object of this one would have to call it for each of its parts. */
    public static boolean isAway(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null
                && identity.frame() == null
                && ObjectSpace.currentDispatch().isAway(identity);
    }

    /** Runs a method of an inner object on the owner of its outer one. */
    public static @Nullable Object callInner(
            Object outer, Class<?> owner, String signature, Object inner, @Nullable Object[] arguments)
            throws Throwable {
        return ObjectSpace.currentDispatch()
                .callInner(Identity.require(outer), InnerMethods.values(owner, signature, inner, arguments));
    }

    /** Whether this is a live body that the calling thread is not in. */
    public static boolean isOutside(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null && frameIn(identity) == null && identity.mayBeLive();
    }

    /** {@code self} is null for a static method. */
    public static @Nullable Object inside(
            Object outer, MethodHandle method, @Nullable Object self, @Nullable Object[] arguments) throws Throwable {
        MethodHandle fixed = method.asFixedArity();
        return ObjectSpace.currentDispatch()
                .inside(Identity.require(outer), self == null ? fixed : fixed.bindTo(self), arguments);
    }

    // Fields

    public static void written(Frame frame, long mask) {
        if ((frame.written & mask) != mask) {
            frame.written |= mask;
        }
    }

    /** A transient field's mask has all the bits. */
    public static void reached(Frame frame, long mask) {
        if ((frame.reached & frame.walked & mask) != mask) {
            frame.reach(mask);
        }
    }

    /** The method only adds, finds or removes elements of the field's value, if that is a collection of the JDK's. */
    public static void reachedElements(Frame frame, long mask) {
        if ((frame.reached & mask) != mask) {
            frame.reachElements(mask);
        }
    }

    public static void glanced(Frame frame, long mask) {
        if (!frame.keepsPart) {
            frame.keepsPart = true;
        }
        glancedOnce(frame, mask);
    }

    /** The field's array is only measured, or stored into under a mark of its own. */
    public static void glancedOnce(Frame frame, long mask) {
        if ((frame.glanced & mask) != mask) {
            frame.glanced |= mask;
        }
    }

    public static void looked(Frame frame, long mask) {
        FieldMarks.looked(frame, mask);
    }

    public static boolean reports(Frame frame) {
        return frame.reports();
    }

    /** Before the field is given the value, if the frame {@link #reports}. */
    public static void assigning(@Nullable Object value, Frame frame, long mask) {
        if (WriteBarrier.isArmed() || frame.isBesideHolder()) {
            frame.assigning(mask, value);
        }
    }

    /** As {@link #frameIn}, for any object. */
    public static @Nullable Frame frameOf(@Nullable Object target) {
        return frameIn(Identity.of(target));
    }

    /** The method only looks things up in the field's value. */
    public static void searched(@Nullable Object value, Frame frame, long mask) {
        if (value == null || isUnchangedByLookups(value)) {
            glanced(frame, mask);
        } else {
            reachedElements(frame, mask);
        }
    }

    /** Not a LinkedHashMap, whose get may reorder it, nor anything that would run application code on its contents. */
    private static boolean isUnchangedByLookups(Object value) {
        Class<?> type = value.getClass();
        return type == HashMap.class
                || type == ArrayList.class
                || type == HashSet.class
                || type == ConcurrentHashMap.class
                || type == ArrayDeque.class
                || type == LinkedHashSet.class
                || (type == TreeMap.class && ((TreeMap<?, ?>) value).comparator() == null)
                || (type == TreeSet.class && ((TreeSet<?>) value).comparator() == null);
    }

    /** Whether the calling thread may read the target's field directly. If so, marks what that reaches and reads. */
    public static boolean readsHere(@Nullable Object target, long reaches, long field) {
        Frame frame = frameOf(target);
        if (frame != null) {
            reached(frame, reaches);
            looked(frame, field);
        }
        return frame != null;
    }

    public static @Nullable Object read(Object target, String key, long mask, int use) throws Throwable {
        Identity identity = Identity.require(target);
        return ObjectSpace.currentDispatch().read(identity, identity.type.operation(key), mask, USES[use]);
    }

    public static void write(Object target, String key, @Nullable Object value) throws Throwable {
        call(target, key, new @Nullable Object[] {value});
    }

    // Escapes

    /** Before a call on that object, or some other step, may tell another thread or the outside that this went on. */
    public static void publishing(@Nullable Object via) {
        if (via instanceof StampedLock lock) {
            Frame frame = CurrentThreads.frame();
            if (frame != null) {
                Constructions.identityIn(frame).using(lock);
                frame.useStamps();
            }
        }
        if (TaskSignals.any()) {
            TaskSignals.publishing(via);
        }
    }

    /** Before a store into a volatile field of that object. */
    public static void publishingIn(@Nullable Object target) {
        if (TaskSignals.any()) {
            TaskSignals.publishingIn(target);
        }
    }

    /** Before a Field, VarHandle, field updater or direct getter or setter is applied to the target. */
    public static void reflecting(Object accessor, @Nullable Object target, boolean writes) {
        Identity identity = Identity.of(target);
        if (target != null && identity == null) {
            TransientHooks.reflecting(accessor, target, writes);
        }
        if (target == null || identity == null || !Reflection.reachesField(accessor)) {
            return;
        }
        Frame frame = frameIn(identity);
        if (frame == null) {
            throw new RefusedError("Reflection was used on a field of " + identity.ref
                    + " from outside that object, where" + " its fields are blank. Call one of its methods instead.");
        }
        Reflection.note(frame, accessor, target, writes);
    }

    // Monitors

    /** Returns what the JVM is to lock. */
    public static @Nullable Object enter(@Nullable Object lock) {
        Identity identity = Identity.of(lock);
        if (identity == null) {
            if (lock instanceof SharedObject || lock instanceof Proxy) {
                Proxies.refuseAsLock(lock);
            }
            locking();
            ThreadSegments.entering(lock);
            LockHooks.countPlainMonitors(1);
            return lock;
        }
        if (identity.isScratch()) {
            return lock; // no other thread has it
        }
        ClassInits.requireNone();
        Hold hold = new Hold(CurrentThreads.require(), identity.ref);
        hold.threads().enter(identity.ref);
        return hold;
    }

    /** Stands in for the JVM's locking of what {@link #enter} returned. */
    public static void requireLock(@Nullable Object locked) {
        Objects.requireNonNull(locked, "Cannot enter synchronized block because the lock is null");
    }

    /** Before the JVM unlocks, unless an exception is under way. */
    public static void releasing(Object locked) {
        if (!(locked instanceof Hold)) {
            ThreadSegments.entering(null);
            unlocking(locked);
        }
    }

    public static void exited(Object locked) {
        if (locked instanceof Hold hold) {
            hold.threads().exit(hold.ref());
        } else if (Identity.of(locked) == null) {
            LockHooks.countPlainMonitors(-1);
        }
    }

    public static void exitedAbruptly(Object locked) {
        try {
            releasing(locked);
        } finally {
            exited(locked);
        }
    }

    public static void requireUnshared(@Nullable Object lock) {
        Identity identity = Identity.of(lock);
        if (identity != null) {
            refuse(identity.ref
                    + " was locked by code that no Java compiler wrote, which Weft cannot follow. Lock it in"
                    + " a synchronized method, or from Java.");
        }
    }

    static void locking() {
        CurrentThreads.tell(Threads::locking);
    }

    /** Before a private lock is released. */
    public static void checkpoint() {
        unlocking(null);
    }

    /** The same, if the lock is known. */
    static void unlocking(@Nullable Object lock) {
        CurrentThreads.tell(Threads::checkpoint);
    }

    /** Before a wait on a private lock or its condition. */
    public static void awaiting() {
        awaitingOn(null);
    }

    /** The same, if the lock is known. */
    static void awaitingOn(@Nullable Object lock) {
        unlocking(lock);
        Frame frame = CurrentThreads.frame();
        if (frame != null) {
            frame.beginPrivateWait();
        }
    }

    // The thread

    public static void poll() {
        if (Attention.wanted()) {
            CurrentThreads.tell(CurrentThreads.POLL);
        }
    }

    /** The compilers would give each frame of the recursion room for all that {@link #poll} inlines. */
    public static void pollInRecursion() {
        if (Attention.wantedLately()) {
            woke();
        }
    }

    public static void pollInHandler() {
        if (Attention.wanted()) {
            CurrentThreads.tell(CurrentThreads.POLL_IN_HANDLER);
        }
    }

    /** Before a call that may block in the JDK, or that hands work to another thread. */
    public static void pausing() {
        if (TaskSignals.any()) {
            TaskSignals.pausing();
        }
    }

    /** After a call that may have blocked for so long that the process has lost its lease. */
    public static void woke() {
        CurrentThreads.tell(CurrentThreads.POLL);
    }

    /** The same after a call of a blocking queue has returned, but a dead thread goes on to its next poll. */
    public static void wokeInQueue() {
        CurrentThreads.tell(CurrentThreads.POLL_WITHOUT_STOPPING);
    }

    /** Takes and gives whether this run of the calling method has been exposed. */
    public static boolean expose(boolean already) {
        if (!already) {
            Parts.expose();
        }
        return true;
    }
}
