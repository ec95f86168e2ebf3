package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What {@link Fingerprints#of} leaves out of a lambda's body: where its jumps go, and for which keys. A switch on an enum is given
 * by the constants' names, since their numbers depend on other code. Part of the stored format.
 */
public final class Jumps {
    private final ClassModel owner;
    private final ClassLoader loader;
    private final List<Instruction> instructions = new ArrayList<>();
    private final Map<Label, Integer> places = new HashMap<>();

    private Jumps(MethodModel method, ClassLoader loader) {
        this.owner = method.parent().orElseThrow();
        this.loader = loader;
        for (CodeElement element : ClassFiles.code(method)) {
            if (element instanceof LabelTarget target) {
                places.put(target.label(), instructions.size());
            } else if (element instanceof Instruction instruction) {
                instructions.add(instruction);
            }
        }
    }

    public static String of(MethodModel method, ClassLoader loader) {
        Jumps jumps = new Jumps(method, loader);
        StringBuilder text = new StringBuilder();
        for (int at = 0; at < jumps.instructions.size(); at++) {
            text.append(jumps.describe(at)).append('\n');
        }
        return text.toString();
    }

    private String describe(int at) {
        return switch (instructions.get(at)) {
            case BranchInstruction jump -> String.valueOf(places.get(jump.target()));
            case TableSwitchInstruction table -> cases(at, table.cases(), table.defaultTarget());
            case LookupSwitchInstruction table -> cases(at, table.cases(), table.defaultTarget());
            case NewPrimitiveArrayInstruction array -> array.typeKind().name();
            case NewReferenceArrayInstruction array -> array.componentType().asInternalName();
            case NewMultiArrayInstruction array -> array.arrayType().asInternalName();
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().stream().map(this::describe).collect(Collectors.joining());
            default -> "";
        };
    }

    private String describe(ConstantDesc argument) {
        return switch (argument) {
            case DirectMethodHandleDesc handle
            when handle.methodName().startsWith(Fingerprints.LAMBDA_PREFIX) ->
                owner.methods().stream()
                        .filter(method -> method.methodName().equalsString(handle.methodName()))
                        .map(method -> of(method, loader))
                        .collect(Collectors.joining());
            case DynamicConstantDesc<?> constant ->
                Stream.of(constant.bootstrapArgs()).map(this::describe).collect(Collectors.joining());
            case String text -> text;
            default -> "";
        };
    }

    private String cases(int at, List<SwitchCase> cases, Label otherwise) {
        Map<Integer, String> names = constants(at);
        return cases.stream()
                        .filter(one -> !Objects.equals(places.get(one.target()), places.get(otherwise)))
                        .map(one -> names.getOrDefault(one.caseValue(), "" + one.caseValue()) + ":"
                                + places.get(one.target()) + " ")
                        .sorted()
                        .collect(Collectors.joining())
                + places.get(otherwise);
    }

    /** javac switches on the ordinal, or on what a table in another class has for it. */
    private Map<Integer, String> constants(int at) {
        Map<Integer, String> names = new HashMap<>();
        boolean byTable = at > 1 && instructions.get(at - 1).opcode() == Opcode.IALOAD;
        if (at == 0
                || !(instructions.get(at - (byTable ? 2 : 1)) instanceof InvokeInstruction call)
                || !call.name().equalsString("ordinal")) {
            return names;
        }
        String type = call.owner().asInternalName();
        if (!byTable) {
            for (FieldModel field :
                    maybeClass(type).flatMap(model -> model.fields().stream()).toList()) {
                if (field.flags().has(AccessFlag.ENUM)) {
                    names.put(names.size(), field.fieldName().stringValue());
                }
            }
            return names;
        }
        for (Instruction earlier : instructions.subList(0, at)) {
            if (earlier instanceof FieldInstruction table
                    && table.name().stringValue().startsWith("$SwitchMap$")) {
                maybeClass(table.owner().asInternalName())
                        .flatMap(model -> model.methods().stream())
                        .forEach(method -> readTable(new Jumps(method, loader).instructions, type, names));
            }
        }
        return names;
    }

    /** Finds each {@code table[Type.NAME.ordinal()] = key}. */
    private static void readTable(List<Instruction> code, String type, Map<Integer, String> names) {
        for (int at = 0; at + 2 < code.size(); at++) {
            if (code.get(at) instanceof FieldInstruction constant
                    && constant.owner().name().equalsString(type)
                    && code.get(at + 2) instanceof ConstantInstruction number
                    && number.constantValue() instanceof Integer key) {
                names.put(key, constant.name().stringValue());
            }
        }
    }

    private Stream<ClassModel> maybeClass(String name) {
        return Stream.ofNullable(ClassFiles.maybeOf(name, loader));
    }
}
