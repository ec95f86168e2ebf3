package dev.weft.objects;

import dev.weft.objects.shared.Operation;
import dev.weft.values.bytecode.ClassFiles;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What an operation may look at.
 *
 * @param only it has no effect: it is {@code hashCode} or {@code equals}, by their contract; the reading of a field; or a method
 *     whose code shows it
 * @param transients a transient field of its object
 * @param searches a collection, by a key
 * @param fields any field of its object
 */
record Reads(boolean only, boolean transients, boolean searches, boolean fields) {
    private static final ClassValue<Map<Operation, Optional<Reads>>> KNOWN = new ClassValue<>() {
        @Override
        protected Map<Operation, Optional<Reads>> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private static final ClassValue<Boolean> INERT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            Scan scan = new Scan(ClassFiles.chain(type));
            return scan.follow("<init>()V") && !scan.mayActOutside;
        }
    };

    private static final Set<String> LOOKUPS = Set.of("get", "getOrDefault", "getFirst", "size", "isEmpty");

    /** Null if it assigns a field, or its code cannot be found. */
    static @Nullable Reads maybeOf(Class<?> type, Operation operation) {
        Optional<Reads> known = KNOWN.get(type).get(operation);
        if (known == null) {
            known = Optional.ofNullable(analyse(type, operation));
            KNOWN.get(type).put(operation, known);
        }
        return known.orElse(null);
    }

    /** Whether the class's constructor does nothing but give the new object's fields their values. */
    static boolean isConstructorInert(Class<?> type) {
        return INERT.get(type);
    }

    static boolean isKeyMethod(Member member) {
        return member instanceof Method method
                && Set.of("hashCode()I", "equals(Ljava/lang/Object;)Z").contains(signature(method));
    }

    private static String signature(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
    }

    private static @Nullable Reads analyse(Class<?> type, Operation operation) {
        if (operation.member() instanceof Field field) {
            return operation.writes() ? null : new Reads(true, Modifier.isTransient(field.getModifiers()), false, true);
        }
        Scan scan = new Scan(ClassFiles.chain(type));
        boolean found = scan.follow(signature((Method) operation.member()));
        return found
                ? new Reads(
                        !scan.mayAct || isKeyMethod(operation.member()), scan.transients, scan.searches, scan.fields)
                : null;
    }

    /** Goes through a method, and all of its own class's that it calls. */
    private static final class Scan {
        private final List<ClassModel> chain;
        private final Set<String> followed = new HashSet<>();
        boolean mayAct;
        /** On more than the objects that it has made or was given. */
        boolean mayActOutside;

        boolean transients;
        boolean searches;
        boolean fields;

        Scan(List<ClassModel> chain) {
            this.chain = chain;
        }

        /** False if the class and its superclasses have no such method. */
        boolean follow(String signature) {
            List<MethodModel> methods = chain.stream()
                    .flatMap(model -> model.methods().stream())
                    .filter(method -> signature.equals("" + method.methodName() + method.methodType()))
                    .toList();
            if (followed.add(signature)) {
                for (MethodModel method : methods) {
                    ClassFiles.code(method).forEach(this::see);
                }
            }
            return !methods.isEmpty();
        }

        private void see(CodeElement element) {
            switch (element) {
                case MonitorInstruction _ -> mayAct = mayActOutside = true;
                case ArrayStoreInstruction _ -> mayAct = true;
                case FieldInstruction access -> {
                    mayAct |= access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC;
                    mayActOutside |= access.opcode() == Opcode.PUTSTATIC || access.opcode() == Opcode.GETSTATIC;
                    fields |= access.opcode() == Opcode.GETFIELD;
                    transients |= isTransient(access.name().stringValue());
                }
                case InvokeDynamicInstruction site -> {
                    if (!site.name().equalsString("makeConcatWithConstants")) {
                        seeAnything();
                    }
                }
                case InvokeInstruction call -> seeCall(call);
                default -> {}
            }
        }

        private void seeCall(InvokeInstruction call) {
            String owner = call.owner().asInternalName();
            boolean isOwn =
                    chain.stream().anyMatch(model -> model.thisClass().name().equalsString(owner));
            if (isOwn && follow("" + call.name() + call.type())) {
                return;
            }
            if (owner.equals("dev/weft/Weft") && call.name().equalsString("keyOf")) {
                return;
            }
            if (owner.matches("java/lang/(String|Integer|Long|Double|Math|Object|Class)|java/util/Objects")) {
                mayAct |= owner.equals("java/lang/Object") && !call.name().equalsString("getClass");
            } else if (owner.matches("java/util/\\w*(Map|List|Set)")) {
                mayAct |= !LOOKUPS.contains(call.name().stringValue());
                searches = true;
            } else {
                seeAnything();
            }
        }

        private void seeAnything() {
            mayAct = true;
            mayActOutside = true;
            searches = true;
            fields = true;
        }

        private boolean isTransient(String name) {
            return chain.stream()
                    .flatMap(model -> model.fields().stream())
                    .anyMatch(field -> field.fieldName().equalsString(name)
                            && field.flags().has(AccessFlag.TRANSIENT));
        }
    }
}
