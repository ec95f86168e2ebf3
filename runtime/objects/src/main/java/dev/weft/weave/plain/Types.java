package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The proof names a class by its internal name, an array by its descriptor, and every primitive type alike. */
final class Types {
    static final String PRIMITIVE = "(primitive)";

    private Types() {}

    static String of(ClassDesc type) {
        return type.isPrimitive() ? PRIMITIVE : type.isArray() ? type.descriptorString() : Names.of(type);
    }

    static List<String> parameters(MethodTypeDesc type) {
        return type.parameterList().stream().map(Types::of).toList();
    }

    static boolean isArray(String type) {
        return type.startsWith("[");
    }

    static String component(String array) {
        return of(ClassDesc.ofDescriptor(array).componentType());
    }

    static ClassDesc desc(String type) {
        return isArray(type) ? ClassDesc.ofDescriptor(type) : ClassDesc.ofInternalName(type);
    }

    static String packageOf(String type) {
        return type.substring(0, type.lastIndexOf('/') + 1);
    }

    /** As the source names it. An anonymous class keeps its number. */
    static String simple(String type) {
        return isArray(type)
                ? desc(type).displayName()
                : type.substring(type.lastIndexOf('/') + 1).replaceAll("\\$(?=\\D)", ".");
    }
}
