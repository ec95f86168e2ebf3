package dev.weft.objects.hooks;

import dev.weft.objects.SubmissionHandle;
import dev.weft.objects.ThreadHandle;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.object.Clones;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** What woven code calls so that all handles of a shared object count as one object. */
public final class IdentityHooks {
    private IdentityHooks() {}

    public static @Nullable Identity constructing(Object instance) {
        return Constructions.identify(instance);
    }

    public static void cloning(Object instance) {
        if (Identity.of(instance) != null) {
            ClassHooks.refuse(
                    instance.getClass().getName() + " is a shared class, and a clone would have no key. Get another"
                            + " object with Weft.get, and copy the fields in a method.");
        }
    }

    public static void serialising(Object instance) {
        Identity identity = Identity.of(instance);
        if (identity != null) {
            ClassHooks.refuse(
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
        if (isThread(one)) {
            return one.equals(other);
        }
        return one instanceof SharedObject
                && IdentityFields.read(one) instanceof Identity identity
                && identity.equals(IdentityFields.read(other));
    }

    private static boolean isThread(@Nullable Object value) {
        return value instanceof ThreadHandle || value instanceof SubmissionHandle;
    }

    public static boolean isHandle(@Nullable Object value) {
        return isThread(value) || Identity.of(value) != null;
    }

    /** A VarHandle's compare-and-set, or exchange, whose expected value is a handle. Gives a Boolean, or what it found. */
    public static @Nullable Object exchange(VarHandle variable, @Nullable Object[] arguments, boolean sets) {
        return AtomicSubstitutes.exchange(variable, arguments, sets);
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
                : value != null && isThread(value) ? value.hashCode() : System.identityHashCode(value);
    }

    /** Follows a {@code clone} that may be the JDK's, and gives its result. */
    public static @Nullable Object cloned(Object original, @Nullable Object clone) {
        Clones.made(original, clone);
        return clone;
    }
}
