package dev.weft.values.bytecode;

import dev.weft.values.reflect.Fields;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the code proves about the object in a static final field. In doubt, each answer is no. */
public final class ConstantOrigins {
    private static final int MOST_CONSTRUCTORS = 8;
    private static final Set<String> BOXES =
            Set.of("Boolean", "Byte", "Character", "Short", "Integer", "Long", "Float", "Double");

    private ConstantOrigins() {}

    /** Whether it is made by {@code new} from literals and enum constants alone, and so is the same in every process. */
    public static boolean isLiteral(Field field) {
        Class<?> owner = field.getDeclaringClass();
        ClassModel model = ClassFiles.maybeOf(owner);
        List<CodeElement> code = model == null
                ? List.of()
                : model.methods().stream()
                        .filter(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
                        .flatMap(method -> ClassFiles.code(method).stream())
                        .toList();
        int[] stores = IntStream.range(1, code.size())
                .filter(at -> code.get(at) instanceof FieldInstruction access
                        && access.opcode() == Opcode.PUTSTATIC
                        && access.name().equalsString(field.getName()))
                .toArray();
        if (stores.length != 1
                || !(code.get(stores[0] - 1) instanceof InvokeInstruction call)
                || !onlyStores(call, owner.getClassLoader(), MOST_CONSTRUCTORS)) {
            return false;
        }
        int at = stores[0] - 2;
        while (at > 0 && isLiteral(code.get(at), owner.getClassLoader())) {
            at--;
        }
        return at > 0 && is(code.get(at), Opcode.DUP) && is(code.get(at - 1), Opcode.NEW);
    }

    private static boolean is(CodeElement element, Opcode opcode) {
        return element instanceof Instruction step && step.opcode() == opcode;
    }

    private static boolean isLiteral(CodeElement element, ClassLoader loader) {
        return switch (element) {
            case ConstantInstruction _ -> true;
            case FieldInstruction access when access.opcode() == Opcode.GETSTATIC -> isEnumConstant(access, loader);
            case InvokeInstruction call ->
                call.name().equalsString("valueOf")
                        && call.owner().asSymbol().packageName().equals("java.lang")
                        && BOXES.contains(call.owner().asSymbol().displayName());
            default -> false;
        };
    }

    private static boolean isEnumConstant(FieldInstruction access, ClassLoader loader) {
        ClassModel model = ClassFiles.maybeOf(access.owner().asInternalName(), loader);
        return model != null
                && model.fields().stream()
                        .anyMatch(field ->
                                field.fieldName().equalsString(access.name().stringValue())
                                        && field.flags().has(AccessFlag.ENUM));
    }

    /** Whether the call is of a constructor that does nothing but store its arguments and literals. */
    private static boolean onlyStores(InvokeInstruction call, ClassLoader loader, int depth) {
        String owner = call.owner().asInternalName();
        if (!call.name().equalsString(ConstantDescs.INIT_NAME) || depth == 0) {
            return false;
        }
        if (owner.equals("java/lang/Object") || owner.equals("java/lang/Record")) {
            return true;
        }
        ClassModel model = ClassFiles.maybeOf(owner, loader);
        return model != null
                && model.methods().stream()
                        .filter(method -> ClassFiles.isConstructor(method)
                                && method.methodType().equalsString(call.type().stringValue()))
                        .flatMap(method -> ClassFiles.code(method).stream())
                        .allMatch(element -> isLiteral(element, loader) || onlyMoves(element, loader, depth));
    }

    private static boolean onlyMoves(CodeElement element, ClassLoader loader, int depth) {
        return switch (element) {
            case LoadInstruction _, StackInstruction _, ReturnInstruction _, TypeCheckInstruction _ -> true;
            case InvokeInstruction call ->
                ConstructorAnalysis.NULL_CHECKS.contains(call.name().stringValue())
                        || onlyStores(call, loader, depth - 1);
            case Instruction step -> step.opcode() == Opcode.PUTFIELD;
            default -> true;
        };
    }

    /**
     * Whether each field that is not final is a cache: no public one, and assigned only by constructors and by the class's own
     * getters that find it null or zero.
     */
    public static boolean onlyCaches(Class<?> type) {
        int hidden = Modifier.PRIVATE | Modifier.PROTECTED;
        return Fields.of(type).stream()
                .filter(field -> !Modifier.isFinal(field.getModifiers()))
                .allMatch(field -> (field.getModifiers() & hidden) != 0
                        && Stream.concat(
                                        Stream.of(type),
                                        Stream.of(field.getDeclaringClass().getNestMembers()))
                                .allMatch(mate -> onlyFills(mate, type, field)));
    }

    private static boolean onlyFills(Class<?> mate, Class<?> type, Field field) {
        ClassModel model = ClassFiles.maybeOf(mate);
        boolean isOwn = field.getDeclaringClass().isAssignableFrom(mate);
        List<String> owners = ClassFiles.chain(type).stream()
                .map(level -> level.thisClass().asInternalName())
                .toList();
        Predicate<CodeElement> assigns = element -> ClassFiles.assigns(element, field.getName())
                && owners.contains(((FieldInstruction) element).owner().asInternalName());
        return model != null
                && model.methods().stream().allMatch(method -> {
                    List<CodeElement> code = ClassFiles.code(method);
                    return code.stream().noneMatch(assigns)
                            || (isOwn && ClassFiles.isConstructor(method))
                            || (isOwn
                                    && method.methodTypeSymbol().parameterCount() == 0
                                    && HashUse.testsForZero(code, field.getName()));
                });
    }
}
