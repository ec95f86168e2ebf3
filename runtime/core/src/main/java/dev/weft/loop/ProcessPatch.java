package dev.weft.loop;

import static java.lang.constant.ConstantDescs.MTD_void;

import dev.weft.jdk.JdkAccess;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.net.URISyntaxException;
import java.util.Objects;

/** Makes the JDK say when it is about to start a process, which inherits its starter's cores. It is replaced as in {@link SocketPatch}. */
public final class ProcessPatch {
    /** A class literal would load the class. {@code Runtime.exec} goes through it too. */
    private static final String BUILDER = "java.lang.ProcessBuilder";

    private static final ClassDesc BRIDGE = ClassDesc.of(Process.class.getPackageName(), "WeftProcesses");
    private static final ClassDesc RUNNABLE = ClassDesc.of(Runnable.class.getName());
    private static final String HOOK = "starting";

    private ProcessPatch() {}

    /** May be called once, best before this process has started another. */
    public static void install(Runnable beforeStart) {
        try (InputStream in = Object.class.getModule().getResourceAsStream(BUILDER.replace('.', '/') + ".class")) {
            MethodHandles.Lookup jdk = JdkAccess.LOOKUP.in(Process.class);
            Class<?> bridge = jdk.defineClass(
                    ClassFile.of().build(BRIDGE, type -> type.withField(HOOK, RUNNABLE, ClassFile.ACC_STATIC)));
            jdk.findStaticVarHandle(bridge, HOOK, Runnable.class).set(beforeStart);
            SocketPatch.define(jdk, BUILDER, patched(Objects.requireNonNull(in).readAllBytes()));
        } catch (ReflectiveOperationException | IOException | URISyntaxException | UnmodifiableClassException e) {
            throw new IllegalStateException("this JDK does not let Weft see processes start; use JDK 25", e);
        }
    }

    private static byte[] patched(byte[] original) {
        CodeTransform hooking = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.getstatic(BRIDGE, HOOK, RUNNABLE).invokeinterface(RUNNABLE, "run", MTD_void);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(original),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().stringValue().startsWith("start"), hooking));
    }
}
