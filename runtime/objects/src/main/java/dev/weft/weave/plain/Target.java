package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import java.lang.classfile.Opcode;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/** The method that a call names. Its operands are the receiver, if there is one, and then the arguments. */
record Target(Opcode opcode, String owner, String name, MethodTypeDesc type) {
    Target(boolean isStatic, String owner, String name, MethodTypeDesc type) {
        this(isStatic ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL, owner, name, type);
    }

    static Target of(DirectMethodHandleDesc handle) {
        Opcode opcode = switch (handle.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL, INTERFACE_VIRTUAL -> Opcode.INVOKEVIRTUAL;
            default -> Opcode.INVOKESPECIAL;
        };
        return new Target(
                opcode,
                Types.of(handle.owner()),
                handle.methodName(),
                MethodTypeDesc.ofDescriptor(handle.lookupDescriptor()));
    }

    boolean isStatic() {
        return opcode == Opcode.INVOKESTATIC;
    }

    boolean isConstructor() {
        return name.equals(Names.CONSTRUCTOR);
    }

    Target in(String other) {
        return new Target(opcode, other, name, type);
    }

    List<String> operandTypes() {
        List<String> types = new ArrayList<>(Types.parameters(type));
        if (!isStatic()) {
            types.addFirst(owner);
        }
        return types;
    }

    String resultType() {
        return Types.of(type.returnType());
    }

    @Override
    public String toString() {
        return isConstructor() ? "new " + Types.simple(owner) : Types.simple(owner) + "." + name;
    }
}
