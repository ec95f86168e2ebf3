package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Draws;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Locale;

/**
 * Tells the stores with which a getter keeps its own result, such as a view or a hash code. The write barrier leaves them
 * alone: losing one costs only the work of making the result again. The shape of the getter alone cannot tell a cache
 * from {@code if (id == 0) id = next()}, so the class must also have said in some way that the field is one.
 */
public final class CacheStores {
    /** Error Prone's mark for a field that threads may race to fill with equal values. Guava's classes have it. */
    private static final String LAZY_INIT = "Lcom/google/errorprone/annotations/concurrent/LazyInit;";

    /** A protocol buffer's message is immutable. Its getters keep sizes, and texts that they have decoded. */
    private static final String MESSAGE = "com/google/protobuf/AbstractMessage";

    /** So are its descriptors, which keep their resolved options. */
    private static final String DESCRIPTORS = "com/google/protobuf/Descriptors$";

    private CacheStores() {}

    /** Whether a store into the field by this method of the class only fills a cache. */
    public static boolean fillsCache(Hierarchy hierarchy, ClassModel owner, MethodModel method, FieldInfo field) {
        String name = owner.thisClass().asInternalName();
        if (method.methodTypeSymbol().parameterCount() == 0
                && (hierarchy.isSubtype(name, MESSAGE) || name.startsWith(DESCRIPTORS))) {
            return true;
        }
        if (isMarked(owner, field)) {
            return isGetterOf(hierarchy, method, field) || unboxes(method, field);
        }
        return isGetterOf(hierarchy, method, field)
                && method.methodName().equalsString("hashCode")
                && (field.is(ClassFile.ACC_TRANSIENT)
                        || (isHashOfValue(owner, field) && !Draws.anyIn(method, hierarchy::wovenModel)));
    }

    private static boolean unboxes(MethodModel method, FieldInfo field) {
        ClassDesc result = method.methodTypeSymbol().returnType();
        return method.methodTypeSymbol().parameterCount() == 0
                && result.isPrimitive()
                && field.type()
                        .descriptorString()
                        .equals(MethodType.fromMethodDescriptorString("()" + result.descriptorString(), null)
                                .wrap()
                                .returnType()
                                .descriptorString());
    }

    /** Whether such a store fills a cache if it finds the field null. The method must test for null somewhere. */
    public static boolean mayFillCache(Hierarchy hierarchy, MethodModel method, FieldInfo field) {
        return field.is(ClassFile.ACC_TRANSIENT)
                && !field.type().isPrimitive()
                && isGetterOf(hierarchy, method, field)
                && method.code()
                        .orElseThrow()
                        .elementStream()
                        .anyMatch(element -> element instanceof BranchInstruction branch
                                && (branch.opcode() == Opcode.IFNULL || branch.opcode() == Opcode.IFNONNULL));
    }

    private static boolean isGetterOf(Hierarchy hierarchy, MethodModel method, FieldInfo field) {
        MethodTypeDesc type = method.methodTypeSymbol();
        return type.parameterCount() == 0 && mayReturn(hierarchy, type.returnType(), field.type());
    }

    /** Whether the method is a getter that may keep a view in a field of that type. Only the value can tell. */
    public static boolean mayKeepView(Hierarchy hierarchy, MethodModel method, ClassDesc field) {
        MethodTypeDesc type = method.methodTypeSymbol();
        return type.parameterCount() == 0
                && field.isClassOrInterface()
                && mayReturn(hierarchy, type.returnType(), field)
                && (hierarchy.isSubtype(Names.of(field), "java/util/Collection")
                        || hierarchy.isSubtype(Names.of(field), "java/util/Map"));
    }

    private static boolean mayReturn(Hierarchy hierarchy, ClassDesc result, ClassDesc field) {
        return result.equals(field)
                || (result.isClassOrInterface()
                        && field.isClassOrInterface()
                        && !result.equals(ConstantDescs.CD_Object)
                        && hierarchy.isSubtype(Names.of(field), Names.of(result)));
    }

    /** Equal objects must have equal hash codes, so a class with its own {@code equals} can work one out again, unless it draws it. */
    private static boolean isHashOfValue(ClassModel owner, FieldInfo field) {
        return field.name().toLowerCase(Locale.ROOT).contains("hash")
                && owner.methods().stream()
                        .anyMatch(method -> method.methodName().equalsString("equals")
                                && method.methodType().equalsString("(Ljava/lang/Object;)Z"));
    }

    private static boolean isMarked(ClassModel owner, FieldInfo field) {
        return owner.thisClass().name().equalsString(field.owner())
                && owner.fields().stream()
                        .anyMatch(own -> own.fieldName().equalsString(field.name()) && isLazyInit(own));
    }

    private static boolean isLazyInit(FieldModel field) {
        return field.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .anyMatch(annotation -> annotation.className().equalsString(LAZY_INIT));
    }
}
