package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.objects.shared.Operation;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Refuses a call of a Kotlin {@code suspend fun} that suspends. It has only a copy of its caller's continuation, so no result could arrive. */
final class Suspensions {
    private Suspensions() {}

    /**
     * The arguments, with a continuation that keeps its context and resumes nothing. The copy would run the rest of the caller's code
     * here, though that caller has been given an error.
     */
    static @Nullable Object[] detached(Operation operation, @Nullable Object[] arguments)
            throws ReflectiveOperationException {
        int place = operation.continuation;
        Class<?> continuation = ((Method) operation.member()).getParameterTypes()[place];
        // This class only keeps its result, as long as nobody has asked it for one.
        Class<?> keeper = Class.forName("kotlin.coroutines.SafeContinuation", true, continuation.getClassLoader());
        var constructor = keeper.getDeclaredConstructor(continuation);
        constructor.setAccessible(true);
        @Nullable Object[] detached = arguments.clone();
        detached[place] = constructor.newInstance(arguments[place]);
        return detached;
    }

    static void refuse(Operation operation, @Nullable Object result) {
        if (operation.continuation >= 0
                && result instanceof Enum<?> mark
                && mark.getDeclaringClass().getName().equals("kotlin.coroutines.intrinsics.CoroutineSingletons")) {
            throw new RefusedError(
                    operation.name + " has suspended in a call from outside its object, and cannot resume"
                            + " that caller. Make it an ordinary function that blocks, as with runBlocking.");
        }
    }
}
