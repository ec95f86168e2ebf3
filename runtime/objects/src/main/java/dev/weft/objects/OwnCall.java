package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.jvm.ThreadLocals;
import org.jspecify.annotations.Nullable;

/**
 * Tells the calls that take a callback to its own object, while another object or a client runs it. The source shows no call from
 * one object to another there, so the arguments are lent, not just copied.
 */
public final class OwnCall {
    /** The object that the thread is about to call in this way. */
    private static final ThreadLocal<@Nullable Identity> ANNOUNCED = new ThreadLocal<>();

    /** Only a thread that has set it needs to see that. */
    private static boolean anyAnnounced;

    private OwnCall() {}

    /** A callback that runs outside its object is about to call a method of that. */
    public static void announce(Identity target) {
        anyAnnounced = true;
        ANNOUNCED.set(target);
    }

    /** Whether the call that begins has been announced, runs a lambda's body, or comes from {@code this::method}. */
    static boolean begins(Identity target, Operation operation) {
        Identity announced = anyAnnounced && ThreadLocals.areInUse() ? ANNOUNCED.get() : null;
        if (announced != null) {
            ANNOUNCED.remove();
        }
        return announced == target || operation.isLambda || target.isBoundToOwnMethod();
    }
}
