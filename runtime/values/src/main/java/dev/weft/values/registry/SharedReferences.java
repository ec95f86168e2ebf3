package dev.weft.values.registry;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the codecs must know of shared objects and threads, which travel by reference. */
public interface SharedReferences {
    /** Null if the value is not a shared object. */
    @Nullable
    Ref refOf(Object value);

    Object handle(Ref ref);

    LogicalThread<?> thread(ThreadId id);

    default LogicalThread<?> submission(String id) {
        throw new IllegalStateException("this process knows no submissions");
    }

    /** An empty IdentityHashMap, of a subclass if handles to one shared object need to be made one key. */
    default IdentityHashMap<Object, Object> identityMap() {
        return new IdentityHashMap<>();
    }

    /** Runs the application's code with its calls on shared objects cut off. Null if it has tried one. */
    default <T> @Nullable T withoutCalls(Supplier<@Nullable T> code) {
        return code.get();
    }

    /** Whether a thread that cannot go on until this save ends may have the lock of one of the state's parts. */
    default boolean partsMayBeLocked() {
        return false;
    }

    /** Whether this lambda or inner object was made by a shared class's code, and may hold something that can change. */
    default boolean isCallbackWithData(Object inner) {
        return false;
    }

    default CapturedCopies capturedCopies() {
        return new CapturedCopies() {};
    }

    /** A lambda or an inner object has been filled. The handles in its fields are new, and only it has them. */
    default void innerObjectRead(Object inner) {}

    /** Whether a load may drop the saved value of a transient or static field. It may not while a version that saves the field may be running. */
    default boolean mayDropFields() {
        return true;
    }
}
