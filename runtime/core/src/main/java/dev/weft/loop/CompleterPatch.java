package dev.weft.loop;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.weft.jdk.JdkAccess;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.net.URISyntaxException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;

/**
 * Shows whose work a pool's thread is doing. Every parallel operation of the JDK splits itself into {@link CountedCompleter}s, so
 * that class is made to report where one is made and where it runs. It is replaced as in {@link SocketPatch}.
 */
public final class CompleterPatch {
    /** A class literal would load the class. */
    private static final String COMPLETER = "java.util.concurrent.CountedCompleter";

    private static final ClassDesc BRIDGE = ClassDesc.of(ForkJoinTask.class.getPackageName(), "WeftCompleters");
    private static final ClassDesc CONSUMER = ClassDesc.of(Consumer.class.getName());
    private static final String MADE = "made";
    private static final String COMPUTE = "compute";
    private static final String UNSUPPORTED = "this JDK does not let Weft follow parallel streams; use JDK 25";

    private static volatile Consumer<Object> made = _ -> {};
    private static volatile Consumer<Object> compute = task -> ((CountedCompleter<?>) task).compute();
    private static boolean installed;

    private CompleterPatch() {}

    /** The first gets each new completer at the end of its constructor. The second runs in place of its {@code compute}. */
    public static void observe(Consumer<Object> onMade, Consumer<Object> runner) {
        compute = runner;
        made = onMade;
    }

    /** Does nothing the second time. It is best called before the process runs its first parallel operation. */
    public static synchronized void install() {
        if (installed) {
            return;
        }
        try {
            MethodHandles.Lookup jdk = JdkAccess.LOOKUP.in(ForkJoinTask.class);
            Class<?> bridge = jdk.defineClass(ClassFile.of()
                    .build(
                            BRIDGE,
                            type -> type.withField(MADE, CONSUMER, ClassFile.ACC_STATIC)
                                    .withField(COMPUTE, CONSUMER, ClassFile.ACC_STATIC)));
            jdk.findStaticVarHandle(bridge, MADE, Consumer.class).set((Consumer<Object>) task -> made.accept(task));
            jdk.findStaticVarHandle(bridge, COMPUTE, Consumer.class)
                    .set((Consumer<Object>) task -> compute.accept(task));
            SocketPatch.define(jdk, COMPLETER, patched());
        } catch (ReflectiveOperationException | IOException | URISyntaxException | UnmodifiableClassException e) {
            throw new IllegalStateException(UNSUPPORTED, e);
        }
        installed = true;
    }

    private static byte[] patched() throws IOException {
        Set<String> hooked = new HashSet<>();
        ClassTransform transform = (type, member) -> {
            if (member instanceof MethodModel method) {
                type.transformMethod(method, MethodTransform.transformingCode(hooking(method, hooked)));
            } else {
                type.with(member);
            }
        };
        try (InputStream in = Object.class.getModule().getResourceAsStream(COMPLETER.replace('.', '/') + ".class")) {
            byte[] original = Objects.requireNonNull(in).readAllBytes();
            byte[] patched = ClassFile.of().transformClass(ClassFile.of().parse(original), transform);
            if (!hooked.equals(Set.of(MADE, COMPUTE))) {
                throw new IllegalStateException(UNSUPPORTED);
            }
            return patched;
        }
    }

    /** Adds each hook that it writes to the set. */
    private static CodeTransform hooking(MethodModel method, Set<String> hooked) {
        return (code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString(COMPUTE)) {
                passTo(code, COMPUTE);
                hooked.add(COMPUTE);
                return;
            }
            if (element instanceof ReturnInstruction && method.methodName().equalsString(INIT_NAME)) {
                passTo(code.aload(0), MADE);
                hooked.add(MADE);
            }
            code.with(element);
        };
    }

    /** The completer is on the stack. */
    private static void passTo(CodeBuilder code, String hook) {
        code.getstatic(BRIDGE, hook, CONSUMER)
                .swap()
                .invokeinterface(CONSUMER, "accept", MethodTypeDesc.of(CD_void, CD_Object));
    }
}
