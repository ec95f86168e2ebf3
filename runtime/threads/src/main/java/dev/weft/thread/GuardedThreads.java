package dev.weft.thread;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.OutOfMemory;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;

/**
 * Keeps an {@link OutOfMemoryError} in the runtime's code from the application, which could catch it and go on. Each
 * method of the wrapper is {@code try { return runtime.method(…); } catch (OutOfMemoryError e) { inRuntime(e); throw e;
 * }}.
 *
 * <p>The wrapper is generated so that no method is ever left out. It is no {@code Proxy} because every call passes
 * through it.
 */
public final class GuardedThreads {
    private static final ClassDesc SELF = ClassDesc.of(GuardedThreads.class.getPackageName(), "OutOfMemoryGuard");
    private static final ClassDesc THREADS = ClassDesc.of(Threads.class.getName());
    private static final String FIELD = "runtime";

    private GuardedThreads() {}

    public static Threads around(Threads runtime) {
        if (!OutOfMemory.ENDS_PROCESS) {
            return runtime;
        }
        try {
            return (Threads) MethodHandles.lookup()
                    .defineHiddenClass(bytes(), true)
                    .lookupClass()
                    .getDeclaredConstructor(Threads.class)
                    .newInstance(runtime);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot define the guard of the runtime's methods", e);
        }
    }

    private static byte[] bytes() {
        return ClassFile.of().build(SELF, GuardedThreads::build);
    }

    private static void build(ClassBuilder type) {
        type.withInterfaceSymbols(THREADS).withField(FIELD, THREADS, ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL);
        type.withMethodBody(
                INIT_NAME,
                MethodTypeDesc.of(CD_void, THREADS),
                0,
                code -> code.aload(0)
                        .invokespecial(CD_Object, INIT_NAME, MTD_void)
                        .aload(0)
                        .aload(1)
                        .putfield(SELF, FIELD, THREADS)
                        .return_());
        for (Method method : Threads.class.getMethods()) {
            MethodTypeDesc shape = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                    .describeConstable()
                    .orElseThrow();
            type.withMethodBody(
                    method.getName(), shape, ClassFile.ACC_PUBLIC, code -> forward(code, method.getName(), shape));
        }
    }

    private static void forward(CodeBuilder code, String name, MethodTypeDesc shape) {
        code.aload(0).getfield(SELF, FIELD, THREADS);
        for (int i = 0; i < shape.parameterCount(); i++) {
            code.loadLocal(TypeKind.from(shape.parameterType(i)), code.parameterSlot(i));
        }
        code.invokeinterface(THREADS, name, shape).return_(TypeKind.from(shape.returnType()));
        Label handler = code.newBoundLabel();
        code.dup()
                .invokestatic(
                        ClassDesc.of(OutOfMemory.class.getName()),
                        "inRuntime",
                        MethodTypeDesc.of(CD_void, CD_Throwable))
                .athrow()
                .exceptionCatch(code.startLabel(), handler, handler, ClassDesc.of(OutOfMemoryError.class.getName()));
    }
}
