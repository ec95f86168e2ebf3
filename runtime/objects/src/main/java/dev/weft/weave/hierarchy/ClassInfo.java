package dev.weft.weave.hierarchy;

import dev.weft.Shared;
import dev.weft.weave.code.Names;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the weaver needs to know of a class other than the one in hand, read from its class file.
 *
 * @param woven false for the classes of the JDK and the runtime
 * @param annotated whether it carries {@code @Shared} itself
 * @param writesItself whether it declares a hook that writes it for Java's serialisation
 * @param abstractMethods the names of those that it declares
 * @param finalGetters the names and descriptors of those that only return a field, and cannot be overridden
 * @param unwovenMethods the names of its native methods, or of all if the class is not woven
 */
public record ClassInfo(
        String name,
        int flags,
        @Nullable String superclass,
        List<String> interfaces,
        List<FieldInfo> fields,
        Set<String> unwovenMethods,
        Set<String> abstractMethods,
        Set<String> finalGetters,
        boolean woven,
        boolean annotated,
        boolean writesItself,
        boolean hasInstanceCode) {

    /** A load of this, a read of its field and a return. */
    private static final int GETTER_BYTES = 5;

    private static final Set<String> WRITE_HOOKS = Names.words("writeObject writeReplace writeExternal");

    public record FieldInfo(String owner, String name, ClassDesc type, int flags) {
        public boolean is(int flag) {
            return (flags & flag) != 0;
        }

        public boolean isState() {
            return !is(ClassFile.ACC_STATIC | ClassFile.ACC_TRANSIENT);
        }
    }

    static ClassInfo of(ClassModel model, boolean woven) {
        String name = model.thisClass().asInternalName();
        List<String> interfaces = new ArrayList<>();
        for (ClassEntry entry : model.interfaces()) {
            interfaces.add(entry.asInternalName());
        }
        List<FieldInfo> fields = new ArrayList<>();
        for (FieldModel field : model.fields()) {
            fields.add(new FieldInfo(
                    name,
                    field.fieldName().stringValue(),
                    field.fieldTypeSymbol(),
                    field.flags().flagsMask()));
        }
        Set<String> unwovenMethods = new HashSet<>();
        Set<String> abstractMethods = new HashSet<>();
        for (MethodModel method : model.methods()) {
            if (method.flags().has(AccessFlag.ABSTRACT)) {
                abstractMethods.add(method.methodName().stringValue());
            }
            if (!woven || (method.flags().flagsMask() & ClassFile.ACC_NATIVE) != 0) {
                unwovenMethods.add(method.methodName().stringValue());
            }
        }
        return new ClassInfo(
                name,
                model.flags().flagsMask(),
                model.superclass().map(ClassEntry::asInternalName).orElse(null),
                interfaces,
                fields,
                Set.copyOf(unwovenMethods),
                Set.copyOf(abstractMethods),
                woven ? finalGetters(model) : Set.of(),
                woven,
                hasAnnotation(model, Shared.class),
                model.methods().stream()
                        .anyMatch(method ->
                                WRITE_HOOKS.contains(method.methodName().stringValue())),
                model.methods().stream()
                        .anyMatch(method ->
                                (method.flags().flagsMask() & (ClassFile.ACC_STATIC | ClassFile.ACC_ABSTRACT)) == 0));
    }

    private static Set<String> finalGetters(ClassModel model) {
        Set<String> getters = new HashSet<>();
        for (MethodModel method : model.methods()) {
            if ((model.flags().has(AccessFlag.FINAL) || method.flags().has(AccessFlag.FINAL))
                    && !method.flags().has(AccessFlag.SYNCHRONIZED)
                    && method.code().orElse(null) instanceof CodeAttribute code
                    && code.codeLength() == GETTER_BYTES
                    && Byte.toUnsignedInt(code.codeArray()[0]) == Opcode.ALOAD_0.bytecode()
                    && Byte.toUnsignedInt(code.codeArray()[1]) == Opcode.GETFIELD.bytecode()
                    && !method.flags().has(AccessFlag.STATIC)) {
                getters.add(
                        method.methodName().stringValue() + method.methodType().stringValue());
            }
        }
        return Set.copyOf(getters);
    }

    /** Stands in for a class that is not there, such as a library's optional dependency. */
    static ClassInfo missing(String name) {
        return new ClassInfo(
                name, 0, Names.OBJECT, List.of(), List.of(), Set.of(), Set.of(), Set.of(), false, false, false, false);
    }

    public static boolean hasAnnotation(AttributedElement element, Class<?> annotation) {
        var visible = element.findAttribute(Attributes.runtimeVisibleAnnotations());
        return visible.isPresent()
                && visible.get().annotations().stream()
                        .anyMatch(found -> found.className().equalsString(annotation.descriptorString()));
    }

    public boolean isMissing() {
        return flags == 0 && !woven;
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    public boolean isInterface() {
        return is(ClassFile.ACC_INTERFACE);
    }
}
