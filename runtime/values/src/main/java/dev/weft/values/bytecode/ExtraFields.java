package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells the fields that a home-made collection has beside its elements. Those are the ones that no code behind the JDK's
 * interfaces reads. Methods and fields go by their names alone, so in doubt a field is taken to serve the elements.
 */
public final class ExtraFields {
    private static final Set<String> OF_ANY_OBJECT = Set.of("toString", "equals", "hashCode", "clone");

    private final List<MethodModel> methods = new ArrayList<>();
    private final Set<String> called = new HashSet<>();
    private final Set<String> read = new HashSet<>();
    private boolean lacksCode;

    /** Those of a collection, a map or an entry that are not transient. If a class of the JDK has the elements, that is all of them. */
    public static List<Field> of(Class<?> type) {
        List<Field> own = Fields.of(type).stream()
                .filter(field -> !field.isSynthetic()
                        && !Modifier.isTransient(field.getModifiers())
                        && !Classes.isJdk(field.getDeclaringClass()))
                .toList();
        Class<?> base = Classes.jdkBase(type);
        return own.isEmpty() || (base != Object.class && !Modifier.isAbstract(base.getModifiers()))
                ? own
                : own.stream().filter(new ExtraFields(type)::includes).toList();
    }

    private ExtraFields(Class<?> type) {
        List<Class<?>> types = Classes.withSupertypes(type).toList();
        for (Class<?> level : types) {
            if (!Classes.isJdk(level)) {
                add(level);
            }
        }
        types.stream()
                .filter(Classes::isJdk)
                .flatMap(level -> Stream.of(level.getDeclaredMethods()))
                .map(Method::getName)
                .forEach(this::call);
        // What these assign is only their own cached answer.
        methods.stream()
                .filter(method -> OF_ANY_OBJECT.contains(method.methodName().stringValue()))
                .flatMap(method -> ClassFiles.code(method).stream())
                .forEach(element -> {
                    if (element instanceof FieldInstruction access && access.opcode() == Opcode.PUTFIELD) {
                        read.add(access.name().stringValue());
                    }
                });
        // The JDK's code calls these on the collection's iterators and entries.
        List.of("next", "hasNext", "getKey", "getValue", "tryAdvance").forEach(this::call);
    }

    /** A comparator is no data, and a field of the collection's own kind is a view of it, such as a two-way map's inverse. */
    private boolean includes(Field field) {
        Class<?> kind = field.getType();
        boolean isView = !Classes.isJdk(kind) && kind.isAssignableFrom(field.getDeclaringClass());
        return !lacksCode && !isView && kind != Comparator.class && !read.contains(field.getName());
    }

    /** With the inner classes that it names, among which are its views and iterators. */
    private void add(Class<?> level) {
        ClassModel model = ClassFiles.maybeOf(level);
        if (model == null) {
            lacksCode = true;
            return;
        }
        methods.addAll(model.methods());
        model.findAttribute(Attributes.innerClasses()).stream()
                .flatMap(inner -> inner.classes().stream())
                .map(inner -> inner.innerClass().asInternalName())
                .filter(name -> !name.startsWith("java/"))
                .flatMap(name -> Stream.ofNullable(ClassFiles.maybeOf(name, level.getClassLoader())))
                .forEach(inner -> methods.addAll(inner.methods()));
    }

    private void call(String name) {
        if (!OF_ANY_OBJECT.contains(name) && called.add(name)) {
            methods.stream()
                    .filter(method -> method.methodName().equalsString(name))
                    .flatMap(method -> ClassFiles.code(method).stream())
                    .forEach(this::follow);
        }
    }

    private void follow(CodeElement element) {
        switch (element) {
            case FieldInstruction access
            when access.opcode() == Opcode.GETFIELD -> read.add(access.name().stringValue());
            case InvokeInstruction call -> call(call.name().stringValue());
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().forEach(argument -> {
                    if (argument instanceof DirectMethodHandleDesc body) {
                        call(body.methodName());
                    }
                });
            default -> {}
        }
    }
}
