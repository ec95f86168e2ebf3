package dev.weft.values.bytecode;

import dev.weft.values.reflect.Fields;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the constructors of a class and its superclasses do with a field, themselves or through the class's methods. The
 * initialiser of a Scala trait counts as a constructor.
 */
public final class ConstructorAnalysis {
    private static final String TRAIT_INITIALISER = "$init$";

    static final List<String> NULL_CHECKS = List.of("requireNonNull", "checkNotNull");

    /** Scala 2 works out a lazy val in a method that has this after the field's name. */
    private static final String LAZY_VAL = "$lzycompute";

    private final Class<?> type;
    private final List<MethodModel> methods;
    private final List<String> names;

    public ConstructorAnalysis(Class<?> type) {
        List<ClassModel> classes = ClassFiles.chain(type);
        List<ClassModel> chain =
                Stream.concat(classes.stream(), traits(classes, type)).toList();
        this.type = type;
        this.methods = chain.stream().flatMap(model -> model.methods().stream()).toList();
        this.names =
                chain.stream().map(model -> model.thisClass().asInternalName()).toList();
    }

    private static Stream<ClassModel> traits(List<ClassModel> classes, Class<?> type) {
        return classes.stream()
                .flatMap(model -> model.methods().stream())
                .filter(ClassFiles::isConstructor)
                .flatMap(method -> ClassFiles.code(method).stream())
                .flatMap(element ->
                        element instanceof InvokeInstruction call && call.name().equalsString(TRAIT_INITIALISER)
                                ? Stream.of(call.owner().asInternalName())
                                : Stream.empty())
                .distinct()
                .flatMap(name -> Stream.ofNullable(ClassFiles.maybeOf(name, type.getClassLoader())));
    }

    public Class<?> type() {
        return type;
    }

    public static boolean isOfTrait(MethodModel method) {
        return method.methodName().equalsString(TRAIT_INITIALISER);
    }

    private static boolean isConstructor(MethodModel method) {
        return ClassFiles.isConstructor(method) || isOfTrait(method);
    }

    /** A method's code. A trait has no fields, so its initialiser's calls of setters are given as what they do. */
    public List<CodeElement> code(MethodModel method) {
        List<CodeElement> code = ClassFiles.code(method);
        return isOfTrait(method)
                ? code.stream()
                        .map(element -> inlined(element, Opcode.PUTFIELD))
                        .toList()
                : code;
    }

    /** The access, if the element calls a method that is only a getter or a setter. Otherwise the element itself. */
    private CodeElement inlined(CodeElement element, Opcode access) {
        int loads = access == Opcode.PUTFIELD ? 2 : 1;
        if (element instanceof InvokeInstruction call
                && call.opcode() != Opcode.INVOKESTATIC
                && call.typeSymbol().parameterCount() == loads - 1
                && names.contains(call.owner().asInternalName())) {
            List<Instruction> body = named(
                            methods, call.name().stringValue(), call.type().stringValue())
                    .limit(1)
                    .flatMap(method -> ClassFiles.code(method).stream())
                    .filter(Instruction.class::isInstance)
                    .map(Instruction.class::cast)
                    .toList();
            if (body.size() == loads + 2
                    && body.subList(0, loads).stream().allMatch(LoadInstruction.class::isInstance)
                    && body.get(loads).opcode() == access) {
                return body.get(loads);
            }
        }
        return element;
    }

    /** Each class's fields in the order of their initialisers. Those of its traits run before its own. */
    public List<Field> inOrder(List<Field> fields) {
        List<CodeElement> traits = all().filter(ConstructorAnalysis::isOfTrait)
                .flatMap(method -> code(method).stream())
                .toList();
        if (traits.isEmpty()) {
            return fields;
        }
        List<Class<?>> classes =
                fields.stream().<Class<?>>map(Field::getDeclaringClass).toList();
        return fields.stream()
                .sorted(Comparator.<Field>comparingInt(field -> classes.indexOf(field.getDeclaringClass()))
                        .thenComparingLong(field -> traits.stream()
                                .takeWhile(element -> !ClassFiles.assigns(element, field.getName()))
                                .count()))
                .toList();
    }

    /** The class or the trait that has the field's initialiser. */
    public Class<?> home(Field field) throws ClassNotFoundException {
        for (MethodModel method : assigning(field)) {
            if (isOfTrait(method)) {
                String name = method.parent().orElseThrow().thisClass().asInternalName();
                return Class.forName(name.replace('/', '.'), false, type.getClassLoader());
            }
        }
        return field.getDeclaringClass();
    }

    /** The constructors of the field's own class that assign it. */
    public List<MethodModel> assigning(Field field) {
        return all().filter(method -> isBeside(method, field) && assigns(method, field))
                .toList();
    }

    /** The constructors of the class that directly extends the field's own. None if the field is not inherited. */
    List<MethodModel> ofSubclass(Field field) {
        String parent = ClassFiles.internalName(field.getDeclaringClass());
        return all().filter(method -> method.parent()
                        .flatMap(ClassModel::superclass)
                        .filter(entry -> entry.name().equalsString(parent))
                        .isPresent())
                .toList();
    }

    /** Whether a subclass's constructor assigns it, or a method that a constructor calls. */
    public boolean assignElsewhere(Field field) {
        return Stream.concat(all().filter(method -> !isBeside(method, field)), runAtBirth())
                .anyMatch(method -> assigns(method, field));
    }

    /** Whether a class's constructor gives a trait's field another value, itself or by a method that is only for that. */
    public boolean overwrite(Field field) {
        return setUp(field)
                || all().filter(method -> !isOfTrait(method))
                        .flatMap(method -> ClassFiles.code(method).stream())
                        .anyMatch(element -> ClassFiles.assigns(inlined(element, Opcode.PUTFIELD), field.getName()));
    }

    /** Whether a method without parameters gives it a value, and only constructors lead to that method. */
    public boolean setUp(Field field) {
        List<MethodModel> helpers = helpers();
        List<MethodModel> usedLater = usedLater(helpers);
        return helpers.stream()
                .anyMatch(method -> method.methodTypeSymbol().parameterCount() == 0
                        && !method.flags().has(AccessFlag.PUBLIC)
                        && !usedLater.contains(method)
                        && assigns(method, field)
                        && ClassFiles.code(method).stream().noneMatch(element -> reads(element, field)));
    }

    private List<MethodModel> usedLater(List<MethodModel> helpers) {
        return calledFrom(methods.stream()
                .filter(method -> !isConstructor(method) && !helpers.contains(method))
                .flatMap(method -> ClassFiles.code(method).stream())
                .toList());
    }

    /** Whether all that they do with it is {@code this.field = parameter}. */
    public boolean onlyStore(Field field) {
        return assignsOnly(field, LoadInstruction.class::isInstance);
    }

    /** As {@link #onlyStore}, but the parameter may be checked for null on its way. */
    public boolean onlyPassOn(Field field) {
        return assignsOnly(field, ConstructorAnalysis::isPassedOn);
    }

    /** The same, of one constructor. */
    public boolean onlyPassOn(Field field, MethodModel method) {
        return assignsOnly(field, method, ConstructorAnalysis::isPassedOn);
    }

    private static boolean isPassedOn(@Nullable CodeElement value) {
        return value instanceof LoadInstruction
                || (value instanceof InvokeInstruction check
                        && NULL_CHECKS.contains(check.name().stringValue()));
    }

    private boolean assignsOnly(Field field, Predicate<CodeElement> isPlain) {
        return assigning(field).stream().allMatch(method -> assignsOnly(field, method, isPlain))
                && !assignElsewhere(field);
    }

    private boolean assignsOnly(Field field, MethodModel method, Predicate<CodeElement> isPlain) {
        CodeElement last = null;
        for (CodeElement element : code(method)) {
            if (ClassFiles.assigns(element, field.getName()) && (!isPlain.test(last) || isOwnLocal(last, method))) {
                return false;
            }
            last = element instanceof TypeCheckInstruction ? last : element;
        }
        return true;
    }

    /** Whether it loads a local variable that is no parameter, and so holds what the method has worked out. */
    private static boolean isOwnLocal(@Nullable CodeElement element, MethodModel method) {
        return element instanceof LoadInstruction load
                && load.slot()
                        > method.methodTypeSymbol().parameterList().stream()
                                .mapToInt(parameter -> TypeKind.from(parameter).slotSize())
                                .sum();
    }

    /** Whether a constructor, or code that it leads to, reads the field, and so may change what that holds. */
    public boolean read(Field field) {
        return Stream.concat(all(), runAtBirth())
                .flatMap(method -> code(method).stream())
                .anyMatch(element -> reads(element, field));
    }

    /** The lambdas and method references that the code gives straight to a {@code forEach}, and so runs at once. */
    private static Stream<DirectMethodHandleDesc> loopBodies(List<CodeElement> code) {
        return IntStream.range(1, code.size())
                .filter(at -> code.get(at) instanceof InvokeInstruction call
                        && call.name().stringValue().startsWith("forEach"))
                .mapToObj(at -> code.get(at - 1))
                .flatMap(element -> element instanceof InvokeDynamicInstruction site
                        ? site.bootstrapArgs().stream()
                        : Stream.empty())
                .filter(DirectMethodHandleDesc.class::isInstance)
                .map(DirectMethodHandleDesc.class::cast);
    }

    /** The {@link #helpers}, the bodies of loops, and other classes' methods that are given the new object. */
    private Stream<MethodModel> runAtBirth() {
        List<MethodModel> helpers = helpers();
        List<CodeElement> code = Stream.concat(all(), helpers.stream())
                .flatMap(method -> code(method).stream())
                .toList();
        Stream<MethodModel> loops = loopBodies(code)
                .filter(body -> isOwnType(body.owner()))
                .flatMap(body -> named(methods, body.methodName(), body.lookupDescriptor()));
        Stream<MethodModel> others = code.stream()
                .flatMap(element -> element instanceof InvokeInstruction call ? givenItself(call) : Stream.empty());
        return Stream.concat(helpers.stream(), Stream.concat(loops, others));
    }

    private Stream<MethodModel> givenItself(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        boolean given = !names.contains(owner)
                && !call.name().equalsString(ConstantDescs.INIT_NAME)
                && call.typeSymbol().parameterList().stream().anyMatch(this::isOwnType);
        return Stream.ofNullable(given ? ClassFiles.maybeOf(owner, type.getClassLoader()) : null)
                .flatMap(model -> named(
                        model.methods(), call.name().stringValue(), call.type().stringValue()));
    }

    private boolean isOwnType(ClassDesc other) {
        return names.stream().anyMatch(name -> other.descriptorString().equals("L" + name + ";"));
    }

    private static Stream<MethodModel> named(List<MethodModel> among, String name, String descriptor) {
        return among.stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor));
    }

    /** Scala puts the class's name and {@code $$} before that of a private field that another class uses, but not before the method's. */
    public static boolean computesLazyVal(MethodModel method, Field field) {
        String name = method.methodName().stringValue();
        return name.endsWith(LAZY_VAL) && ("$$" + field.getName() + LAZY_VAL).endsWith("$$" + name);
    }

    /** Whether some method tests the field for null, and so expects to find it unset, or it is a lazy val of Scala 2. */
    public boolean isLazy(Field field) {
        for (MethodModel method : methods) {
            if (computesLazyVal(method, field)) {
                return true;
            }
            boolean inHand = false;
            for (CodeElement element : ClassFiles.code(method)) {
                Opcode opcode = element instanceof Instruction step ? step.opcode() : Opcode.NOP;
                if (inHand && (opcode == Opcode.IFNULL || opcode == Opcode.IFNONNULL)) {
                    return true;
                }
                boolean onlyMoves = element instanceof LoadInstruction
                        || element instanceof StoreInstruction
                        || opcode == Opcode.DUP
                        || opcode == Opcode.NOP;
                // Scala reads a field by a getter of the same name.
                boolean isGetter =
                        element instanceof InvokeInstruction call && call.name().equalsString(field.getName());
                inHand = reads(isGetter ? inlined(element, Opcode.GETFIELD) : element, field) || (inHand && onlyMoves);
            }
        }
        return false;
    }

    /** Whether the field can be null or zero in a new object, or be given a value later. */
    public boolean mayLeaveUnset(Field field) {
        return methods.stream()
                .anyMatch(method -> ClassFiles.isConstructor(method)
                        ? isBeside(method, field) && !assigns(method, field) && !delegates(method)
                        : assigns(method, field));
    }

    private static boolean delegates(MethodModel constructor) {
        return ClassFiles.code(constructor).stream()
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && call.name().equalsString(ConstantDescs.INIT_NAME)
                        && call.owner()
                                .equals(constructor.parent().orElseThrow().thisClass()));
    }

    /** Whether the class's methods that this code calls take a monitor, or assign a field that is saved. */
    public boolean hasEffects(List<CodeElement> code) {
        List<String> saved = Fields.of(type).stream()
                .filter(field -> !Modifier.isTransient(field.getModifiers()))
                .map(Field::getName)
                .toList();
        return calledFrom(code).stream()
                .filter(method -> !method.flags().has(AccessFlag.STATIC))
                .anyMatch(method -> method.flags().has(AccessFlag.SYNCHRONIZED)
                        || ClassFiles.code(method).stream()
                                .anyMatch(element ->
                                        (element instanceof Instruction step && step.opcode() == Opcode.MONITORENTER)
                                                || (isOwn(element)
                                                        && saved.stream()
                                                                .anyMatch(name -> ClassFiles.assigns(element, name)))));
    }

    /** Whether the code calls an instance method of the class. */
    public boolean callsItself(List<CodeElement> code) {
        return code.stream()
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && call.opcode() != Opcode.INVOKESTATIC
                        && names.contains(call.owner().asInternalName()));
    }

    private Stream<MethodModel> all() {
        return methods.stream().filter(ConstructorAnalysis::isConstructor);
    }

    private List<MethodModel> helpers() {
        return calledFrom(all().flatMap(method -> code(method).stream()).toList());
    }

    /** The class's methods that the code calls, directly or not, with their overrides. */
    private List<MethodModel> calledFrom(List<CodeElement> start) {
        List<MethodModel> found = new ArrayList<>();
        List<CodeElement> due = new ArrayList<>(start);
        while (!due.isEmpty()) {
            if (due.removeLast() instanceof InvokeInstruction call
                    && names.contains(call.owner().asInternalName())) {
                for (MethodModel method : methods) {
                    if (!isConstructor(method)
                            && method.methodName().equalsString(call.name().stringValue())
                            && method.methodType().equalsString(call.type().stringValue())
                            && !found.contains(method)) {
                        found.add(method);
                        due.addAll(ClassFiles.code(method));
                    }
                }
            }
        }
        return found;
    }

    private static boolean isBeside(MethodModel method, Field field) {
        return isOfTrait(method)
                || method.parent()
                        .orElseThrow()
                        .thisClass()
                        .name()
                        .equalsString(ClassFiles.internalName(field.getDeclaringClass()));
    }

    private boolean isOwn(CodeElement element) {
        return element instanceof FieldInstruction access
                && names.contains(access.owner().asInternalName());
    }

    private boolean assigns(MethodModel method, Field field) {
        return code(method).stream()
                .anyMatch(element -> isOwn(element) && ClassFiles.assigns(element, field.getName()));
    }

    /** Whether this part of the method reads the field. A trait does that by a getter. */
    public boolean reads(List<CodeElement> part, MethodModel method, Field field) {
        return part.stream()
                .anyMatch(element -> reads(isOfTrait(method) ? inlined(element, Opcode.GETFIELD) : element, field));
    }

    public boolean reads(CodeElement element, Field field) {
        return isOwn(element)
                && element instanceof FieldInstruction access
                && access.opcode() == Opcode.GETFIELD
                && access.name().equalsString(field.getName());
    }
}
