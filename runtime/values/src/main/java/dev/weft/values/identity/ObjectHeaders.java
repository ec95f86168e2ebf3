package dev.weft.values.identity;

import dev.weft.jdk.JdkAccess;
import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkMethod;
import dev.weft.values.reflect.RawMemory;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.util.function.ToLongFunction;

/**
 * Reads the first word of an object, as woven code does at each store. A method handle would be ten more methods for the JIT to
 * inline there, so the reader is a class that is generated inside the JDK, and calls its {@code Unsafe} directly.
 */
public final class ObjectHeaders {
    static final int HASH_SHIFT = 11;
    static final long HASH_BITS = (long) Integer.MAX_VALUE << HASH_SHIFT;
    static final long LOCK_BITS = 3;
    static final long UNLOCKED = 1;

    /** Gives zero for an object that is unlocked and has no identity hash, and a positive number for any other. It must not be given null. */
    public static final ToLongFunction<Object> HASH_AND_LOCK = reader();

    private ObjectHeaders() {}

    @SuppressWarnings("unchecked") // the class has that interface
    private static ToLongFunction<Object> reader() {
        try {
            Lookup inside = MethodHandles.privateLookupIn(JdkClass.UNSAFE.get(), JdkAccess.LOOKUP)
                    .defineHiddenClass(generate(), true);
            return (ToLongFunction<Object>) RawMemory.blank(inside.lookupClass());
        } catch (IllegalAccessException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static byte[] generate() {
        ClassDesc unsafe = ClassDesc.of(JdkClass.UNSAFE.className());
        return ClassFile.of()
                .build(
                        unsafe.nested("WeftHeaders"),
                        type -> type.withFlags(ClassFile.ACC_FINAL)
                                .withInterfaceSymbols(ClassDesc.of(ToLongFunction.class.getName()))
                                .withMethodBody(
                                        "applyAsLong",
                                        MethodTypeDesc.of(ConstantDescs.CD_long, ConstantDescs.CD_Object),
                                        ClassFile.ACC_PUBLIC,
                                        code -> {
                                            call(code, JdkMethod.GET_UNSAFE)
                                                    .aload(1)
                                                    .lconst_0();
                                            call(code, JdkMethod.GET_LONG)
                                                    .loadConstant(UNLOCKED)
                                                    .lxor();
                                            code.loadConstant(HASH_BITS | LOCK_BITS)
                                                    .land()
                                                    .lreturn();
                                        }));
    }

    private static CodeBuilder call(CodeBuilder code, JdkMethod method) {
        var target =
                (DirectMethodHandleDesc) method.handle().describeConstable().orElseThrow();
        return code.invoke(
                target.kind() == DirectMethodHandleDesc.Kind.STATIC ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
                target.owner(),
                target.methodName(),
                MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
                false);
    }
}
