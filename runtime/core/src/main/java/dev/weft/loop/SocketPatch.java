package dev.weft.loop;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    private static final String PACKAGE = "sun.nio.ch";
    private static final List<String> PATCHED = List.of(PACKAGE + ".NioSocketImpl", PACKAGE + ".DatagramChannelImpl");
    private static final ClassDesc BRIDGE = ClassDesc.of(PACKAGE, "WeftSocketWaits");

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
            MethodHandles.Lookup jdk = open(PACKAGE + ".Poller");
            Class<?> bridge = jdk.defineClass(ClassFile.of().build(BRIDGE, SocketPatch::buildBridge));
            for (var hook : HOOKS.entrySet()) {
                jdk.findStaticVarHandle(bridge, hook.getKey(), MethodHandle.class)
                        .set(MethodHandles.lookup().findStatic(SocketWaits.class, hook.getKey(), hook.getValue()));
            }
            for (String name : PATCHED) {
                define(jdk, name, patch(name));
            }
        } catch (ReflectiveOperationException | IOException | URISyntaxException | UnmodifiableClassException e) {
            throw new IllegalStateException("this JDK does not let Weft guard sockets from interrupts; use JDK 25", e);
        }
        installed = true;
    }

    /** The method that the patched classes no longer call. */
    static MethodHandle jdkPoll() {
        try {
            MethodHandles.Lookup poller = open(PACKAGE + ".Poller");
            return poller.findStatic(poller.lookupClass(), "poll", POLL);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandles.Lookup open(String className) throws ReflectiveOperationException {
        Class<?> type = Class.forName(className, false, null);
        Method addOpens = Module.class.getDeclaredMethod("implAddOpens", String.class, Module.class);
        addOpens.setAccessible(true);
        addOpens.invoke(type.getModule(), type.getPackageName(), SocketPatch.class.getModule());
        return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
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

    private static byte[] patch(String className) throws IOException, NoSuchMethodException {
        byte[] original;
        try (InputStream in = Object.class.getModule().getResourceAsStream(className.replace('.', '/') + ".class")) {
            original = in.readAllBytes();
        }
        List<String> redirected = new ArrayList<>();
        ClassTransform transform = ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("park"), (code, element) -> {
                    if (element instanceof InvokeInstruction call && isRedirected(call)) {
                        String name = call.name().stringValue();
                        MethodType hook = Objects.requireNonNull(HOOKS.get(name));
                        code.invokestatic(BRIDGE, name, hook.describeConstable().orElseThrow());
                        redirected.add(name);
                    } else {
                        code.with(element);
                    }
                });
        byte[] patched = ClassFile.of().transformClass(ClassFile.of().parse(original), transform);
        if (!redirected.equals(List.of("poll", "isInterrupted"))) {
            throw new NoSuchMethodException(className + ".park has changed: it calls " + redirected);
        }
        return patched;
    }

    private static boolean isRedirected(InvokeInstruction call) {
        String method = call.owner().asInternalName() + "." + call.name().stringValue();
        return method.equals("sun/nio/ch/Poller.poll") || method.equals("java/lang/Thread.isInterrupted");
    }

    private static void define(MethodHandles.Lookup jdk, String name, byte[] patched)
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
            open("sun.instrument.InstrumentationImpl")
                    .lookupClass()
                    .getMethod("loadAgent", String.class)
                    .invoke(null, jar.toString());
        }
        return Objects.requireNonNull(instrumentation);
    }
}
