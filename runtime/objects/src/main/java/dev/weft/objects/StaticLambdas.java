package dev.weft.objects;

import dev.weft.objects.shared.Operation;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.naming.Captures;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The static bodies of lambdas, in whatever class a compiler has put them, as operations on the objects that they have captured.
 * They travel as {@link InnerMethods} do. A call's values are the body's class, its name, its {@code this} if that is of the same
 * class, and then the arguments.
 */
public final class StaticLambdas {
    /** A body is named for its code, since an edit may give its number to another. Bodies with equal code can stand for each other. */
    private record Body(String name, int parameterForThis) {}

    private record Bodies(Map<String, Body> bySignature, Map<String, Operation> byName) {}

    private static final ClassValue<Bodies> BODIES = new ClassValue<>() {
        @Override
        protected Bodies computeValue(Class<?> host) {
            Bodies bodies = new Bodies(new HashMap<>(), new HashMap<>());
            for (MethodModel method : Objects.requireNonNull(ClassFiles.maybeOf(host), host.getName())
                    .methods()) {
                if (isBody(method)) {
                    int self = Captures.parameterForThis(method);
                    String code = WholeCode.of(method, host.getClassLoader())
                            + WholeCode.unnumbered("" + method.methodType());
                    bodies.bySignature.put("" + method.methodName() + method.methodType(), new Body(code + self, self));
                }
            }
            for (Method method : host.getDeclaredMethods()) {
                Body body = bodies.bySignature.get(InnerMethods.signatureOf(method));
                if (body != null) {
                    bodies.byName.put(body.name, Operation.ofInner(method));
                }
            }
            return bodies;
        }
    };

    private StaticLambdas() {}

    /** Whether it is a static lambda body, as Kotlin and Scala 2 make them. Java's have no {@code this}. */
    public static boolean isBody(MethodModel method) {
        return method.flags().has(AccessFlag.STATIC)
                && Operation.isKotlinLambda(method.methodName().stringValue(), Modifier.STATIC | Modifier.PRIVATE);
    }

    public static @Nullable Object[] values(Class<?> host, String signature, @Nullable Object[] arguments) {
        Body body = Objects.requireNonNull(BODIES.get(host).bySignature.get(signature), signature);
        return InnerMethods.join(
                host, body.name, body.parameterForThis < 0 ? null : arguments[body.parameterForThis], arguments);
    }

    /** Null if this version of the class has no such body. */
    static @Nullable Operation maybeOf(Class<?> host, String name) {
        return BODIES.get(host).byName.get(name);
    }
}
