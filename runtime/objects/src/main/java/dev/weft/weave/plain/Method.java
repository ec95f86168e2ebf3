package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A method of the application or its libraries, as it was compiled. There is one instance for each. */
final class Method {
    final String owner;
    final String name;
    final MethodTypeDesc type;
    final MethodModel model;
    private @Nullable Code code;

    /** The instructions by number, the line of each, and the handlers in the order in which the JVM tries them. */
    record Code(
            List<Instruction> instructions,
            List<Integer> lines,
            Map<Label, Integer> labels,
            List<ExceptionCatch> handlers) {
        int at(Label label) {
            return Objects.requireNonNull(labels.get(label));
        }
    }

    Method(String owner, MethodModel model) {
        this.owner = owner;
        this.name = model.methodName().stringValue();
        this.type = model.methodTypeSymbol();
        this.model = model;
    }

    /** Whether it has any of these access flags. */
    boolean is(int flags) {
        return (model.flags().flagsMask() & flags) != 0;
    }

    boolean isConstructor() {
        return name.equals(Names.CONSTRUCTOR);
    }

    boolean isOverridable() {
        return !is(ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC) && !isConstructor();
    }

    /** The same for a method and those that override it. */
    String signature() {
        return name + type.descriptorString();
    }

    Code code() {
        if (code == null) {
            code = new Code(new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new ArrayList<>());
            int line = 0;
            for (CodeElement element :
                    model.code().map(body -> body.elementList()).orElse(List.of())) {
                switch (element) {
                    case LineNumber number -> line = number.line();
                    case LabelTarget target -> code.labels.put(target.label(), code.instructions.size());
                    case ExceptionCatch handler -> code.handlers.add(handler);
                    case Instruction instruction -> {
                        code.instructions.add(instruction);
                        code.lines.add(line);
                    }
                    default -> {}
                }
            }
        }
        return code;
    }

    Line line(int instruction) {
        List<Integer> lines = code().lines;
        return new Line(fileOf(model.parent().orElseThrow()), lines.isEmpty() ? 0 : lines.get(instruction));
    }

    static String fileOf(ClassModel type) {
        return type.findAttribute(Attributes.sourceFile())
                .map(source -> source.sourceFile().stringValue())
                .orElse(type.thisClass().asInternalName() + ".class");
    }

    @Override
    public String toString() {
        return Types.simple(owner) + (isConstructor() ? "'s constructor" : "." + name);
    }
}
