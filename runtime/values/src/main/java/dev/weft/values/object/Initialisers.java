package dev.weft.values.object;

import dev.weft.Shared;
import dev.weft.jdk.JdkAccess;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.bytecode.DefaultArguments;
import dev.weft.values.bytecode.Draws;
import dev.weft.values.bytecode.FieldReads;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.SuperCalls;
import dev.weft.values.bytecode.Weaving;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.Step;
import dev.weft.values.format.ValueException;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the initialiser of a field that is transient or was added, and nothing else of the constructor, which has had its
 * effect once already. javac copies an initialiser into each constructor as {@code this.field = expression}; that
 * expression is cut out into a method of its own.
 */
final class Initialisers {
    private Initialisers() {}

    /** Lombok's {@code @Builder.Default} moves an initialiser into a static method with this before the field's name. */
    private static final String LOMBOK_DEFAULT = "$default$";

    /** Null if the field may start as null or zero. Throws if only a constructor could give it its value, unless it may be unset. */
    static @Nullable Step maybeOfAdded(
            ConstructorAnalysis constructors, Field field, boolean isBody, boolean mayBeUnset) {
        if (field.getDeclaringClass().isRecord()) {
            return maybeOfComponent(constructors, field);
        }
        MethodHandle expression = maybeLombokDefault(field);
        if (expression != null) {
            return assignment(Step.Kind.ADDED_FIELD, field, expression, List.of(), constructors);
        }
        List<CodeElement> statement = maybeStatement(constructors, field);
        if (statement == null && mayBeUnset) {
            return null;
        }
        if (field.getDeclaringClass() != constructors.type() && !mayBeUnset) {
            statement = maybeInherited(constructors, field, statement);
            if (statement != null && statement.isEmpty() && !constructors.assignElsewhere(field)) {
                return null;
            }
        }
        if (statement == null && constructors.onlyPassOn(field)) {
            if (DefaultArguments.hasScalaDefault(constructors, field)) {
                throw new ValueException(
                        "the new field " + Fields.name(field) + " is a parameter with a default, and no"
                                + " constructor runs for a saved object. Declare it in the class's body, with an initialiser");
            }
            statement = DefaultArguments.maybeStatement(constructors, field);
        }
        if (statement == null
                && constructors.onlyPassOn(field)
                && (constructors.assigning(field).isEmpty() || (!isBody && constructors.mayLeaveUnset(field)))) {
            return null;
        }
        if (statement == null || constructors.assignElsewhere(field)) {
            throw new ValueException("the new field " + Fields.name(field)
                    + " gets its value from a constructor, and none"
                    + " runs for a saved object. Give it an initialiser that does all the work, or a constructor"
                    + " without arguments that assigns its default" + (isBody ? "" : ". " + LibraryFields.WAY_OUT));
        }
        if (canChange(field.getType()) && constructors.read(field)) {
            throw new ValueException("the new field " + Fields.name(field) + " is read by a constructor, which may fill"
                    + " it, and none runs for a saved object. Give it an initialiser that does all the work, and move the"
                    + " read out of the constructor");
        }
        if (makesLambda(statement) || (isBody && constructors.callsItself(statement))) {
            throw cannotRunAlone(field, null);
        }
        return assignment(
                Step.Kind.ADDED_FIELD, field, define(statement, field, constructors), statement, constructors);
    }

    /** What the constructors that the subclass runs give the field; empty for nothing. Where they leave that to their caller, it gets its default. */
    private static @Nullable List<CodeElement> maybeInherited(
            ConstructorAnalysis constructors, Field field, @Nullable List<CodeElement> byDefault) {
        SuperCalls calls = new SuperCalls(constructors.type());
        List<MethodModel> run =
                constructors.assigning(field).stream().filter(calls::runs).toList();
        List<CodeElement> statement = maybeStatement(constructors, field, run);
        if (statement != null) {
            return statement;
        }
        if (run.isEmpty()
                && calls.reaches(field.getDeclaringClass())
                && byDefault != null
                && constructors.assigning(field).stream().allMatch(ClassFiles::isConstructor)) {
            return List.of();
        }
        Map<Long, CodeElement> sources = new HashMap<>();
        for (MethodModel method : run) {
            List<CodeElement> code = constructors.code(method);
            for (int at = 1; at < code.size(); at++) {
                if (ClassFiles.assigns(code.get(at), field.getName())) {
                    boolean isSure = constructors.onlyPassOn(field, method) && isAlwaysRun(code, at - 1, at - 1);
                    CodeElement value = code.subList(0, at).reversed().stream()
                            .filter(element -> isSure && element instanceof LoadInstruction)
                            .findFirst()
                            .orElse(code.get(at));
                    calls.sources(method, value)
                            .forEach(one -> sources.put(
                                    Fingerprints.of(
                                            List.of(one), method.parent().orElseThrow()),
                                    one));
                }
            }
        }
        if (sources.size() == 1 && sources.values().stream().allMatch(SuperCalls::isFixed)) {
            return List.of(
                    LoadInstruction.of(TypeKind.REFERENCE, 0),
                    sources.values().iterator().next());
        }
        if (byDefault != null && !sources.values().stream().allMatch(LoadInstruction.class::isInstance)) {
            throw new ValueException("the new field " + Fields.name(field) + " gets its value through a constructor of "
                    + constructors.type().getName() + ", and none runs for a saved object. Give that class a"
                    + " constructor without arguments that passes a constant, or nothing");
        }
        return byDefault;
    }

    /** Whether code that has a value of this type could change what is saved of it. */
    static boolean canChange(Class<?> type) {
        return !(type.isPrimitive()
                || type.isEnum()
                || type.isAnnotationPresent(Shared.class)
                || JdkValues.contains(type.getName())
                || Loggers.isLogger(type)
                || type.getPackageName().equals("java.util.concurrent.locks"));
    }

    /** Null if the field has no initialiser that can run again. */
    static @Nullable Step maybeOfTransient(ConstructorAnalysis constructors, Field field, boolean isBody) {
        MethodHandle expression = maybeLombokDefault(field);
        List<CodeElement> statement = expression == null ? maybeStatement(constructors, field) : null;
        if (statement != null && !(isBody && constructors.hasEffects(statement))) {
            try {
                expression = define(statement, field, constructors);
            } catch (ValueException e) {
                return null;
            }
        }
        List<CodeElement> code = statement == null ? List.of() : statement;
        return expression == null ? null : assignment(Step.Kind.TRANSIENT_FIELD, field, expression, code, constructors);
    }

    /** As in Java's serialisation, the canonical constructor decides what null or zero becomes, if it looks at it. */
    private static @Nullable Step maybeOfComponent(ConstructorAnalysis constructors, Field field) {
        Class<?> type = field.getDeclaringClass();
        List<FieldSlot> components = Stream.of(type.getRecordComponents())
                .map(component -> FieldSlot.ofApplication(type, component.getName()))
                .toList();
        int local = 1
                + components.stream()
                        .takeWhile(slot -> !slot.field().equals(field))
                        .mapToInt(slot -> TypeKind.from(slot.field().getType()).slotSize())
                        .sum();
        long uses = constructors.assigning(field).stream()
                .flatMap(method -> ClassFiles.code(method).stream())
                .filter(element -> (element instanceof LoadInstruction load && load.slot() == local)
                        || (element instanceof StoreInstruction store && store.slot() == local))
                .count();
        if (uses == 1 && constructors.onlyStore(field)) {
            return null;
        }
        FieldSlot added = new FieldSlot(field);
        MethodType canonical = MethodType.methodType(
                void.class,
                components.stream()
                        .<Class<?>>map(slot -> slot.field().getType())
                        .toList());
        return new Step() {
            @Override
            public Kind kind() {
                return Kind.ADDED_FIELD;
            }

            @Override
            public String field() {
                return field.getName();
            }

            @Override
            public void run(GraphNode node) {
                try {
                    Object made = JdkAccess.LOOKUP
                            .findConstructor(type, canonical)
                            .asFixedArity()
                            .invokeWithArguments(components.stream()
                                    .map(slot -> slot.get(node.value()))
                                    .toArray());
                    added.copy(made, node.value());
                } catch (Error e) {
                    throw e;
                } catch (Throwable e) {
                    throw new ValueException(
                            "the constructor threw " + e + " when the new component " + Fields.name(field)
                                    + " was null or zero. Let it put a default in its place",
                            e);
                }
            }
        };
    }

    private static Initialiser assignment(
            Step.Kind kind,
            Field field,
            MethodHandle expression,
            List<CodeElement> statement,
            ConstructorAnalysis constructors) {
        boolean seesState = usesThis(statement);
        Set<String> reads =
                seesState ? FieldReads.of(statement, field.getDeclaringClass().getClassLoader()) : Set.of();
        return new Initialiser(
                kind,
                new FieldSlot(field),
                expression,
                seesState,
                reads,
                () -> firstValues(field.getDeclaringClass(), reads, constructors),
                kind == Step.Kind.ADDED_FIELD
                        && Draws.anyBehind(statement, field.getDeclaringClass().getClassLoader()));
    }

    /** The statement's first instruction loads {@code this} only for the assignment, unless it is duplicated. */
    private static boolean usesThis(List<CodeElement> statement) {
        return statement.stream()
                        .skip(1)
                        .anyMatch(element -> element instanceof LoadInstruction load && load.slot() == 0)
                || (statement.size() > 1 && statement.get(1) instanceof StackInstruction);
    }

    /** The initialisers of those saved fields that need nothing but the JDK, and so have no effect. */
    private static List<Initialiser> firstValues(Class<?> type, Set<String> names, ConstructorAnalysis constructors) {
        List<Initialiser> found = new ArrayList<>();
        for (Field field : Fields.of(type)) {
            List<CodeElement> statement = names.contains(field.getName()) && !Modifier.isTransient(field.getModifiers())
                    ? maybeStatement(constructors, field)
                    : null;
            if (statement != null
                    && !usesThis(statement)
                    && statement.stream()
                            .allMatch(element -> !(element instanceof InvokeInstruction call)
                                    || call.owner().asInternalName().startsWith("java/"))) {
                found.add(assignment(
                        Step.Kind.ADDED_FIELD, field, define(statement, field, constructors), statement, constructors));
            }
        }
        return found;
    }

    private static @Nullable MethodHandle maybeLombokDefault(Field field) {
        try {
            MethodHandle method = JdkAccess.LOOKUP.findStatic(
                    field.getDeclaringClass(),
                    LOMBOK_DEFAULT + field.getName(),
                    MethodType.methodType(field.getType()));
            return MethodHandles.dropArguments(method, 0, Object.class);
        } catch (NoSuchMethodException | IllegalAccessException e) {
            return null;
        }
    }

    /** The value that the constructor without arguments assigns, or else that all agree on which assign one of their own. */
    private static @Nullable List<CodeElement> maybeStatement(ConstructorAnalysis constructors, Field field) {
        return maybeStatement(constructors, field, constructors.assigning(field));
    }

    private static @Nullable List<CodeElement> maybeStatement(
            ConstructorAnalysis constructors, Field field, List<MethodModel> assigning) {
        Map<Long, List<CodeElement>> statements = new HashMap<>();
        // A trait's value holds only if nothing else replaces it while the object is made.
        if (assigning.stream().anyMatch(ConstructorAnalysis::isOfTrait)
                && (assigning.size() > 1 || (constructors.overwrite(field) && !constructors.isLazy(field)))) {
            return null;
        }
        for (MethodModel method : assigning) {
            List<CodeElement> code = constructors.code(method);
            int end = code.size() - 1;
            while (!ClassFiles.assigns(code.get(end), field.getName())) {
                end--;
            }
            List<CodeElement> statement = maybeTail(code.subList(0, end), field);
            boolean stands = statement != null
                    && isAlwaysRun(code, end - statement.size(), end)
                    && !constructors.reads(statement, method, field);
            if (method.methodTypeSymbol().parameterCount() == 0) {
                return stands ? statement : null;
            }
            if (statement != null && stands) {
                statements.put(Fingerprints.of(statement, method.parent().orElseThrow()), statement);
            }
        }
        return statements.size() == 1 ? statements.values().iterator().next() : null;
    }

    /** Whether no jump passes over these elements or repeats them, and no return comes before. */
    private static boolean isAlwaysRun(List<CodeElement> code, int from, int to) {
        Map<Label, Integer> places = new HashMap<>();
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof LabelTarget target) {
                places.put(target.label(), at);
            }
        }
        for (int at = 0; at < code.size(); at++) {
            Label target = switch (code.get(at)) {
                case BranchInstruction jump -> jump.target();
                case TableSwitchInstruction table -> table.defaultTarget();
                case LookupSwitchInstruction table -> table.defaultTarget();
                default -> null;
            };
            int place = target == null ? at : Objects.requireNonNull(places.get(target));
            if (at < from ? place > to || code.get(at) instanceof ReturnInstruction : at > to && place < from) {
                return false;
            }
        }
        return true;
    }

    /** The shortest tail of the code that leaves {@code this} and a value on the stack, if it needs no arguments. */
    private static @Nullable List<CodeElement> maybeTail(List<CodeElement> code, Field field) {
        // The locals that the tail reads before it sets them. A switch on text and a pattern have some of their own.
        BitSet needed = new BitSet();
        for (int start = code.size() - 1; start >= 0; start--) {
            switch (code.get(start)) {
                case StoreInstruction store -> needed.clear(store.slot());
                case IncrementInstruction step -> needed.set(step.slot());
                case LoadInstruction load when load.slot() != 0 -> needed.set(load.slot());
                case LoadInstruction _ -> {
                    List<CodeElement> tail = code.subList(start, code.size());
                    if (maybeCompile(tail, field, field.getDeclaringClass()) != null) {
                        return needed.isEmpty() ? tail : null;
                    }
                }
                default -> {}
            }
        }
        return null;
    }

    private static byte @Nullable [] maybeCompile(List<CodeElement> statement, Field field, Class<?> owner) {
        TypeKind result = TypeKind.from(field.getType()).asLoadable();
        MethodTypeDesc signature = signature(field, owner).describeConstable().orElseThrow();
        var resolver = ClassHierarchyResolver.ofClassLoading(owner.getClassLoader());
        try {
            return ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver))
                    .build(
                            ClassDesc.of(owner.getName() + "$Initialiser"),
                            type -> type.withMethodBody("value", signature, ClassFile.ACC_STATIC, code -> {
                                statement.forEach(element -> copy(element, owner, code));
                                code.storeLocal(result, 1)
                                        .pop()
                                        .loadLocal(result, 1)
                                        .return_(result);
                            }));
        } catch (IllegalArgumentException e) {
            // It starts in the middle of the expression: the stack underflows, or a label is missing.
            return null;
        }
    }

    /** Other compilers reach a private method by a special call or handle, which only its own class may use. */
    private static void copy(CodeElement element, Class<?> owner, CodeBuilder code) {
        if (element instanceof InvokeDynamicInstruction site) {
            code.invokedynamic(site.invokedynamic()
                    .asSymbol()
                    .withArgs(site.bootstrapArgs().stream()
                            .map(Initialisers::forNestmate)
                            .toArray(ConstantDesc[]::new)));
        } else if (element instanceof InvokeInstruction call
                && call.opcode() == Opcode.INVOKESPECIAL
                && !call.name().equalsString(ConstantDescs.INIT_NAME)
                && call.owner().matches(ClassDesc.of(owner.getName()))) {
            code.invoke(call.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL, call.method());
        } else {
            code.with(element);
        }
    }

    private static ConstantDesc forNestmate(ConstantDesc argument) {
        return argument instanceof DirectMethodHandleDesc body && body.refKind() == MethodHandleInfo.REF_invokeSpecial
                ? MethodHandleDesc.of(
                        body.isOwnerInterface()
                                ? DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL
                                : DirectMethodHandleDesc.Kind.VIRTUAL,
                        body.owner(),
                        body.methodName(),
                        body.lookupDescriptor())
                : argument;
    }

    private static MethodType signature(Field field, Class<?> owner) {
        return MethodType.methodType(field.getType(), owner);
    }

    private static MethodHandle define(List<CodeElement> statement, Field field, ConstructorAnalysis constructors) {
        try {
            Class<?> owner = constructors.home(field);
            MethodHandles.Lookup defined = JdkAccess.LOOKUP
                    .in(owner)
                    .defineHiddenClass(
                            Weaving.weave(
                                    Objects.requireNonNull(maybeCompile(statement, field, owner)),
                                    owner.getClassLoader()),
                            true,
                            MethodHandles.Lookup.ClassOption.NESTMATE);
            return defined.findStatic(defined.lookupClass(), "value", signature(field, owner));
        } catch (ReflectiveOperationException | VerifyError e) {
            throw cannotRunAlone(field, e);
        }
    }

    /** A lambda that is made outside its class could not be saved. */
    private static boolean makesLambda(List<CodeElement> statement) {
        return statement.stream()
                .anyMatch(element -> element instanceof InvokeDynamicInstruction site
                        && site.bootstrapMethod()
                                .owner()
                                .displayName()
                                .equals(LambdaMetafactory.class.getSimpleName()));
    }

    private static ValueException cannotRunAlone(Field field, @Nullable Throwable cause) {
        return new ValueException(
                "the new field " + Fields.name(field) + " has an initialiser that cannot run apart from the"
                        + " constructor, such as one with a lambda or a call on this. Move it into a static method",
                cause);
    }
}
