package dev.weft.weave.code;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;

/** Moves values between the operand stack's own types and the objects that hooks take and give. */
public final class Boxing {
    private Boxing() {}

    public static void box(CodeBuilder code, ClassDesc type) {
        if (type.isPrimitive()) {
            code.invokestatic(wrapper(type), "valueOf", MethodTypeDesc.of(wrapper(type), type));
        }
    }

    public static void unbox(CodeBuilder code, ClassDesc type) {
        if (type.equals(ConstantDescs.CD_void)) {
            code.pop();
        } else if (type.isPrimitive()) {
            code.checkcast(wrapper(type))
                    .invokevirtual(wrapper(type), type.displayName() + "Value", MethodTypeDesc.of(type));
        } else {
            code.checkcast(type);
        }
    }

    /** Pushes an array of the parameters of the instance method being built. */
    public static void arguments(CodeBuilder code, MethodTypeDesc method) {
        code.loadConstant(method.parameterCount()).anewarray(ConstantDescs.CD_Object);
        for (int i = 0; i < method.parameterCount(); i++) {
            code.dup().loadConstant(i).loadLocal(TypeKind.from(method.parameterType(i)), code.parameterSlot(i));
            box(code, method.parameterType(i));
            code.aastore();
        }
    }

    private static ClassDesc wrapper(ClassDesc primitive) {
        return switch (TypeKind.from(primitive)) {
            case BOOLEAN -> ConstantDescs.CD_Boolean;
            case BYTE -> ConstantDescs.CD_Byte;
            case CHAR -> ConstantDescs.CD_Character;
            case SHORT -> ConstantDescs.CD_Short;
            case INT -> ConstantDescs.CD_Integer;
            case LONG -> ConstantDescs.CD_Long;
            case FLOAT -> ConstantDescs.CD_Float;
            case DOUBLE -> ConstantDescs.CD_Double;
            case REFERENCE, VOID -> throw new IllegalArgumentException(primitive + " has no wrapper");
        };
    }
}
