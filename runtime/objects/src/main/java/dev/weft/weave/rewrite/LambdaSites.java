package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one class's lambdas and method references. Each becomes serializable, which is how it tells the value codec
 * what it is. A reference to a method whose calls are woven goes through a bridge, a static method that makes the call.
 */
final class LambdaSites {
    private static final DirectMethodHandleDesc ALT_METAFACTORY = ConstantDescs.ofCallsiteBootstrap(
            Names.desc(LambdaMetafactory.class),
            "altMetafactory",
            ConstantDescs.CD_CallSite,
            ConstantDescs.CD_Object.arrayType());

    private static final int TARGET = 1;
    private static final int FLAGS = 3;

    private final WovenClass owner;
    private final Map<String, Bridge> bridges = new LinkedHashMap<>();

    private record Bridge(DirectMethodHandleDesc target, MethodTypeDesc type) {}

    LambdaSites(WovenClass owner) {
        this.owner = owner;
    }

    /** The method that the lambda runs. Null if the instruction makes none. */
    static @Nullable DirectMethodHandleDesc target(InvokeDynamicInstruction site) {
        return site.bootstrapMethod().owner().equals(ALT_METAFACTORY.owner())
                ? (DirectMethodHandleDesc) site.bootstrapArgs().get(TARGET)
                : null;
    }

    void weave(CodeBuilder code, InvokeDynamicInstruction site) {
        if (target(site) == null) {
            code.with(site);
            return;
        }
        List<ConstantDesc> arguments = new ArrayList<>(site.bootstrapArgs());
        if (arguments.size() == FLAGS) {
            arguments.add(0);
        }
        int flags = (Integer) arguments.get(FLAGS);
        arguments.set(TARGET, bridged((DirectMethodHandleDesc) arguments.get(TARGET), site.typeSymbol()));
        arguments.set(FLAGS, flags | LambdaMetafactory.FLAG_SERIALIZABLE);
        code.invokedynamic(DynamicCallSiteDesc.of(
                ALT_METAFACTORY, site.name().stringValue(), site.typeSymbol(), arguments.toArray(ConstantDesc[]::new)));
    }

    /** Starts the method by which Java deserialises the class's lambdas. It knows them by their targets, not by bridges. */
    void unbridge(WovenMethod site) {
        for (CodeElement element : site.listing.elements) {
            if (element instanceof InvokeDynamicInstruction lambda
                    && lambda.bootstrapMethod().owner().equals(ALT_METAFACTORY.owner())
                    && lambda.bootstrapArgs().get(TARGET) instanceof DirectMethodHandleDesc target
                    && !bridged(target, lambda.typeSymbol()).equals(target)) {
                site.code
                        .aload(0)
                        .loadConstant(owner.desc)
                        .loadConstant(bridged(target, lambda.typeSymbol()).methodName())
                        .loadConstant(target.refKind())
                        .loadConstant(Names.of(target.owner()))
                        .loadConstant(target.methodName())
                        .loadConstant(target.lookupDescriptor());
                site.hook("unbridged");
                site.code.astore(0);
            }
        }
    }

    private DirectMethodHandleDesc bridged(DirectMethodHandleDesc target, MethodTypeDesc captured) {
        if (!target.owner().isClassOrInterface()
                || !CallSites.isWoven(
                        owner,
                        opcode(target),
                        Names.of(target.owner()),
                        target.methodName(),
                        MethodTypeDesc.ofDescriptor(target.lookupDescriptor()))) {
            return target;
        }
        MethodTypeDesc type = target.invocationType();
        for (int i = 0; i < captured.parameterCount(); i++) {
            type = type.changeParameterType(i, captured.parameterType(i));
        }
        return bridgeTo(target, type);
    }

    /** Gives the class a static method of that type, which calls the target. */
    DirectMethodHandleDesc bridgeTo(DirectMethodHandleDesc target, MethodTypeDesc type) {
        // Saved state may name a bridge, so its name must not depend on the rest of the class.
        String what = target.owner().descriptorString()
                + target.methodName()
                + target.lookupDescriptor()
                + type.descriptorString();
        String name = "weft$ref$"
                + UUID.nameUUIDFromBytes(what.getBytes(StandardCharsets.UTF_8))
                        .toString()
                        .replace("-", "");
        bridges.put(name, new Bridge(target, type));
        var kind = owner.info.isInterface()
                ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
                : DirectMethodHandleDesc.Kind.STATIC;
        return MethodHandleDesc.ofMethod(kind, owner.desc, name, type);
    }

    int bridgeCount() {
        return bridges.size();
    }

    /** The bridges as plain methods, still to be woven. */
    List<MethodModel> bridges() {
        if (bridges.isEmpty()) {
            return List.of();
        }
        int flags = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
        byte[] holder = ClassFile.of()
                .build(
                        owner.desc,
                        builder -> bridges.forEach((name, bridge) ->
                                builder.withMethodBody(name, bridge.type(), flags, code -> call(code, bridge))));
        return ClassFile.of().parse(holder).methods();
    }

    private static void call(CodeBuilder code, Bridge bridge) {
        DirectMethodHandleDesc target = bridge.target();
        if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
            code.new_(target.owner()).dup();
        }
        for (int i = 0; i < bridge.type().parameterCount(); i++) {
            code.loadLocal(TypeKind.from(bridge.type().parameterType(i)), code.parameterSlot(i));
        }
        code.invoke(
                        opcode(target),
                        target.owner(),
                        target.methodName(),
                        MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
                        target.isOwnerInterface())
                .return_(TypeKind.from(bridge.type().returnType()));
    }

    private static Opcode opcode(DirectMethodHandleDesc target) {
        return switch (target.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL -> Opcode.INVOKEVIRTUAL;
            case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
            default -> Opcode.INVOKESPECIAL;
        };
    }
}
