package dev.weft.loop;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;

import dev.weft.jdk.JdkMethod;
import dev.weft.jdk.JdkSockets;
import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JDK's blocking sockets call {@link SocketWaits}.
 *
 * <p>The JDK closes a socket when a virtual thread that waits on it is interrupted. It decides that in one method,
 * {@code park}, of two classes. Every connect, accept, read and write passes there, also from TLS and other JDK code that
 * the weaver never sees. So two calls in that method are redirected, to a bridge class in the JDK's own package.
 *
 * <p>A class that is not loaded yet is simply defined in its patched form. One that is, as under remote JMX, has to be
 * redefined. That takes a Java agent, which makes each switch of a virtual thread dearer.
 */
public final class SocketPatch {
    private static final ClassDesc BRIDGE = ClassDesc.of(JdkSockets.PACKAGE, "WeftSocketWaits");

    private static final MethodType POLL =
            MethodType.methodType(void.class, int.class, int.class, long.class, BooleanSupplier.class);

    /** Each is a static method of {@link SocketWaits}, and a method and a field of the bridge. */
    private static final Map<String, MethodType> HOOKS =
            Map.of("poll", POLL, "isInterrupted", MethodType.methodType(boolean.class, Thread.class));

    private static @Nullable Instrumentation instrumentation;
    private static boolean installed;

    private SocketPatch() {}

    /** The JVM calls this when this jar is loaded as an agent, and so does an agent that has this class. */
    public static synchronized void agentmain(@Nullable String options, Instrumentation given) {
        instrumentation = given;
    }

    /** Does nothing the second time. It is best called before the process opens its first socket. */
    public static synchronized void install() {
        if (installed) {
            return;
        }
        try {
            MethodHandles.Lookup jdk = JdkSockets.lookup();
            Class<?> bridge = jdk.defineClass(ClassFile.of().build(BRIDGE, SocketPatch::buildBridge));
            for (var hook : HOOKS.entrySet()) {
                jdk.findStaticVarHandle(bridge, hook.getKey(), MethodHandle.class)
                        .set(MethodHandles.lookup().findStatic(SocketWaits.class, hook.getKey(), hook.getValue()));
            }
            for (String name : JdkSockets.CLASSES) {
                define(jdk, name, JdkSockets.redirect(name, BRIDGE));
            }
        } catch (ReflectiveOperationException | IOException | URISyntaxException | UnmodifiableClassException e) {
            throw new IllegalStateException("this JDK does not let Weft guard sockets from interrupts; use JDK 25", e);
        }
        installed = true;
    }

    private static void buildBridge(ClassBuilder bridge) {
        HOOKS.forEach((name, hook) -> {
            MethodTypeDesc type = hook.describeConstable().orElseThrow();
            bridge.withField(name, CD_MethodHandle, ClassFile.ACC_STATIC);
            bridge.withMethodBody(name, type, ClassFile.ACC_STATIC, code -> {
                code.getstatic(BRIDGE, name, CD_MethodHandle);
                for (int i = 0; i < type.parameterCount(); i++) {
                    code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
                }
                code.invokevirtual(CD_MethodHandle, "invokeExact", type).return_(TypeKind.from(type.returnType()));
            });
        });
    }

    static void define(MethodHandles.Lookup jdk, String name, byte[] patched)
            throws ReflectiveOperationException, URISyntaxException, UnmodifiableClassException {
        try {
            jdk.defineClass(patched);
        } catch (LinkageError loadedAlready) {
            instrumentation().redefineClasses(new ClassDefinition(Class.forName(name), patched));
        }
    }

    /** Loads this jar as an agent, unless the JVM has one of Weft's already. */
    public static synchronized Instrumentation instrumentation()
            throws ReflectiveOperationException, URISyntaxException {
        if (instrumentation == null) {
            Path jar = Path.of(SocketPatch.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            JdkMethod.LOAD_AGENT.call(jar.toString());
        }
        return Objects.requireNonNull(instrumentation);
    }
}
