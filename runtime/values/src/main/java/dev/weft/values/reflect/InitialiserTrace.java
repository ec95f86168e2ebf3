package dev.weft.values.reflect;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDescs;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Which statics a class's initialiser uses, and when it first needs another class. It follows calls within the packages of the two. */
final class InitialiserTrace {
    private record Static(String owner, String name) {}

    private final Class<?> type;
    private final Class<?> other;
    private final Map<String, Optional<ClassModel>> models = new HashMap<>();
    private final Set<String> followed = new HashSet<>();
    private final Set<Static> read = new HashSet<>();

    /** What it sets only after it has needed the other class. */
    private final Set<Static> setLate = new HashSet<>();

    private boolean needsOther;

    private InitialiserTrace(Class<?> type, Class<?> other) {
        this.type = type;
        this.other = other;
        initialise(nameOf(type));
    }

    /** Whether the supertype's initialiser reads the subclass's statics, and has by then set all that the subclass's reads. */
    static boolean mustPrecede(Class<?> supertype, Class<?> subclass) {
        InitialiserTrace above = new InitialiserTrace(supertype, subclass);
        return above.read.stream().anyMatch(field -> field.owner.equals(nameOf(subclass)))
                && Collections.disjoint(above.setLate, new InitialiserTrace(subclass, supertype).read);
    }

    private static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    private void initialise(String owner) {
        if (owner.equals(nameOf(other))) {
            needsOther = true;
        } else {
            follow(owner, ConstantDescs.CLASS_INIT_NAME, "()V");
        }
    }

    private void follow(String owner, String name, String descriptor) {
        if (followed.add(owner + "." + name + descriptor)) {
            models.computeIfAbsent(owner, this::parse).stream()
                    .flatMap(model -> model.methods().stream())
                    .filter(method -> method.methodName().equalsString(name)
                            && method.methodType().equalsString(descriptor))
                    .flatMap(method -> method.code().stream())
                    .findFirst()
                    .ifPresent(code -> code.forEach(this::note));
        }
    }

    private Optional<ClassModel> parse(String owner) {
        String home = owner.substring(0, Math.max(0, owner.lastIndexOf('/'))).replace('/', '.');
        if (!home.equals(type.getPackageName()) && !home.equals(other.getPackageName())) {
            return Optional.empty();
        }
        return Optional.ofNullable(ClassBytes.maybeRead(() -> type.getResourceAsStream("/" + owner + ".class")))
                .map(ClassFile.of()::parse);
    }

    private void note(CodeElement element) {
        switch (element) {
            case NewObjectInstruction made -> initialise(made.className().asInternalName());
            case InvokeInstruction call -> {
                String owner = call.owner().asInternalName();
                initialise(owner);
                follow(owner, call.name().stringValue(), call.type().stringValue());
            }
            case FieldInstruction access -> {
                Static field = new Static(
                        access.owner().asInternalName(), access.name().stringValue());
                initialise(field.owner);
                if (access.opcode() == Opcode.GETSTATIC) {
                    read.add(declared(field));
                } else if (access.opcode() == Opcode.PUTSTATIC && needsOther && !field.owner.equals(nameOf(other))) {
                    setLate.add(field);
                }
            }
            default -> {}
        }
    }

    /** The compiler names an inherited static by the subclass that uses it. */
    private Static declared(Static field) {
        Class<?> subclass = type.isAssignableFrom(other) ? other : type;
        boolean isInherited = field.owner.equals(nameOf(subclass))
                && models.computeIfAbsent(field.owner, this::parse).stream()
                        .flatMap(model -> model.fields().stream())
                        .noneMatch(own -> own.fieldName().equalsString(field.name));
        return isInherited ? new Static(nameOf(subclass == type ? other : type), field.name) : field;
    }
}
