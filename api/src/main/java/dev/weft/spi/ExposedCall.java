package dev.weft.spi;

import dev.weft.Action;
import dev.weft.Exposed;
import dev.weft.RefusedError;
import dev.weft.Weft;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The task of a durable call over HTTP. The names of this record and its components are stored.
 *
 * @param kind tells its request from all others, and names it for people
 * @param timeoutMillis from its acceptance, or {@link #NO_TIMEOUT}
 * @param mustExist whether it may not make its object
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record ExposedCall(
        String kind,
        Object target,
        String method,
        Class<?>[] parameters,
        @Nullable Object[] arguments,
        long timeoutMillis,
        boolean mustExist)
        implements Callable<@Nullable Object> {
    public static final long NO_TIMEOUT = Long.MAX_VALUE;

    /** The call has ended by its own deadline, and not by a {@link TimeoutException} of the method's. */
    public static final class TimedOut extends TimeoutException {
        private static final long serialVersionUID = 1;

        TimedOut(@Nullable String message) {
            super(message);
        }
    }

    /** The same call, with what is left of its time. */
    public ExposedCall after(long millis) {
        return timeoutMillis == NO_TIMEOUT
                ? this
                : new ExposedCall(
                        kind, target, method, parameters, arguments, timeoutMillis - Math.max(0, millis), mustExist);
    }

    /** Throws {@link RefusedError} if this version of the class does not expose the method. */
    public void requireMethod() {
        var _ = find();
    }

    private Method find() {
        try {
            Method found = target.getClass().getMethod(method, parameters);
            if (found.isAnnotationPresent(Exposed.class)) {
                found.setAccessible(true); // its class need not be public
                return found;
            }
        } catch (NoSuchMethodException _) {
            // It is refused like one that is not exposed.
        }
        throw new RefusedError("A durable call needs " + target.getClass().getName() + "." + method
                + " with @Exposed, and with the parameters that it had. Keep it until such calls have ended.");
    }

    @Override
    public @Nullable Object call() throws Exception {
        if (timeoutMillis <= 0) {
            throw new TimedOut("its limit had passed before its attempt began");
        }
        if (mustExist && !Weft.exists(target.getClass(), Weft.keyOf(target))) {
            throw new NoSuchElementException(target.getClass().getSimpleName() + "[" + Weft.keyOf(target)
                    + "] has been deleted since the call was accepted");
        }
        return invoke(target, find(), arguments, timeoutMillis == NO_TIMEOUT ? null : Duration.ofMillis(timeoutMillis));
    }

    /** Throws what the method does, or {@link TimedOut}. */
    public static @Nullable Object invoke(
            Object target, Method method, @Nullable Object[] arguments, @Nullable Duration timeout) throws Exception {
        Action<@Nullable Object, ReflectiveOperationException> call = () -> method.invoke(target, arguments);
        try {
            return timeout == null
                    ? call.run()
                    : Weft.<@Nullable Object, ReflectiveOperationException>within(timeout, call);
        } catch (TimeoutException e) {
            if (e.getCause() instanceof InvocationTargetException thrown && thrown.getCause() instanceof Error error) {
                throw error;
            }
            throw new TimedOut(e.getMessage());
        } catch (InvocationTargetException e) {
            throw SharedClasses.rethrow(Objects.requireNonNull(e.getCause()));
        }
    }
}
