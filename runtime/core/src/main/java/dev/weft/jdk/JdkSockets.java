package dev.weft.jdk;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;

/**
 * The two classes in which the JDK's blocking sockets wait, which {@code loop.SocketPatch} replaces as a process starts.
 * Loading them would get in the way of that. So {@link JdkInternals} leaves them out, and {@link #redirect} checks them.
 */
public final class JdkSockets {
    public static final String PACKAGE = "sun.nio.ch";
    public static final List<String> CLASSES = List.of(PACKAGE + ".NioSocketImpl", PACKAGE + ".DatagramChannelImpl");

    private JdkSockets() {}

    /** A lookup that can define classes in their package. */
    public static MethodHandles.Lookup lookup() {
        return JdkAccess.LOOKUP.in(JdkClass.SOCKET_POLLER.get());
    }

    /**
     * The file of one of the classes, changed so that its method {@code park} calls the bridge's static {@code poll} and
     * {@code isInterrupted} in place of the JDK's.
     */
    public static byte[] redirect(String className, ClassDesc bridge) throws IOException {
        byte[] original;
        try (InputStream in = Object.class.getModule().getResourceAsStream(className.replace('.', '/') + ".class")) {
            if (in == null) {
                throw JdkInternals.lacking(List.of("the class " + className));
            }
            original = in.readAllBytes();
        }
        List<String> redirected = new ArrayList<>();
        ClassTransform transform = ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("park"), (code, element) -> {
                    if (element instanceof InvokeInstruction call && isRedirected(call)) {
                        code.invokestatic(bridge, call.name().stringValue(), asStatic(call));
                        redirected.add(call.name().stringValue());
                    } else {
                        code.with(element);
                    }
                });
        byte[] patched = ClassFile.of().transformClass(ClassFile.of().parse(original), transform);
        if (!redirected.equals(List.of("poll", "isInterrupted"))) {
            throw JdkInternals.lacking(
                    List.of("a method " + className + ".park that calls poll and then isInterrupted"));
        }
        return patched;
    }

    private static boolean isRedirected(InvokeInstruction call) {
        String owner = call.owner().asInternalName().replace('/', '.');
        String name = call.name().stringValue();
        return JdkMethod.POLL_SOCKET.is(owner, name)
                || (owner.equals("java.lang.Thread") && name.equals("isInterrupted"));
    }

    private static MethodTypeDesc asStatic(InvokeInstruction call) {
        return call.opcode() == Opcode.INVOKESTATIC
                ? call.typeSymbol()
                : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
    }
}
