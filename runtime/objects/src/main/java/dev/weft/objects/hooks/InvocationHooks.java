package dev.weft.objects.hooks;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Sends the methods of locks and monitors to their {@link Substitutes} also when they are called by reflection or by a handle. */
public final class InvocationHooks {
    private static final Set<String> LOCKING = Set.of("lock", "lockInterruptibly", "tryLock", "unlock");

    private static final MethodHandle IS_LOCK = findIsLock();

    private InvocationHooks() {}

    /** The method to invoke in this one's place. */
    public static @Nullable Method invokedMethod(@Nullable Method method, @Nullable Object target) {
        Method substitute = substituteFor(method, target);
        return substitute == null ? method : substitute;
    }

    /** The arguments for {@link #invokedMethod}. */
    public static @Nullable Object @Nullable [] invokedArguments(
            @Nullable Method method, @Nullable Object target, @Nullable Object @Nullable [] arguments) {
        if (method == null || isStatic(method) || substituteFor(method, target) == null) {
            return arguments;
        }
        @Nullable Object[] all = new Object[1 + (arguments == null ? 0 : arguments.length)];
        all[0] = target;
        if (arguments != null) {
            System.arraycopy(arguments, 0, all, 1, arguments.length);
        }
        return all;
    }

    private static boolean isStatic(Method method) {
        return Modifier.isStatic(method.getModifiers());
    }

    private static @Nullable Method substituteFor(@Nullable Method method, @Nullable Object target) {
        if (method == null) {
            return null;
        }
        Class<?> owner = method.getDeclaringClass();
        if (isStatic(method)) {
            return isHoldsLock(owner, method.getName()) ? find(method.getName(), typeOf(method)) : null;
        }
        Class<?> receiver = target == null ? null : maybeReceiver(target.getClass(), method.getName());
        return receiver != null && owner.isInstance(target)
                ? find(method.getName(), typeOf(method).insertParameterTypes(0, receiver))
                : null;
    }

    private static MethodType typeOf(Method method) {
        return MethodType.methodType(method.getReturnType(), method.getParameterTypes());
    }

    /** The handle is for an instance method of that name. Returns one of the same type. */
    static MethodHandle substituted(MethodHandle handle, String name) throws IllegalAccessException {
        MethodType type = handle.type();
        MethodHandle substitute = maybeSubstitute(type.parameterType(0), name, type.dropParameterTypes(0, 1));
        return substitute == null ? substitutedForLocks(handle, name) : substitute.asType(type);
    }

    /** The receiver of an interface or an abstract class may be a lock, which shows only at each call. */
    private static MethodHandle substitutedForLocks(MethodHandle handle, String name) throws IllegalAccessException {
        MethodType type = handle.type();
        Class<?> receiver = type.parameterType(0);
        Method substitute = LOCKING.contains(name) && isAbstractIn(receiver, name)
                ? find(name, type.changeParameterType(0, Lock.class))
                : null;
        if (substitute == null) {
            return handle;
        }
        MethodHandle isLock = IS_LOCK.asType(MethodType.methodType(boolean.class, receiver));
        MethodHandle ofLock = MethodHandles.lookup().unreflect(substitute).asType(type);
        return FieldHandles.standingFor(handle, MethodHandles.guardWithTest(isLock, ofLock, handle));
    }

    private static boolean isAbstractIn(Class<?> type, String name) {
        return Arrays.stream(type.getMethods())
                .anyMatch(method -> method.getName().equals(name) && Modifier.isAbstract(method.getModifiers()));
    }

    private static MethodHandle findIsLock() {
        try {
            return MethodHandles.lookup()
                    .bind(Lock.class, "isInstance", MethodType.methodType(boolean.class, Object.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    /** The same for a static method of that class. */
    static MethodHandle substitutedStatic(MethodHandle handle, Class<?> owner, String name)
            throws IllegalAccessException {
        Method substitute = isHoldsLock(owner, name) ? find(name, handle.type()) : null;
        return substitute == null ? handle : MethodHandles.lookup().unreflect(substitute);
    }

    /** For an instance method of that class. The substitute takes the receiver first. */
    static @Nullable MethodHandle maybeSubstitute(Class<?> owner, String name, MethodType type)
            throws IllegalAccessException {
        Class<?> receiver = maybeReceiver(owner, name);
        Method substitute = receiver == null ? null : find(name, type.insertParameterTypes(0, receiver));
        return substitute == null ? null : MethodHandles.lookup().unreflect(substitute);
    }

    private static boolean isHoldsLock(Class<?> owner, String name) {
        return owner == Thread.class && name.equals("holdsLock");
    }

    /** The type as which a substitute of that name would take an object of this class. */
    private static @Nullable Class<?> maybeReceiver(Class<?> type, String name) {
        return switch (name) {
            case "wait", "notify", "notifyAll" -> Object.class;
            case "timedWait" -> type == TimeUnit.class ? type : null;
            default -> Lock.class.isAssignableFrom(type) ? Lock.class : null;
        };
    }

    private static @Nullable Method find(String name, MethodType type) {
        try {
            Method found = Substitutes.class.getMethod(name, type.parameterArray());
            return found.getReturnType() == type.returnType() ? found : null;
        } catch (NoSuchMethodException _) {
            return null;
        }
    }
}
