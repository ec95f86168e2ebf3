package dev.weft.objects.hooks;

import dev.weft.objects.GuardedResults;
import dev.weft.objects.InnerMethods;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.OwnCall;
import dev.weft.objects.ScalaDefaults;
import dev.weft.objects.StaticLambdas;
import dev.weft.objects.shared.FieldMarks;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** What the start of a woven method, lambda or inner object calls, to run where it must. */
public final class CallHooks {
    private CallHooks() {}

    /** The frame in which the calling thread may use this instance's fields, or null if it must {@link #call}. */
    public static @Nullable Frame frameIn(@Nullable Identity identity) {
        return identity == null ? FieldMarks.PLAIN : identity.frame();
    }

    public static @Nullable Object call(Object target, String key, @Nullable Object[] arguments) throws Throwable {
        Identity identity = Identity.require(target);
        Proxies.calling(target);
        return ObjectSpace.currentDispatch().call(identity, identity.type.operation(key), arguments);
    }

    /** Begins a method that hands a {@link FramePath} on, and returns the path to it. */
    public static long pathTo(@Nullable Frame frame, String method) {
        return frame == null ? FramePath.UNKNOWN_PATH : frame.takePath(method);
    }

    /** Such a method is about to call one of its class's helpers. */
    public static void callingHelper(@Nullable Frame frame, long path, long site, String helper) {
        if (frame != null) {
            frame.offerPath(FramePath.extend(path, site), helper);
        }
    }

    /** Such a method is about to call what may be a handle. */
    public static void callingShared(
            @Nullable Object target, @Nullable Frame frame, long path, long site, String signature) {
        Identity identity = Identity.of(target);
        if (frame != null && identity != null && identity.body() == null) {
            frame.offerPath(FramePath.extend(path, site), signature, identity);
        }
    }

    /** Begins a handler of such a method. The exception may have kept a callee from taking its path. */
    public static void withdrawPath(@Nullable Frame frame) {
        if (frame != null) {
            var _ = frame.endPath();
        }
    }

    /** Before a lambda or an inner object calls a method of its own object. */
    public static void callingSelf(@Nullable Object self) {
        Identity identity = Identity.of(self);
        if (identity != null && identity.frame() == null) {
            OwnCall.announce(identity);
        }
    }

    /** Before Kotlin or Scala reads a property of this object, to change it or to pass it back as a default. */
    public static void changingProperty(@Nullable Object target) {
        Identity identity = Identity.of(target);
        if (identity != null && identity.frame() == null) {
            GuardedResults.announce(identity);
        }
    }

    /** Gives what an inlined method in that class is to pass on in place of its object. */
    public static @Nullable Object inlinedThis(Class<?> host, @Nullable Object self) {
        Identity identity = Identity.of(self);
        if (identity == null || identity.body() != null) {
            return self;
        }
        Object handle = identity.type.handle(identity.ref);
        Identity.require(handle).markAsThisOf(host);
        return handle;
    }

    /**
     * For a callback that only a helper may give a part of this object, or a lambda of an extension function. It stays where it is called if its arguments cannot be
     * copied, and the parts that it gets there are guarded.
     */
    public static boolean mustStay(@Nullable Object outer, @Nullable Object[] arguments) {
        Identity identity = Identity.of(outer);
        return identity != null
                && identity.maybeCallback() != null
                && sendsLambda(outer)
                && !ObjectSpace.currentDispatch().canCopy(arguments);
    }

    /** Whether an inner object of this one would have to call it for each of its parts. */
    public static boolean isAway(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null
                && identity.frame() == null
                && ObjectSpace.currentDispatch().isAway(identity);
    }

    /** Whether Kotlin's stub for default arguments must be sent to this object. */
    public static boolean sendsDefaults(@Nullable Object self) {
        Identity identity = Identity.of(self);
        return identity != null && identity.frame() == null;
    }

    /** Kotlin's stub has worked this default out for that method, and it may have parts of the object in it. */
    public static void gottenDefault(@Nullable Object value, @Nullable Object self, String method) {
        if (self != null && sendsDefaults(self)) {
            ScalaDefaults.gottenByKotlin(value, Identity.require(self).ref, method);
        }
    }

    /** Runs a method of an inner object on the owner of its outer one. */
    public static @Nullable Object callInner(
            Object outer, Class<?> owner, String signature, Object inner, @Nullable Object[] arguments)
            throws Throwable {
        return ObjectSpace.currentDispatch()
                .callInner(Identity.require(outer), InnerMethods.values(owner, signature, inner, arguments));
    }

    /** Whether a lambda's static body that may get a part of this object must be sent there. */
    public static boolean sendsLambda(@Nullable Object outer) {
        return isAway(outer);
    }

    /**
     * The same for a body that was written outside the object's class, as in an extension function. A client's own {@code with(dock)}
     * looks the same, so it is sent only for a lambda that has been copied.
     */
    public static boolean sendsCopiedLambda(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null && identity.maybeCallback() != null && sendsLambda(outer);
    }

    /** Runs such a body on the object's owner. */
    public static @Nullable Object callLambda(
            Object outer, Class<?> host, String signature, @Nullable Object[] arguments) throws Throwable {
        return ObjectSpace.currentDispatch()
                .callInner(Identity.require(outer), StaticLambdas.values(host, signature, arguments));
    }

    /** Whether this is a live body, or a scan's private copy, that the calling thread is not in. */
    public static boolean isOutside(@Nullable Object outer) {
        Identity identity = Identity.of(outer);
        return identity != null
                && frameIn(identity) == null
                && (identity.mayBeLive() || identity.scratchForOwnLambdas() != null);
    }

    /** {@code self} is null for a static method. */
    public static @Nullable Object inside(
            Object outer, MethodHandle method, @Nullable Object self, @Nullable Object[] arguments) throws Throwable {
        MethodHandle fixed = method.asFixedArity();
        return ObjectSpace.currentDispatch()
                .inside(Identity.require(outer), self == null ? fixed : fixed.bindTo(self), arguments);
    }
}
