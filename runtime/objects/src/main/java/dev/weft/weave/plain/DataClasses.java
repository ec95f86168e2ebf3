package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.plain.Rules.Findings;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The application's classes and lambdas that a state, an argument or a constant of one shared class may hold. A proof
 * holds only for these. The declared types suggest them, and any other that enters at run time is added for a new proof.
 */
final class DataClasses {
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("(?<=[(<;:)+\\-*^\\[BCDFIJSZ]|^)L([^<;:]+)[<;]");

    /** The codec runs these at times that no call shows. */
    private static final Set<String> HOOKS =
            Names.words("writeObject readObject readObjectNoData writeReplace readResolve writeExternal readExternal");

    private static final Set<String> DATA_INTERFACES =
            Names.words("java/io/Serializable java/lang/Cloneable java/lang/Comparable");

    private final Program program;
    private final Set<String> classes = new LinkedHashSet<>();
    private final Set<Lambda> lambdas = new LinkedHashSet<>();

    /** The supertypes of both. */
    private final Set<String> types = new HashSet<>();

    private final Set<String> checked = new HashSet<>();
    private final Map<String, List<Method>> overrides = new HashMap<>();
    private final Set<String> expected = new HashSet<>();
    private final Map<String, Boolean> callbacks = new HashMap<>();
    private final Map<String, Optional<String>> unseenOverrides = new HashMap<>();

    /** Whether some map may keep its entries in order of use, so that a {@code get} changes it. */
    private boolean hasAccessOrder;

    private int version;

    DataClasses(Program program) {
        this.program = program;
    }

    /** Rises with every change. */
    int version() {
        return version;
    }

    /** Whether its objects are known to be fit for a state. A constant's class need not be. */
    boolean hasChecked(String type) {
        return checked.contains(type);
    }

    boolean has(Lambda lambda) {
        return lambdas.contains(lambda);
    }

    /** Whether some object may have this type of the application's. */
    boolean mayHave(String type) {
        return types.contains(type) || program.mayBeShared(type, type);
    }

    List<String> classesOf(String type) {
        return classes.stream().filter(known -> program.isSubtype(known, type)).toList();
    }

    List<Lambda> lambdas() {
        return List.copyOf(lambdas);
    }

    boolean hasAccessOrder() {
        return hasAccessOrder;
    }

    void addAccessOrder() {
        version += hasAccessOrder ? 0 : 1;
        hasAccessOrder = true;
    }

    void add(Lambda lambda) {
        if (lambdas.add(lambda)) {
            types.addAll(program.supertypes(lambda.face()));
            version++;
        }
    }

    /** A class whose objects may be saved or copied. */
    void add(String type, Line line, Findings findings) {
        if (!addConstant(type)) {
            return;
        }
        checked.add(type);
        if (isCallback(type)) {
            findings.add(line, Obstacle.INNER_CLASS, Types.simple(type));
        } else if (!program.isEnum(type) && hasHooks(type)) {
            findings.add(line, Obstacle.HOOKS, Types.simple(type));
        }
        if (mayDrawItsHash(type)) {
            findings.add(line, Obstacle.DRAWN_HASH, Types.simple(type));
        }
        unseenOverride(type).ifPresent(method -> findings.add(line, Obstacle.OVERRIDES, method));
    }

    /** False if the proof need not know the class. */
    boolean addConstant(String type) {
        if (!program.isOwn(type) || program.isShared(type) || program.isModelled(type)) {
            return false;
        }
        if (classes.add(type)) {
            types.addAll(program.supertypes(type));
            version++;
        }
        return true;
    }

    /** A value of this immutable type has come from the process, unchecked. */
    void addImmutable(String type) {
        if (program.isOwn(type) && !program.isShared(type) && expected.add("constant " + type)) {
            for (String known : program.classesOf(type)) {
                addConstant(known);
                if (!program.isEnum(known)) {
                    program.fields(known).forEach(field -> addImmutable(Types.of(field.type())));
                }
            }
        }
    }

    /** Adds the classes that a copy may hold, by its generic signature or descriptor. */
    void expectAll(String signature, Line line, Findings findings) {
        CLASS_IN_SIGNATURE.matcher(signature).results().forEach(found -> expect(found.group(1), line, findings));
    }

    void expect(String type, Line line, Findings findings) {
        if (Types.isArray(type)) {
            expectAll(type, line, findings);
        } else if (JdkMethods.isFunction(type) || (program.isOwn(type) && program.hasLambdas(type))) {
            findings.add(line, Obstacle.TAKES_CODE, Types.simple(type));
        } else if (program.isOwn(type) && !program.isModelled(type) && expected.add(type)) {
            Set<String> known = program.classesOf(type);
            if (known.isEmpty() && program.is(type, ClassFile.ACC_INTERFACE)) {
                findings.add(line, Obstacle.TAKES_CODE, Types.simple(type));
            }
            known.stream().filter(each -> !program.isShared(each)).forEach(each -> {
                add(each, line, findings);
                expectFieldsOf(each, line, findings);
            });
        }
    }

    private void expectFieldsOf(String type, Line line, Findings findings) {
        if (!program.isEnum(type) && !isCallback(type) && !hasHooks(type)) {
            fieldSignatures(type).forEach(signature -> expectAll(signature, line, findings));
        }
    }

    /** Adds the classes that the fields of this one name, since an earlier version may have filled them. */
    void addDeclaredIn(String type) {
        for (String signature : fieldSignatures(type)) {
            CLASS_IN_SIGNATURE
                    .matcher(signature)
                    .results()
                    .map(found -> found.group(1))
                    .forEach(named -> {
                        if (!classes.contains(named)
                                && !program.is(named, ClassFile.ACC_ABSTRACT)
                                && addConstant(named)) {
                            addDeclaredIn(named);
                        }
                    });
        }
    }

    /** Those of its saved fields, and of the type arguments that it gives one of the JDK's collections. */
    private List<String> fieldSignatures(String type) {
        List<String> signatures = new ArrayList<>();
        for (var level : program.hierarchy.wovenChain(type)) {
            ClassModel model = program.model(level.name());
            model.fields().stream()
                    .filter(field ->
                            (field.flags().flagsMask() & (ClassFile.ACC_STATIC | ClassFile.ACC_TRANSIENT)) == 0)
                    .forEach(field ->
                            signatures.add(signatureOf(field, field.fieldType().stringValue())));
            model.findAttribute(Attributes.signature())
                    .ifPresent(generic -> signatures.add(generic.asClassSignature()
                            .superclassSignature()
                            .signatureString()
                            .replaceFirst("^[^<]*", "")));
        }
        return signatures;
    }

    static String parametersOf(Method method) {
        String signature = signatureOf(method.model, method.type.descriptorString());
        return signature.substring(0, signature.indexOf(')'));
    }

    static String resultOf(Method method) {
        String signature = signatureOf(method.model, method.type.descriptorString());
        return signature.substring(signature.indexOf(')'));
    }

    private static String signatureOf(AttributedElement member, String descriptor) {
        return member.findAttribute(Attributes.signature())
                .map(generic -> generic.signature().stringValue())
                .orElse(descriptor);
    }

    /** Whether the runtime would lend or guard the values of such an object, as it does a lambda's. */
    boolean isCallback(String type) {
        return callbacks.computeIfAbsent(type, _ -> {
            if (!program.isOwn(type)
                    || program.isEnum(type)
                    || program.hierarchy.wovenChain(type).stream().noneMatch(level -> program.isInner(level.name()))) {
                return false;
            }
            boolean isData = program.supertypes(type).stream()
                    .allMatch(level ->
                            level.equals(type) || level.equals(Names.OBJECT) || DATA_INTERFACES.contains(level));
            return program.fields(type).stream()
                    .anyMatch(field ->
                            field.is(ClassFile.ACC_SYNTHETIC) ? mayLeadBack(field) : !isData && mayChange(field));
        });
    }

    private boolean mayLeadBack(FieldInfo field) {
        return field.name().startsWith("this$") ? isRead(field) : mayChange(field);
    }

    /** The compiler gives a serializable inner class its outer object even if it has no use for that. */
    private boolean isRead(FieldInfo outer) {
        boolean hasNested = program.model(outer.owner()).findAttribute(Attributes.innerClasses()).stream()
                .flatMap(nested -> nested.classes().stream())
                .anyMatch(nested -> nested.innerClass().asInternalName().startsWith(outer.owner() + "$"));
        return hasNested
                || program.methods(outer.owner()).values().stream()
                        .flatMap(method -> method.code().instructions().stream())
                        .anyMatch(instruction -> instruction instanceof FieldInstruction access
                                && access.opcode() == Opcode.GETFIELD
                                && access.name().equalsString(outer.name()));
    }

    private boolean mayChange(FieldInfo field) {
        return !program.hierarchy.isImmutable(field.type());
    }

    private boolean hasHooks(String type) {
        return program.fields(type).stream().anyMatch(field -> field.is(ClassFile.ACC_TRANSIENT))
                || hasSerialHooks(type);
    }

    /** The codec takes a field that {@code hashCode} assigns for a cache, and cannot see through all calls to tell that it is none. */
    private boolean mayDrawItsHash(String type) {
        Method hash = program.select(type, "hashCode", MethodTypeDesc.ofDescriptor("()I"));
        List<Instruction> code = hash == null ? List.of() : hash.code().instructions();
        return code.stream().anyMatch(instruction -> instruction.opcode() == Opcode.PUTFIELD)
                && code.stream()
                        .anyMatch(instruction -> instruction instanceof InvokeInstruction call
                                && program.isOwn(call.owner().asInternalName())
                                && !call.name().equalsString("hashCode"));
    }

    boolean hasSerialHooks(String type) {
        return program.allMethods(type).stream()
                .anyMatch(method -> HOOKS.contains(method.name) && method.type.parameterCount() <= 1);
    }

    /** One of the JDK's methods that the class implements, and whose calls from the JDK's code the proof does not follow. */
    Optional<String> unseenOverride(String type) {
        return unseenOverrides.computeIfAbsent(
                type,
                _ -> Stream.concat(
                                program.supertypes(type).stream()
                                        .filter(JdkMethods::isValue)
                                        .map(Types::simple),
                                program.allMethods(type).stream()
                                        .filter(Method::isOverridable)
                                        .flatMap(method -> unseenOverride(type, method.name, method.type).stream()))
                        .findFirst());
    }

    /** The methods that run for this class in place of the JDK's. */
    List<Method> overrides(String type) {
        return overrides.computeIfAbsent(
                type,
                _ -> program.allMethods(type).stream()
                        .filter(method -> method == program.select(type, method.name, method.type)
                                && program.jdkOwner(type, method.name, method.type) != null)
                        .toList());
    }

    /** The JDK calls only a lambda's body, so its interface may not implement any of the JDK's methods. */
    Optional<String> unseenOverride(Lambda lambda) {
        return unseenOverride(lambda.face(), lambda.method(), lambda.erased())
                .or(() -> overrides(lambda.face()).stream()
                        .filter(method -> !method.is(ClassFile.ACC_ABSTRACT))
                        .filter(method -> !(method.is(ClassFile.ACC_BRIDGE) && method.name.equals(lambda.method())))
                        .map(Method::toString)
                        .findFirst());
    }

    private Optional<String> unseenOverride(String type, String name, MethodTypeDesc descriptor) {
        return program.supertypes(type).stream()
                .filter(level -> !program.isOwn(level))
                .flatMap(jdk -> Program.jdkMethod(jdk, name, descriptor).stream())
                .filter(overridden -> !JdkMethods.mayOverride(overridden))
                .map(overridden -> overridden.getDeclaringClass().getSimpleName() + "." + name)
                .findFirst();
    }
}
