package dev.weft.jdk;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JDK's private methods and constructors that Weft calls or recognises. Each has its class, name and descriptor. */
public enum JdkMethod {
    // Threads and the JVM
    NEW_VIRTUAL_THREAD_BUILDER(JdkClass.VIRTUAL_THREAD_BUILDER, "<init>", "(Ljava/util/concurrent/Executor;)V"),
    DEFAULT_SCHEDULER(JdkClass.VIRTUAL_THREAD, "defaultScheduler", "()Ljava/util/concurrent/Executor;"),
    PIN(JdkClass.CONTINUATION, "pin", "()V"),
    UNPIN(JdkClass.CONTINUATION, "unpin", "()V"),
    ADD_SHUTDOWN_SLOT(JdkClass.SHUTDOWN, "add", "(IZLjava/lang/Runnable;)V"),
    POLL_SOCKET(JdkClass.SOCKET_POLLER, "poll", "(IIJLjava/util/function/BooleanSupplier;)V"),
    LOAD_AGENT(JdkClass.INSTRUMENTATION, "loadAgent", "(Ljava/lang/String;)V"),
    LOAD_MODULE(JdkClass.MODULES, "loadModule", "(Ljava/lang/String;)Ljava/lang/Module;"),
    SET_ARRAY_ELEMENT(JdkClass.ARRAY_ACCESSOR, "setElementL", "([Ljava/lang/Object;ILjava/lang/Object;)V"),

    // Raw memory
    GET_UNSAFE(JdkClass.UNSAFE, "getUnsafe", "()Ljdk/internal/misc/Unsafe;"),
    GET_REFERENCE(JdkClass.UNSAFE, "getReference", "(Ljava/lang/Object;J)Ljava/lang/Object;"),
    PUT_REFERENCE(JdkClass.UNSAFE, "putReference", "(Ljava/lang/Object;JLjava/lang/Object;)V"),
    GET_LONG(JdkClass.UNSAFE, "getLong", "(Ljava/lang/Object;J)J"),
    PUT_LONG(JdkClass.UNSAFE, "putLong", "(Ljava/lang/Object;JJ)V"),
    GET_INT(JdkClass.UNSAFE, "getInt", "(Ljava/lang/Object;J)I"),
    PUT_INT(JdkClass.UNSAFE, "putInt", "(Ljava/lang/Object;JI)V"),
    GET_SHORT(JdkClass.UNSAFE, "getShort", "(Ljava/lang/Object;J)S"),
    PUT_SHORT(JdkClass.UNSAFE, "putShort", "(Ljava/lang/Object;JS)V"),
    GET_BYTE(JdkClass.UNSAFE, "getByte", "(Ljava/lang/Object;J)B"),
    PUT_BYTE(JdkClass.UNSAFE, "putByte", "(Ljava/lang/Object;JB)V"),
    SWAP_LONG(JdkClass.UNSAFE, "compareAndSetLong", "(Ljava/lang/Object;JJJ)Z"),
    SWAP_INT(JdkClass.UNSAFE, "compareAndSetInt", "(Ljava/lang/Object;JII)Z"),
    SWAP_SHORT(JdkClass.UNSAFE, "compareAndSetShort", "(Ljava/lang/Object;JSS)Z"),
    SWAP_BYTE(JdkClass.UNSAFE, "compareAndSetByte", "(Ljava/lang/Object;JBB)Z"),
    SWAP_REFERENCE(
            JdkClass.UNSAFE, "compareAndSetReference", "(Ljava/lang/Object;JLjava/lang/Object;Ljava/lang/Object;)Z"),
    COPY(JdkClass.UNSAFE, "copyMemory0", "(Ljava/lang/Object;JLjava/lang/Object;JJ)V"),
    ALLOCATE(JdkClass.UNSAFE, "allocateInstance", "(Ljava/lang/Class;)Ljava/lang/Object;"),
    NEW_ALLOCATOR(
            JdkClass.LOOKUP,
            "serializableConstructor",
            "(Ljava/lang/Class;Ljava/lang/reflect/Constructor;)Ljava/lang/invoke/MethodHandle;"),
    ALLOCATE_WITH(JdkClass.DIRECT_METHOD_HANDLE, "allocateInstance", "(Ljava/lang/Object;)Ljava/lang/Object;"),
    FIELD_OFFSET(JdkClass.UNSAFE, "objectFieldOffset", "(Ljava/lang/reflect/Field;)J"),
    ARRAY_SCALE(JdkClass.UNSAFE, "arrayIndexScale", "(Ljava/lang/Class;)I"),
    ARRAY_OFFSET(JdkClass.UNSAFE, "arrayBaseOffset", "(Ljava/lang/Class;)J");

    private final JdkClass owner;
    private final String methodName;
    private final String descriptor;

    JdkMethod(JdkClass owner, String methodName, String descriptor) {
        this.owner = owner;
        this.methodName = methodName;
        this.descriptor = descriptor;
    }

    /** Whether a method of the JDK with this name is {@link #SET_ARRAY_ELEMENT}, or its like for a primitive type. */
    public static boolean setsArrayElement(String methodName) {
        return methodName.startsWith("setElement");
    }

    public MethodHandle handle() {
        try {
            return switch (find()) {
                case Method method -> JdkAccess.LOOKUP.unreflect(method);
                case Constructor<?> constructor -> JdkAccess.LOOKUP.unreflectConstructor(constructor);
                case null -> throw JdkInternals.lacking(List.of(describe()));
            };
        } catch (IllegalAccessException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** For a method that is called once. One that is called often needs its {@link #handle} in a constant. */
    public @Nullable Object call(Object... arguments) {
        try {
            return handle().invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    boolean is(String className, String name) {
        return owner.className().equals(className) && methodName.equals(name);
    }

    @Nullable
    Executable find() {
        Class<?> type = owner.find();
        if (type == null) {
            return null;
        }
        try {
            MethodType shape = MethodType.fromMethodDescriptorString(descriptor, ClassLoader.getPlatformClassLoader());
            if (methodName.equals("<init>")) {
                return type.getDeclaredConstructor(shape.parameterArray());
            }
            Method method = type.getDeclaredMethod(methodName, shape.parameterArray());
            return method.getReturnType() == shape.returnType() ? method : null;
        } catch (NoSuchMethodException | TypeNotPresentException _) {
            return null;
        }
    }

    String describe() {
        return "the method " + owner.className() + "." + methodName + descriptor;
    }
}
