package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The fields of an object on which one of its members may depend. Beyond {@link FieldReads}, a call that is bound at run time counts
 * as reaching each method that could be meant, in the object's classes and in those nested with them. So it may name too many.
 */
public final class PossibleReads {
    private static final Pattern REFLECTION = Pattern.compile(
            "java/lang/(reflect/(Field\\.get\\w*|Method\\.invoke)|invoke/(VarHandle\\..*|MethodHandle\\.invoke\\w*))|java/.*FieldUpdater\\..*");

    private static final Pattern FUNCTION = Pattern.compile(
            "java/(util/function/.*|util/concurrent/Callable|util/Comparator|lang/Runnable)|(?!java/).*");

    private final Class<?> type;
    private final List<Field> fields;
    private final List<MethodModel> methods;
    private final Set<MethodModel> entered = new HashSet<>();
    private final ArrayDeque<MethodModel> due = new ArrayDeque<>();
    private final Set<String> read = new HashSet<>();

    private PossibleReads(Class<?> type) {
        this.type = type;
        fields = Fields.of(type);
        methods = Classes.withSupertypes(type)
                .filter(level -> !Classes.isJdk(level))
                .flatMap(level -> Stream.of(level.getNestMembers()))
                .filter(other -> other.isAssignableFrom(type) || isInside(other))
                .distinct()
                .map(ClassFiles::maybeOf)
                .filter(Objects::nonNull)
                .flatMap(model -> model.methods().stream())
                .toList();
    }

    /** The fields' names. */
    public static Set<String> of(Class<?> type, Member member) {
        PossibleReads reads = new PossibleReads(type);
        if (member instanceof Method method) {
            String descriptor = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                    .descriptorString();
            reads.enter(model -> isNamed(model, method.getName(), descriptor));
        } else {
            reads.reading(member.getName());
        }
        for (MethodModel next; (next = reads.due.poll()) != null; ) {
            var _ = FieldReads.anyReached(ClassFiles.code(next), type.getClassLoader(), reads::look);
        }
        return reads.read;
    }

    private boolean isInside(Class<?> other) {
        Class<?> outer = other.getEnclosingClass();
        return outer != null && (outer.isAssignableFrom(type) || isInside(outer));
    }

    /** Never ends the walk. */
    private boolean look(CodeElement element) {
        if (element instanceof FieldInstruction access && access.opcode() == Opcode.GETFIELD) {
            reading(access.name().stringValue());
        } else if (element instanceof InvokeInstruction call
                && (call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE)) {
            calling(call);
        }
        return false;
    }

    /** A load has worked a transient field out from what the constructors read. */
    private void reading(String name) {
        if (read.add(name)
                && fields.stream()
                        .anyMatch(
                                field -> field.getName().equals(name) && Modifier.isTransient(field.getModifiers()))) {
            methods.stream()
                    .filter(ClassFiles::isConstructor)
                    .map(ClassFiles::code)
                    .forEach(code -> read.addAll(FieldReads.of(storeInto(code, name), type.getClassLoader())));
        }
    }

    /** The code between that field's store and the store before it, which is its initialiser. */
    private static List<CodeElement> storeInto(List<CodeElement> code, String name) {
        int from = 0;
        for (int at = 0; at < code.size(); at++) {
            if (ClassFiles.assigns(code.get(at), name)) {
                return code.subList(from, at);
            }
            if (code.get(at) instanceof FieldInstruction access && access.opcode() == Opcode.PUTFIELD) {
                from = at + 1;
            }
        }
        return List.of();
    }

    private void calling(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        if (REFLECTION.matcher(owner + "." + call.name().stringValue()).matches()) {
            fields.forEach(field -> read.add(field.getName()));
        }
        // A list's size is not the object's, unless that or one of its inner classes is a list.
        enter(method -> isNamed(method, call.name().stringValue(), call.type().stringValue())
                && isA(method.parent().orElseThrow(), owner));
        if (call.opcode() == Opcode.INVOKEINTERFACE && FUNCTION.matcher(owner).matches()) {
            enter(method -> method.methodName().stringValue().startsWith("lambda$"));
        }
    }

    private boolean isA(ClassModel model, String other) {
        try {
            ClassLoader loader = type.getClassLoader();
            return Class.forName(other.replace('/', '.'), false, loader)
                    .isAssignableFrom(
                            Class.forName(model.thisClass().asInternalName().replace('/', '.'), false, loader));
        } catch (ClassNotFoundException | LinkageError _) {
            return true;
        }
    }

    private static boolean isNamed(MethodModel method, String name, String descriptor) {
        return method.methodName().equalsString(name) && method.methodType().equalsString(descriptor);
    }

    private void enter(Predicate<MethodModel> isMeant) {
        methods.stream().filter(isMeant).filter(entered::add).forEach(due::add);
    }
}
