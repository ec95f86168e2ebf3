package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a class does with hash codes, as far as its code shows.
 *
 * @param byIdentity its {@code hashCode} is Object's
 * @param keepsHashes it may store the hash of something that it holds, or lay that out by it, as a hash table does
 * @param keepsIdentityHashes it does so with {@code System.identityHashCode}
 * @param cache the field in which its {@code hashCode} keeps its result, and which is zero until then
 */
public record HashUse(
        boolean byIdentity,
        boolean keepsHashes,
        boolean keepsIdentityHashes,
        @Nullable String cache) {
    static final Pattern HASH_NAME = Pattern.compile("hash|Hash(?!Map|Set|table)");

    private static final int HELPER_DEPTH = 2;
    private static final Set<Opcode> ZERO_TESTS = Set.of(Opcode.IFEQ, Opcode.IFNE, Opcode.IFNULL, Opcode.IFNONNULL);

    private static final ClassValue<HashUse> USES = new ClassValue<>() {
        @Override
        protected HashUse computeValue(Class<?> type) {
            return analyse(type);
        }
    };

    private static final ClassValue<Boolean> DECLARES_HASH_CODE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return ClassFiles.chain(type).stream()
                    .flatMap(model -> model.methods().stream())
                    .anyMatch(HashUse::isHashCode);
        }
    };

    public static HashUse of(Class<?> type) {
        return USES.get(type);
    }

    /** Whether the application has given the class a {@code hashCode}. The weaver gives a shared class one too. */
    public static boolean declaresHashCode(Class<?> type) {
        return DECLARES_HASH_CODE.get(type);
    }

    private static HashUse analyse(Class<?> type) {
        List<ClassModel> chain = ClassFiles.chain(type);
        List<MethodModel> methods =
                chain.stream().flatMap(model -> model.methods().stream()).toList();
        String kept = Classes.overrides(type, "equals", Object.class) ? maybeCache(methods) : null;
        String cache = kept == null || drawsItsHash(type, methods) ? null : kept;
        List<String> called = methods.stream()
                .filter(method -> !isHashCode(method)
                        || (cache == null && !assigned(method).isEmpty()))
                .flatMap(method -> ClassFiles.code(method).stream())
                .flatMap(element -> element instanceof InvokeInstruction call && !isSwitchOnText(call)
                        ? Stream.of(call.name().stringValue())
                        : null)
                .filter(HASH_NAME.asPredicate())
                .toList();
        boolean hasField = chain.stream()
                .flatMap(model -> model.fields().stream())
                .map(field -> field.fieldName().stringValue())
                .anyMatch(name -> !name.equals(cache) && HASH_NAME.matcher(name).find());
        boolean isTable = Classes.isAny(type, Map.class, Iterable.class);
        return new HashUse(
                !Classes.overrides(type, "hashCode"),
                hasField || !called.isEmpty(),
                isTable && called.contains("identityHashCode"),
                cache);
    }

    private static boolean drawsItsHash(Class<?> type, List<MethodModel> methods) {
        return methods.stream()
                .filter(HashUse::isHashCode)
                .anyMatch(method -> Draws.anyIn(method, name -> ClassFiles.maybeOf(name, type.getClassLoader())));
    }

    /** Whether it has a number worked out by another class's method that asks for a hash, as a table may for a key's place. */
    public static boolean hashesThroughHelper(Class<?> type) {
        return ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> !isHashCode(method))
                .flatMap(method -> ClassFiles.code(method).stream())
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && asksForHash(call, type.getClassLoader(), HELPER_DEPTH));
    }

    private static boolean asksForHash(InvokeInstruction call, ClassLoader loader, int depth) {
        MethodTypeDesc signature = call.typeSymbol();
        if (!List.of(ConstantDescs.CD_int, ConstantDescs.CD_long).contains(signature.returnType())) {
            return false;
        }
        if (HASH_NAME.matcher(call.name().stringValue()).find()) {
            return !isSwitchOnText(call);
        }
        String owner = call.owner().asInternalName();
        boolean takesObject = !signature.parameterList().stream().allMatch(ClassDesc::isPrimitive);
        return Stream.ofNullable(
                        depth > 0 && takesObject && !owner.startsWith("java/")
                                ? ClassFiles.maybeOf(owner, loader)
                                : null)
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString(call.name().stringValue())
                        && method.methodTypeSymbol().equals(signature))
                .flatMap(method -> ClassFiles.code(method).stream())
                .anyMatch(
                        element -> element instanceof InvokeInstruction inner && asksForHash(inner, loader, depth - 1));
    }

    private static boolean isSwitchOnText(InvokeInstruction call) {
        return call.owner().name().equalsString("java/lang/String");
    }

    private static boolean isHashCode(MethodModel method) {
        return method.methodName().equalsString("hashCode")
                && method.methodType().equalsString("()I");
    }

    private static List<String> assigned(MethodModel method) {
        return ClassFiles.code(method).stream()
                .flatMap(element -> element instanceof FieldInstruction access && access.opcode() == Opcode.PUTFIELD
                        ? Stream.of(access.name().stringValue())
                        : null)
                .distinct()
                .toList();
    }

    /** The one field that {@code hashCode} assigns, if it does so on finding it zero, and all other code only clears it. */
    private static @Nullable String maybeCache(List<MethodModel> methods) {
        List<String> fields = methods.stream()
                .filter(HashUse::isHashCode)
                .flatMap(method -> assigned(method).stream())
                .distinct()
                .toList();
        if (fields.size() != 1 || !HASH_NAME.matcher(fields.getFirst()).find()) {
            return null;
        }
        for (MethodModel method : methods) {
            List<CodeElement> code = isHashCode(method) ? List.of() : ClassFiles.code(method);
            for (int at = 1; at < code.size(); at++) {
                if (ClassFiles.assigns(code.get(at), fields.getFirst())
                        && !(code.get(at - 1) instanceof Instruction value && value.opcode() == Opcode.ICONST_0)) {
                    return null;
                }
            }
        }
        boolean tested = methods.stream()
                .filter(HashUse::isHashCode)
                .anyMatch(method -> testsForZero(ClassFiles.code(method), fields.getFirst()));
        return tested && !callsAnAssignment(methods) ? fields.getFirst() : null;
    }

    static boolean testsForZero(List<CodeElement> code, String field) {
        boolean inHand = false;
        for (CodeElement element : code) {
            Opcode opcode = element instanceof Instruction step ? step.opcode() : Opcode.NOP;
            if (inHand && ZERO_TESTS.contains(opcode)) {
                return true;
            }
            boolean onlyMoves = element instanceof LoadInstruction
                    || element instanceof StoreInstruction
                    || Set.of(Opcode.DUP, Opcode.NOP, Opcode.LCONST_0, Opcode.LCMP)
                            .contains(opcode);
            inHand = (element instanceof FieldInstruction access
                            && opcode == Opcode.GETFIELD
                            && access.name().equalsString(field))
                    || (inHand && onlyMoves);
        }
        return false;
    }

    /** Whether {@code hashCode} calls a method of its class that returns nothing and assigns a field, as one that sets a flag. */
    private static boolean callsAnAssignment(List<MethodModel> methods) {
        return methods.stream()
                .filter(HashUse::isHashCode)
                .flatMap(method -> ClassFiles.code(method).stream())
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
                        && methods.stream()
                                .anyMatch(method -> !ClassFiles.isConstructor(method)
                                        && method.methodName()
                                                .equalsString(call.name().stringValue())
                                        && !assigned(method).isEmpty()));
    }
}
