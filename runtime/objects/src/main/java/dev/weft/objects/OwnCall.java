package dev.weft.objects;

import dev.weft.objects.barrier.CallbackCode;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.SharedObject;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.values.naming.Captures;
import dev.weft.values.naming.Captures.Role;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the calls that take a callback to its own object, while another object or a client runs it. The source shows no call from
 * one object to another there, so the arguments are lent, not just copied.
 *
 * <p>The copy of a callback has a handle of its own for that object, which is marked when it is read. So a call is known by its
 * target, whatever code a compiler has put in between. A lambda that a Kotlin extension function makes has such a handle too.
 */
public final class OwnCall {
    /** The object that the thread is about to call in this way. */
    private static final ThreadLocal<@Nullable Identity> ANNOUNCED = new ThreadLocal<>();

    /** Only a thread that has set it needs to see that. */
    private static boolean anyAnnounced;

    /** A field in which a callback may have its own object. */
    private record Place(FieldSlot slot, Role role) {}

    private static final ClassValue<List<Place>> PLACES = new ClassValue<>() {
        @Override
        protected List<Place> computeValue(Class<?> type) {
            List<Place> places = new ArrayList<>();
            if (CallbackTypes.isCallback(type)) {
                for (FieldSlot slot : Fields.references(type)) {
                    places.add(new Place(slot, Captures.roleOf(type, slot.field())));
                }
            } else {
                for (FieldSlot slot : Fields.references(type)) {
                    if (mayBeShared(slot.field().getType()) && Captures.isNamedThis(type, slot.field())) {
                        places.add(new Place(slot, Role.THIS));
                    }
                }
            }
            return places.stream().filter(place -> place.role != Role.NAMED).toList();
        }
    };

    private OwnCall() {}

    private static boolean mayBeShared(Class<?> type) {
        return type.isInterface() || SharedObject.class.isAssignableFrom(type);
    }

    /** A lambda or an inner object has just been read. */
    static void markHandlesOf(Object inner) {
        for (Place place : PLACES.get(inner.getClass())) {
            Object value = place.slot.get(inner);
            Identity handle = Identity.of(value);
            if (value == null || handle == null || handle.body() != null) {
                continue;
            }
            if (place.role == Role.RECEIVER) {
                handle.markBoundToOwnMethod();
            } else if (!CallbackTypes.isCallback(inner.getClass())
                    || CallbackTypes.isWrittenIn(inner.getClass(), value)) {
                handle.markAsThisOf(inner.getClass());
            }
        }
    }

    /** A callback that runs outside its object is about to call a method of that. */
    public static void announce(Identity target) {
        anyAnnounced = true;
        ANNOUNCED.set(target);
    }

    /** Whether the call that begins is such a call. */
    static boolean begins(Identity target, Operation operation, @Nullable Object[] arguments) {
        Identity announced = anyAnnounced && ThreadLocals.areInUse() ? ANNOUNCED.get() : null;
        if (announced != null) {
            ANNOUNCED.remove();
        }
        return announced == target
                || operation.isLambda
                || target.isBoundToOwnMethod()
                || isMadeByCallback(target, arguments);
    }

    /** A callback may have given its {@code this} to other code, whose calls copy as any do. */
    private static boolean isMadeByCallback(Identity target, @Nullable Object[] arguments) {
        Class<?> callback = target.maybeCallback();
        return callback != null
                && Arrays.stream(arguments).anyMatch(argument -> argument != null && !Immutables.isAtom(argument))
                && CallbackCode.isCalling(callback, target.type.type);
    }
}
