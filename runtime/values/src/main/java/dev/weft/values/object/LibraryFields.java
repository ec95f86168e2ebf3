package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;

/**
 * Judges the changed fields of a class whose author has not expected them to be stored. A collection that writes itself keeps its serial form from one
 * version to the next, and is free to lay out its fields anew. So a default that is right for a new, empty one says nothing of a full one.
 */
final class LibraryFields {
    static final String WAY_OUT =
            "If the class is a library's, go back to the version that saved it, move its values to"
                    + " classes of the JDK or of your own, and then change the library";

    private LibraryFields() {}

    /** Whether all its fields together hold its elements. An application's subclass of such a class follows the usual rules. */
    static boolean isCollection(Class<?> type) {
        Class<?> parent = type.getSuperclass();
        return holdsElements(type)
                && (!holdsElements(parent) || vendorOf(parent).equals(vendorOf(type)));
    }

    private static boolean holdsElements(Class<?> type) {
        return SerialHooks.writesItself(type)
                && (Classes.isAny(type, Map.class, Iterable.class) || KeyTable.maybeOf(type) != null);
    }

    private static String vendorOf(Class<?> type) {
        return type.getPackageName().replaceFirst("^([^.]+\\.[^.]+)\\..*", "$1");
    }

    /** Releases up to 0.4.0 recorded no supertypes. The first did not save the transient fields of entries and inner collections. */
    static boolean mayNotHaveBeenSaved(Field field, Class<?> type, TypeLayout saved) {
        return Modifier.isTransient(field.getModifiers())
                && saved.supertypes().isEmpty()
                && !SerialHooks.writesItself(type);
    }

    /** Refuses an added field whose default cannot be shown to fit the saved ones. */
    static void requireAddable(Field field, Class<?> type, ConstructorAnalysis constructors) {
        if (Classes.isJdk(field.getDeclaringClass()) && !Classes.isJdk(type)) {
            throw new ValueException(
                    type.getName() + " now extends " + field.getDeclaringClass().getName() + ", whose field "
                            + field.getName() + " only a constructor sets. Put the old superclass back. " + WAY_OUT);
        }
        if (Modifier.isTransient(field.getModifiers())
                && holdsElements(type)
                && mayFollowElements(field, type, constructors)) {
            throw changed(type, "gained", field.getName());
        }
    }

    private static boolean mayFollowElements(Field field, Class<?> type, ConstructorAnalysis constructors) {
        List<MethodModel> writers = ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> !ClassFiles.isConstructor(method)
                        && !method.methodName().equalsString("readObject"))
                .filter(method -> ClassFiles.code(method).stream()
                        .anyMatch(element -> ClassFiles.assigns(element, field.getName())))
                .toList();
        boolean isCache = constructors.isLazy(field)
                && !writers.isEmpty()
                && writers.stream().allMatch(LibraryFields::isGetter);
        return !isCache
                && !field.getName().equals(HashUse.of(type).cache())
                && (!writers.isEmpty() || Initialisers.canChange(field.getType()));
    }

    private static boolean isGetter(MethodModel method) {
        return method.methodTypeSymbol().parameterCount() == 0
                && !method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void);
    }

    static ValueException changed(Class<?> type, String how, String field) {
        return new ValueException("the collection " + type.getName() + " has " + how + " the field " + field
                + " since it was saved, and so may misread its elements. " + WAY_OUT);
    }
}
