package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the instance methods of a class hash and compare, by themselves or through static methods. */
public final class KeyCalls {
    /** These hash or compare the object's parts to answer for the object, and not to find a part. */
    static final Set<String> OWN_VALUE = Set.of("hashCode", "equals", "compareTo", "compare", "toString");

    private static final String ANY = "java/lang/Object";

    private static final ClassValue<KeyCalls> CALLS = new ClassValue<>() {
        @Override
        protected KeyCalls computeValue(Class<?> type) {
            return new KeyCalls(type);
        }
    };

    // The internal names of the receivers' types
    private final Set<String> hashed = new HashSet<>();
    private final Set<String> compared = new HashSet<>();

    private boolean usesComparator;

    private KeyCalls(Class<?> type) {
        Set<String> followed = new HashSet<>();
        ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method ->
                        !method.flags().has(AccessFlag.STATIC) || method.flags().has(AccessFlag.SYNTHETIC))
                .filter(method -> !OWN_VALUE.contains(method.methodName().stringValue()))
                .forEach(method -> read(method, type.getClassLoader(), followed));
    }

    public static KeyCalls of(Class<?> type) {
        return CALLS.get(type);
    }

    private void read(MethodModel method, ClassLoader loader, Set<String> followed) {
        for (CodeElement element : ClassFiles.code(method)) {
            if (element instanceof InvokeInstruction call) {
                note(call);
                follow(call, loader, followed);
            }
        }
    }

    private void note(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        switch (call.name().stringValue()) {
            case "hashCode", "hash" -> {
                if (owner.equals("java/util/Objects")) {
                    hashed.add(ANY);
                } else if (!isStatic && call.name().equalsString("hashCode")) {
                    hashed.add(owner);
                }
            }
            case "compareTo" -> compared.add(owner);
            case "compare" -> usesComparator |= !isStatic;
            case "binarySearch" -> {
                compared.add("java/lang/Comparable");
                usesComparator = true;
            }
            default -> {}
        }
    }

    private void follow(InvokeInstruction call, ClassLoader loader, Set<String> followed) {
        String owner = call.owner().asInternalName();
        boolean isNew = call.opcode() == Opcode.INVOKESTATIC
                && !owner.startsWith("java/")
                && followed.add(owner + "." + call.name() + call.type());
        ClassModel model = isNew ? ClassFiles.maybeOf(owner, loader) : null;
        if (model != null) {
            model.methods().stream()
                    .filter(method -> method.methodName()
                                    .equalsString(call.name().stringValue())
                            && method.methodType().equalsString(call.type().stringValue()))
                    .forEach(method -> read(method, loader, followed));
        }
    }

    public boolean any() {
        return usesComparator || !hashed.isEmpty() || !compared.isEmpty();
    }

    /** Whether some of that may be code of the application's, which an edit can change. */
    public boolean mayReachApplication() {
        Set<String> open = Set.of(ANY, "java/lang/Comparable", "java/lang/Enum", "java/lang/Record");
        return usesComparator
                || Stream.concat(hashed.stream(), compared.stream())
                        .anyMatch(owner -> !owner.startsWith("java/") || open.contains(owner));
    }

    public boolean mayHash(Object value) {
        return isAmong(value.getClass(), hashed);
    }

    /** By its natural order. */
    public boolean mayCompare(Object value) {
        return isAmong(value.getClass(), compared);
    }

    public boolean usesComparator() {
        return usesComparator;
    }

    private static boolean isAmong(@Nullable Class<?> type, Set<String> names) {
        return type != null
                && (names.contains(ClassFiles.internalName(type))
                        || isAmong(type.getSuperclass(), names)
                        || Arrays.stream(type.getInterfaces()).anyMatch(parent -> isAmong(parent, names)));
    }
}
