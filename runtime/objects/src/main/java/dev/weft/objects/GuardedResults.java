package dev.weft.objects;

import dev.weft.objects.barrier.CallbackCode;
import dev.weft.objects.barrier.CollectedCopies;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.values.codec.KeyUse;
import org.jspecify.annotations.Nullable;

/**
 * Tells the calls whose results are copies where the source shows none. The owner names the parts of its state in such a result, and
 * {@link CollectedCopies} refuses a change to their copies.
 *
 * <p>The weaver sends a callback to its object if it sees that the callback gets a part. This is for the code that it cannot follow.
 */
public final class GuardedResults {
    /** The object whose property the thread is about to read, in order to change it. */
    private static final ThreadLocal<@Nullable Identity> ANNOUNCED = new ThreadLocal<>();

    /** Only a thread that has set it needs to see that. */
    private static boolean anyAnnounced;

    private GuardedResults() {}

    /** Kotlin or Scala is about to call a getter, for a statement such as {@code other.items += x}. */
    public static void announce(Identity target) {
        anyAnnounced = true;
        ANNOUNCED.set(target);
    }

    /** Whether the call that begins is such a call. */
    static boolean begins(Identity target, Operation operation) {
        Identity announced = anyAnnounced && ThreadLocals.areInUse() ? ANNOUNCED.get() : null;
        if (announced != null) {
            ANNOUNCED.remove();
        }
        Class<?> callback = target.maybeCallback();
        return (announced == target || callback != null || operation.isScalaDefault)
                && operation.mayGiveParts
                && !operation.isLambda
                && KeyUse.current() == KeyUse.NONE
                && ScratchCopy.current() == null
                && (announced == target
                        || operation.isScalaDefault
                        || (callback != null && CallbackCode.isCalling(callback, target.type.type)));
    }
}
