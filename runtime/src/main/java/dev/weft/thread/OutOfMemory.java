package dev.weft.thread;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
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
import java.nio.charset.StandardCharsets;

/**
 * Decides what an {@link OutOfMemoryError} does to a node. One that the application's code causes by asking for too much
 * at once is that call's exception, as in one process. One in the runtime's code may have left a protocol's step half
 * done, and a full heap may strike any thread, so those end the node, as a crash would.
 */
public final class OutOfMemory {
    /** Set for nodes. A client's JVM is the application's, and is never ended for it. */
    private static final boolean ENDS_PROCESS = Boolean.getBoolean("weft.endWhenOutOfMemory");

    /** The JVM's own code for this. */
    private static final int EXIT_CODE = 3;

    /** The heap is full with less than this share of it free. The collector keeps a twentieth for itself. */
    private static final int FULL_BELOW_ONE_IN = 8;

    // Both are made ahead, since there may be no memory to log with.
    private static final FileOutputStream STDERR = new FileOutputStream(FileDescriptor.err);
    private static final byte[] LAST_WORDS =
            "This node ends, because of an OutOfMemoryError that it cannot recover from; give it more heap\n"
                    .getBytes(StandardCharsets.UTF_8);

    private OutOfMemory() {}

    /** For whatever the runtime's own code has thrown. */
    static void inRuntime(Throwable thrown) {
        if (ENDS_PROCESS && thrown instanceof OutOfMemoryError) {
            try {
                STDERR.write(LAST_WORDS);
            } catch (IOException _) {
                // The exit code says it too.
            } finally {
                Runtime.getRuntime().halt(EXIT_CODE);
            }
        }
    }

    /** For whatever the application's code has thrown. What filled the heap has not been collected yet. */
    public static void inApplication(Throwable thrown) {
        if (thrown instanceof OutOfMemoryError) {
            Runtime jvm = Runtime.getRuntime();
            if (jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() < jvm.maxMemory() / FULL_BELOW_ONE_IN) {
                inRuntime(thrown);
            }
        }
    }

    /** For a thread that an exception has ended. */
    public static void uncaught(Thread thread, Throwable thrown) {
        inApplication(thrown);
        System.err.print("Exception in thread \"" + thread.getName() + "\" ");
        thrown.printStackTrace();
    }

    /**
     * Keeps the runtime's errors from the application, which could catch them and go on. The wrapper is generated so that
     * no method is ever left out, and is no {@code Proxy} because every call passes through it.
     */
    public static Threads guard(Threads runtime) {
        if (!ENDS_PROCESS) {
            return runtime;
        }
        try {
            return (Threads) MethodHandles.lookup()
                    .defineHiddenClass(Guard.bytes(), true)
                    .lookupClass()
                    .getDeclaredConstructor(Threads.class)
                    .newInstance(runtime);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot define the guard of the runtime's methods", e);
        }
    }

    /** Each method is {@code try { return runtime.method(…); } catch (OutOfMemoryError e) { inRuntime(e); throw e; }}. */
    private static final class Guard {
        private static final ClassDesc SELF = ClassDesc.of(OutOfMemory.class.getPackageName(), "GuardedThreads");
        private static final ClassDesc THREADS = ClassDesc.of(Threads.class.getName());
        private static final String FIELD = "runtime";

        static byte[] bytes() {
            return ClassFile.of().build(SELF, Guard::build);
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
                    .exceptionCatch(
                            code.startLabel(), handler, handler, ClassDesc.of(OutOfMemoryError.class.getName()));
        }
    }
}
