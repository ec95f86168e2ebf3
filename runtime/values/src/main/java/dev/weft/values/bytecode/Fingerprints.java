package dev.weft.values.bytecode;

import dev.weft.model.Ref;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A hash of what a piece of code does, apart from line numbers, its place in the class and its lambdas' names. */
public final class Fingerprints {
    public static final String LAMBDA_PREFIX = "lambda$";

    private Fingerprints() {}

    /** Part of the stored format, since it is how a saved lambda finds its body. */
    public static long of(List<CodeElement> code, ClassModel owner) {
        StringBuilder text = new StringBuilder();
        for (CodeElement element : code) {
            if (element instanceof Instruction instruction) {
                text.append(describe(instruction, owner)).append('\n');
            }
        }
        return hash(text.toString());
    }

    /**
     * What {@link #of} hashes, with each jump's target and key, and with strings that cannot pass for numbered names. Part of the
     * stored format too, through {@code NumberedClass}.
     */
    public static String exactText(List<CodeElement> code, ClassModel owner) {
        List<Instruction> instructions = new ArrayList<>();
        Map<Label, Integer> places = new HashMap<>();
        for (CodeElement element : code) {
            if (element instanceof LabelTarget target) {
                places.put(target.label(), instructions.size());
            } else if (element instanceof Instruction instruction) {
                instructions.add(instruction);
            }
        }
        Function<List<SwitchCase>, String> cases = all -> all.stream()
                .map(one -> " " + one.caseValue() + ":" + places.get(one.target()))
                .collect(Collectors.joining());
        return instructions.stream()
                .map(instruction -> switch (instruction) {
                    case BranchInstruction jump -> describe(jump, owner) + places.get(jump.target());
                    case TableSwitchInstruction table -> cases.apply(table.cases());
                    case LookupSwitchInstruction table -> cases.apply(table.cases());
                    case ConstantInstruction constant -> exactText(constant.constantValue(), owner);
                    case InvokeDynamicInstruction site ->
                        site.bootstrapArgs().stream()
                                .map(argument -> exactText(argument, owner))
                                .collect(Collectors.joining(" "));
                    default -> describe(instruction, owner);
                })
                .collect(Collectors.joining("\n"));
    }

    private static String exactText(ConstantDesc constant, ClassModel owner) {
        return switch (constant) {
            case String text -> '"' + text.replace("$", "$ ");
            case DirectMethodHandleDesc handle
            when handle.methodName().startsWith(LAMBDA_PREFIX) ->
                bodies(handle, owner).map(body -> exactText(body, owner)).collect(Collectors.joining("", "{", "}"));
            default -> describe(constant, owner);
        };
    }

    private static Stream<List<CodeElement>> bodies(DirectMethodHandleDesc lambda, ClassModel owner) {
        return owner.methods().stream()
                .filter(method -> method.methodName().equalsString(lambda.methodName()))
                .map(ClassFiles::code);
    }

    public static long hash(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return Ref.hash(bytes, 0, bytes.length);
    }

    static String describe(Instruction instruction, ClassModel owner) {
        String opcode = instruction.opcode().bytecode() + " ";
        return switch (instruction) {
            case ConstantInstruction constant -> describe(constant.constantValue(), owner);
            case FieldInstruction access -> opcode + describe(access.field());
            case InvokeInstruction call -> opcode + describe(call.method());
            case NewObjectInstruction creation -> opcode + creation.className().asInternalName();
            case TypeCheckInstruction check -> opcode + check.type().asInternalName();
            case LoadInstruction load -> opcode + load.slot();
            case StoreInstruction store -> opcode + store.slot();
            case IncrementInstruction step -> opcode + step.slot() + " " + step.constant();
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().stream()
                        .map(argument -> describe(argument, owner))
                        .collect(Collectors.joining(" ", opcode, ""));
            default -> opcode;
        };
    }

    private static String describe(MemberRefEntry member) {
        return member.owner().asInternalName() + "." + member.name().stringValue()
                + member.type().stringValue();
    }

    static String describe(ConstantDesc constant, ClassModel owner) {
        return switch (constant) {
            case DirectMethodHandleDesc handle
            when handle.methodName().startsWith(LAMBDA_PREFIX) ->
                bodies(handle, owner)
                        .map(body -> Long.toString(of(body, owner)))
                        .collect(Collectors.joining());
            case DirectMethodHandleDesc handle -> handle.owner().descriptorString() + handle.methodName();
            case ClassDesc type -> type.descriptorString();
            case Number number -> number.toString();
            case String text -> '"' + text;
            default -> "";
        };
    }
}
