package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.loop.Attention;
import dev.weft.model.Ref;
import dev.weft.thread.Barrier;
import dev.weft.thread.ClassInits;
import dev.weft.thread.Frame;
import dev.weft.thread.TaskGroup;
import dev.weft.thread.Threads;
import dev.weft.values.constant.ComparedConstants;
import dev.weft.values.identity.Constants;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.object.Reachable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.SerializedLambda;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls. The weaver finds each hook by its name. The common path of each is small enough for the JIT to
 * inline, and those that throw {@code Throwable} pass on whatever application code threw.
 */
public final class Hooks {

    /** Stands in for a frame in plain objects. Its masks are full, so nobody writes to it. */
    private static final Frame PLAIN = new Frame(Ref.of("", ""));

    private static final Use[] USES = Use.values();

    // Linked here, since compiled code that reaches an unlinked lambda is thrown away, in every thread parked in it.
    private static final Consumer<Threads> POLL = Threads::poll;
    private static final Consumer<Threads> POLL_IN_HANDLER = Threads::pollInHandler;

    static {
        PLAIN.written = -1;
        PLAIN.reached = -1;
        PLAIN.filled = -1;
        PLAIN.glanced = -1;
        PLAIN.read = -1;
        PLAIN.hasRead = true;
        PLAIN.keepsPart = true;
    }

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
        Statics.repeatRefusal(shared);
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
        return Bodies.identify(instance);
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
        Identity identity = Identity.of(one);
        return identity != null && identity.equals(Identity.of(other));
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

    /** Before the value is stored in the target. */
    public static void attaching(@Nullable Object target, @Nullable Object value) {
        if (Parts.any && target != null && value != null && !PartType.isIgnored(target)) {
            Parts.attaching(value, target, -1);
        }
    }

    /** As {@link #attaching}, for all that an array or one of the JDK's collections holds. */
    public static void attachingAll(@Nullable Object target, @Nullable Object values) {
        if (Parts.any && target != null && values != null && !PartType.isIgnored(target)) {
            Parts.attachingAll(values, target);
        }
    }

    public static void listingEntries(@Nullable Object map) {
        if (Parts.any && map != null && !PartType.isIgnored(map)) {
            Parts.listingEntries(map);
        }
    }

    public static void attachingToField(@Nullable Object shared, @Nullable Object value, long mask) {
        Identity identity = Identity.of(shared);
        if (identity != null && identity.owner != null && shared != null && value != null) {
            Parts.attaching(value, shared, mask);
        }
    }

    public static @Nullable Object elementOrNull(@Nullable Object array, int index) {
        return array instanceof Object[] all && index >= 0 && index < all.length ? all[index] : null;
    }

    // Calls

    /** The frame in which the calling thread may use this instance's fields, or null if it must {@link #call}. */
    public static @Nullable Frame frameIn(@Nullable Identity identity) {
        if (identity == null) {
            return PLAIN;
        }
        Frame frame = identity.cached;
        return frame != null && frame.running == Thread.currentThread() ? frame : identity.findFrame();
    }

    public static @Nullable Object call(Object target, String key, @Nullable Object[] arguments) throws Throwable {
        Identity identity = Identity.require(target);
        return ObjectSpace.current().calls.call(identity, identity.type.operation(key), arguments);
    }

    /** Whether this is a live body that the calling thread is not in. */
    public static boolean isOutside(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null && frameIn(identity) == null && identity.mayBeLive();
    }

    public static @Nullable Object inside(Object outer, MethodHandle method, Object self, @Nullable Object[] arguments)
            throws Throwable {
        return ObjectSpace.current()
                .calls
                .inside(Identity.require(outer), method.asFixedArity().bindTo(self), arguments);
    }

    // Fields

    public static void written(Frame frame, long mask) {
        if ((frame.written & mask) != mask) {
            frame.written |= mask;
        }
    }

    /** A transient field's mask has all the bits. */
    public static void reached(Frame frame, long mask) {
        if ((frame.reached & mask) != mask) {
            frame.reach(mask);
        }
    }

    public static void filled(Frame frame, long mask) {
        if ((frame.filled & mask) != mask) {
            frame.filled |= mask;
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
        if (!frame.hasRead) {
            frame.hasRead = true;
        }
        if ((frame.read & mask) != mask) {
            frame.read |= mask;
        }
    }

    public static boolean reports(Frame frame) {
        return frame.reports();
    }

    /** Before the field is given the value, if the frame {@link #reports}. */
    public static void assigning(@Nullable Object value, Frame frame, long mask) {
        if (Barrier.isArmed() || frame.isBesideHolder()) {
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
            reached(frame, mask);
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
        return ObjectSpace.current().calls.read(identity, identity.type.operation(key), mask, USES[use]);
    }

    public static void write(Object target, String key, @Nullable Object value) throws Throwable {
        call(target, key, new @Nullable Object[] {value});
    }

    // The write barrier; see Parts and ChangeReports

    /** Before a store into the target. Gives what to pass to {@link #changed}. */
    public static @Nullable Object changing(@Nullable Object target) {
        return Barrier.isOn() ? Stores.before(target) : target;
    }

    /** Before a call that may change the target. The thread may stop inside, so it always looks again. */
    public static @Nullable Object changingByCall(@Nullable Object target) {
        Workers.changing(target);
        changing(target);
        return target;
    }

    /** As {@link #changingByCall}, for a call that changes a map or a set under this key alone. */
    public static @Nullable Object changingKey(@Nullable Object table, @Nullable Object key) {
        Workers.changing(table);
        if (Barrier.isOn()) {
            Stores.beforeKey(table, key);
        }
        return table;
    }

    public static void changedKey(@Nullable Object table, @Nullable Object key) {
        if (Barrier.isOnNow()) {
            Stores.afterKey(table, key);
        }
    }

    /** Before a call that may change what no operand shows: a collector's container, or whatever native code is given. */
    public static void changingUnseen() {
        if (Barrier.isOn()) {
            Parts.changingUnseen();
            Tracking.changingUnseen();
        }
    }

    /** Before and after a call that may change any array. */
    public static void changingUnknown() {
        if (Barrier.isOnNow()) {
            Tracking.changingUnseen();
            ChangeReports.changingUnknown();
        }
    }

    /** Before the JDK is given an array or a buffer that it will fill later. */
    public static void lending(@Nullable Object target) {
        if (Parts.any && target != null) {
            Parts.refuseToLend(target);
        }
    }

    /** As {@link #changing}, for a getter that stores the value, which may only be a view that it keeps at hand. */
    public static @Nullable Object changingUnlessView(Object target, @Nullable Object value) {
        if (Barrier.isOn() && value != null && PartType.isViewOf(target, value)) {
            Tracking.changing(target);
            return null;
        }
        return changing(target);
    }

    public static void changed(@Nullable Object target) {
        if (Barrier.isOnNow()) {
            Stores.after(target);
        }
    }

    /** Takes and gives the last target of this store, which is passed to {@link #changed} when the loop ends. */
    public static @Nullable Object changingInLoop(@Nullable Object target, @Nullable Object last) {
        changed(last);
        changing(target);
        return target;
    }

    public static @Nullable Object changingTransient(@Nullable Object target) {
        return target != null
                        && ((Parts.any && !PartType.isIgnored(target)) || Barrier.isArmed())
                        && Reachable.savesTransients(target.getClass())
                ? changing(target)
                : null;
    }

    /** Before a method is run on the target by reflection. A woven method has barriers of its own. */
    public static @Nullable Object invoking(@Nullable Object target) {
        return target != null && target.getClass().getClassLoader() == null ? changingByCall(target) : null;
    }

    /** Before a map's {@code get} or an iterator's {@code next}. */
    public static void reading(@Nullable Object target) {
        if (Parts.anyChangedByReads && target != null) {
            Parts.reading(target);
        }
        if (Barrier.armed != 0) {
            ChangeReports.reading(target);
        }
    }

    // Updates inside the JDK. Each of the first three gives what to pass to the last.

    /** Before an update that may leave the container torn while it calls back. */
    public static @Nullable Frame updating(@Nullable Object container) {
        return beginUpdate(container, true);
    }

    public static @Nullable Frame updatingHeap(@Nullable Object queue) {
        return queue instanceof PriorityQueue || queue instanceof PriorityBlockingQueue || queue instanceof DelayQueue
                ? beginUpdate(queue, true)
                : null;
    }

    /** This map holds a lock while it calls back, which an undoing would need. */
    public static @Nullable Frame updatingEntry(@Nullable Object map) {
        return map instanceof ConcurrentHashMap ? beginUpdate(map, false) : null;
    }

    private static @Nullable Frame beginUpdate(@Nullable Object container, boolean tears) {
        Frame frame = container == null ? null : ObjectSpace.frame();
        if (frame != null && container != null) {
            frame.beginUpdate(container, tears);
        }
        return frame;
    }

    public static void updated(@Nullable Frame frame, boolean completed) {
        if (frame != null) {
            frame.endUpdate(completed);
        }
    }

    // Escapes

    /** Before a call on that object, or some other step, may tell another thread or the outside that this went on. */
    public static void publishing(@Nullable Object via) {
        if (Outsiders.any) {
            Outsiders.publishing(via);
        }
    }

    /** Before a Field, VarHandle, MethodHandle or field updater is applied to the target. */
    public static void reflecting(Object accessor, @Nullable Object target, boolean writes) {
        Identity identity = Identity.of(target);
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
            if (lock instanceof SharedObject) {
                Proxies.refuseAsLock(lock);
            }
            locking();
            return lock;
        }
        ClassInits.requireNone();
        Hold hold = new Hold(ObjectSpace.current().threads, identity.ref);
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
            checkpoint();
        }
    }

    public static void exited(Object locked) {
        if (locked instanceof Hold hold) {
            hold.threads().exit(hold.ref());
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
        Workers.locking();
        tell(Threads::locking);
    }

    /** Before a private lock is released, or its condition is awaited. */
    public static void checkpoint() {
        Workers.locking();
        tell(Threads::checkpoint);
    }

    // Semaphores

    public static void acquiredPermits(Semaphore semaphore, int count, boolean handlerReleases) {
        Permits.acquired(semaphore, count, handlerReleases);
    }

    public static void releasingPermits(Semaphore semaphore, int count) {
        Permits.releasing(semaphore, count);
    }

    // The thread

    /** Before code is handed to another thread, which may use the body's objects after the frame has ended. */
    public static void spawning() {
        Frame frame = ObjectSpace.frame();
        if (frame != null) {
            Tasks.tie(Bodies.identityIn(frame));
        }
    }

    /** At the start of a method that may start a parallel stream or the like. */
    public static void forking() {
        Tasks.anyForks = true;
        TaskRun.fork();
    }

    // Each of the next six returns what to use in place of a function, which has that type.

    /** For a stream. */
    public static @Nullable Object step(Class<?> type, @Nullable Object function) {
        Object checked = calling(type, function);
        return Tasks.anyForks && checked != null ? Tasks.step(type, checked) : checked;
    }

    /** For another thread. */
    public static @Nullable Object task(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, false);
    }

    /** For an executor's own queue. */
    public static @Nullable Object queued(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, true);
    }

    /** For a new logical thread. */
    public static @Nullable Object starting(Class<?> type, @Nullable Object task) {
        return Tasks.giveToNewThread(type, task);
    }

    /** As {@link #task}, for a collection or an array of them. */
    public static @Nullable Object tasks(@Nullable Object runner, Class<?> type, @Nullable Object tasks) {
        Collection<?> all = tasks instanceof Object[] array ? Arrays.asList(array) : (Collection<?>) tasks;
        if (all != null && !type.isArray() && !all.stream().allMatch(ForkJoinTask.class::isInstance)) {
            return all.stream().map(task -> task(runner, Callable.class, task)).toList();
        } else if (all != null) {
            all.forEach(task -> task(runner, ForkJoinTask.class, task));
        }
        return tasks;
    }

    /** For a call of it, here or by the JDK. */
    public static @Nullable Object calling(Class<?> type, @Nullable Object function) {
        return TaskGroup.anyOpen() && function != null ? Workers.calling(type, function) : function;
    }

    /** After a lambda, a {@code Runnable} or a {@code Callable} has been made. */
    public static void made(Object closure) {
        if (TaskGroup.anyOpen()) {
            Workers.made(closure);
        }
    }

    /** After a concurrent queue has been made. */
    public static void madeQueue(Object queue) {
        Workers.madeQueue(queue);
    }

    /** After a call that may have taken a job from the source. */
    public static void took(@Nullable Object job, Object source, boolean underLock) {
        if (TaskGroup.anyOpen() && job != null) {
            Workers.took(job, source, underLock);
        }
    }

    /** Whether a body has given this task to another thread, so that its method must go through {@link #perform}. */
    public static boolean isGiven(Object task) {
        return Tasks.awaits(task);
    }

    public static @Nullable Object perform(Object task, MethodHandle method) throws Throwable {
        return Tasks.perform(task, method);
    }

    public static void poll() {
        if (Attention.wanted()) {
            tell(POLL);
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
            tell(POLL_IN_HANDLER);
        }
    }

    /** Before a call that may block in the JDK. */
    public static void pausing() {
        publishing(null);
    }

    /** After a call that may have blocked for so long that the process has lost its lease. */
    public static void woke() {
        tell(POLL);
    }

    /** Takes and gives whether this run of the calling method has been exposed. */
    public static boolean expose(boolean already) {
        if (already) {
            return true;
        }
        Parts.exposing();
        Frame frame = ObjectSpace.frame();
        if (frame != null && !frame.isExposed()) {
            Parts.watch(Bodies.identityIn(frame));
            tell(Threads::expose);
        }
        return true;
    }

    /** An error in a class's initialiser would ruin the class for healthy threads, so a death waits until it is over. */
    private static void tell(Consumer<Threads> event) {
        ObjectSpace space = ObjectSpace.installed();
        if (space != null) {
            try {
                event.accept(space.threads);
            } catch (RefusedError | VirtualMachineError other) {
                throw other;
            } catch (Error death) {
                if (!ClassInits.isRunning(Thread.currentThread())) {
                    throw death;
                }
            }
        }
    }
}
