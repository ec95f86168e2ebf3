package dev.weft.weave.plain;

import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lambda or a method reference in the source.
 *
 * @param face its interface
 * @param method the name of that interface's abstract method
 * @param erased that method's own type
 * @param type the types that the method is called with
 * @param captured the types of the values that it captures, which come first among the body's operands
 */
record Lambda(
        String face,
        String method,
        MethodTypeDesc erased,
        MethodTypeDesc type,
        List<String> captured,
        DirectMethodHandleDesc body) {
    /** Null if the instruction makes no lambda. */
    static @Nullable Lambda maybeOf(InvokeDynamicInstruction site) {
        if (!site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
                || !site.bootstrapMethod().owner().packageName().equals("java.lang.invoke")) {
            return null;
        }
        return new Lambda(
                Types.of(site.typeSymbol().returnType()),
                site.name().stringValue(),
                (MethodTypeDesc) site.bootstrapArgs().get(0),
                (MethodTypeDesc) site.bootstrapArgs().get(2),
                Types.parameters(site.typeSymbol()),
                (DirectMethodHandleDesc) site.bootstrapArgs().get(1));
    }
}
