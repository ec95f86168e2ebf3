package dev.weft.objects.shared;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.thread.state.Frame;
import org.jspecify.annotations.Nullable;

/** Gives a new body its identity. Its constructor takes that as soon as it has called Object's, before any other code runs. */
public final class Constructions {
    private static final ScopedValue<Birth> BIRTH = ScopedValue.newInstance();

    /** The identity that the constructor now running is to take. */
    private record Birth(Identity identity, Frame frame) {}

    private Constructions() {}

    /** Runs the constructor of the identity's class in that frame. */
    public static Object construct(Identity identity, Frame frame) throws Throwable {
        return ScopedValue.where(BIRTH, new Birth(identity, frame)).call(identity.type::construct);
    }

    /** The identity of the calling thread's innermost frame, whose constructor may still be working out arguments. */
    public static Identity identityIn(Frame frame) {
        return frame.hasBody() ? Identity.require(frame.body()) : BIRTH.get().identity();
    }

    /** The identity of an instance whose constructor has just called Object's; null for a plain one. */
    public static @Nullable Identity identify(Object instance) {
        Class<?> type = instance.getClass();
        Birth birth = BIRTH.isBound() ? BIRTH.get() : null;
        if (birth != null
                && birth.identity().type.type == type
                && birth.identity().body() == null) {
            birth.identity().bind(instance);
            birth.frame().bind(instance);
            return birth.identity();
        }
        if (type.isAnnotationPresent(Shared.class)) {
            throw new RefusedError(type.getName() + " is a shared class, and `new` would make an object that no other"
                    + " process can find. Use Weft.get(" + type.getSimpleName() + ".class, key).");
        }
        return null;
    }
}
