package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.Statics;
import dev.weft.objects.shared.RefusedClasses;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.values.constant.ComparedConstants;
import dev.weft.values.identity.Constants;
import dev.weft.values.identity.IdentityHashes;
import java.lang.invoke.SerializedLambda;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What woven code calls while a class is initialised, and where it meets a refused one. */
public final class ClassHooks {
    private ClassHooks() {}

    public static void initialiserBegins(String type) {
        ClassInits.begin(type);
    }

    public static void initialiserEnds() {
        ClassInits.end();
    }

    public static void initialised(Class<?> shared, @Nullable String refusal) {
        Statics.check(shared, refusal);
    }

    /** The JVM has refused a use of the class. If that is because Weft once did, says why. */
    public static void unusable(Class<?> shared) {
        RefusedClasses.repeatRefusal(shared);
    }

    public static void enumConstant(Enum<?> constant) {
        IdentityHashes.fixEnum(constant);
    }

    public static void constant(@Nullable Object value, Class<?> owner, String field) {
        IdentityHashes.fixStatic(value, field);
        Constants.announce(value, owner);
    }

    /** As well as {@link #constant}, in a class that is no library's. */
    public static void ownConstant(@Nullable Object value, Class<?> owner, String field) {
        ComparedConstants.announce(value, owner, field);
    }

    @SuppressWarnings("DoNotCallSuggester")
    public static void refuse(String message) {
        throw new RefusedError(message);
    }

    /** If the lambda's target is this bridge, the same lambda with the method that the bridge calls. */
    public static SerializedLambda unbridged(
            SerializedLambda lambda, Class<?> host, String bridge, int kind, String owner, String name, String type) {
        return !lambda.getImplMethodName().equals(bridge)
                ? lambda
                : new SerializedLambda(
                        host,
                        lambda.getFunctionalInterfaceClass(),
                        lambda.getFunctionalInterfaceMethodName(),
                        lambda.getFunctionalInterfaceMethodSignature(),
                        kind,
                        owner,
                        name,
                        type,
                        lambda.getInstantiatedMethodType(),
                        IntStream.range(0, lambda.getCapturedArgCount())
                                .mapToObj(lambda::getCapturedArg)
                                .toArray());
    }
}
