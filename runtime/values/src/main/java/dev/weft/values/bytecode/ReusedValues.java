package dev.weft.values.bytecode;

import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of an inner class that its maker fills from a variable which it goes on to use, as in {@code listen(new
 * Signer(booking)); return booking.carrier}. Such a value is not the inner object's own, as a new one or one that is handed over is.
 *
 * <p>It follows a value back from its store, through the parameters of the class's own methods and of private or static helpers.
 */
public final class ReusedValues {
    private static final ClassValue<List<FieldSlot>> FIELDS = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            List<FieldSlot> declared = Fields.references(type).stream()
                    .filter(slot -> !slot.field().isSynthetic())
                    .toList();
            return declared.isEmpty()
                    ? declared
                    : declared.stream().filter(new ReusedValues(type)::isReused).toList();
        }
    };

    private static final Pattern WRAPPERS = Pattern.compile(
            "java/util/((List|Set|Optional)\\.of(Nullable)?|Collections\\.(singleton(List)?|unmodifiable\\w+))");

    private record Body(String owner, MethodModel method, Listing listing, Operands operands) {
        IntStream indices() {
            return IntStream.range(0, listing.size());
        }
    }

    private record Parameter(MethodModel method, int index) {}

    /** The internal names of the class and its superclasses. */
    private final Set<String> own = new HashSet<>();

    /** Their methods, and those of the classes around it. */
    private final List<Body> bodies = new ArrayList<>();

    private ReusedValues(Class<?> type) {
        Map<String, ClassModel> models = new LinkedHashMap<>();
        ClassFiles.chain(type).forEach(model -> models.put(model.thisClass().asInternalName(), model));
        own.addAll(models.keySet());
        ClassModel host = ClassFiles.maybeOf(type.getNestHost());
        Stream<ClassModel> members = Stream.ofNullable(host)
                .flatMap(model -> model.findAttribute(Attributes.nestMembers()).stream())
                .flatMap(nest -> nest.nestMembers().stream())
                .flatMap(member ->
                        Stream.ofNullable(ClassFiles.maybeOf(member.asInternalName(), type.getClassLoader())));
        Stream<ClassModel> around = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getEnclosingClass)
                .flatMap(level -> Stream.ofNullable(ClassFiles.maybeOf(level)));
        Stream.concat(around, members)
                .forEach(model -> models.putIfAbsent(model.thisClass().asInternalName(), model));
        models.forEach((name, model) -> {
            for (MethodModel method : model.methods()) {
                for (CodeModel code : method.code().stream().toList()) {
                    Listing listing = new Listing(code);
                    bodies.add(new Body(
                            name,
                            method,
                            listing,
                            new Operands(model.thisClass().asSymbol(), method, code, listing)));
                }
            }
        });
    }

    public static List<FieldSlot> fieldsOf(Class<?> innerClass) {
        return FIELDS.get(innerClass);
    }

    private boolean isReused(FieldSlot field) {
        Set<Parameter> followed = new HashSet<>();
        return bodies.stream()
                .anyMatch(body -> body.indices()
                        .anyMatch(at -> body.listing.at(at) instanceof FieldInstruction store
                                && store.opcode() == Opcode.PUTFIELD
                                && store.name().equalsString(field.field().getName())
                                && own.contains(store.owner().asInternalName())
                                && isReused(body, body.operands.producer(at, 1), at, followed)));
    }

    /** Whether what the producer gives comes from a variable that the maker uses after the consumer. */
    private boolean isReused(Body body, int producer, int consumer, Set<Parameter> followed) {
        return switch (body.listing.at(producer)) {
            case TypeCheckInstruction _ -> isReused(body, body.operands.producer(producer, 0), consumer, followed);
            case FieldInstruction read
            when read.opcode() == Opcode.GETFIELD ->
                isReused(body, body.operands.producer(producer, 0), consumer, followed);
            case InvokeInstruction call
            when isWrapper(call) ->
                IntStream.range(0, call.typeSymbol().parameterCount())
                        .anyMatch(slot -> mayChange(body.operands.input(producer, slot).type)
                                && isReused(body, body.operands.producer(producer, slot), consumer, followed));
            case LoadInstruction load
            when !Objects.requireNonNull(body.operands.output(producer)).isThis ->
                (!own.contains(body.owner) && new LaterUses(body.listing, body.operands).any(producer, consumer))
                        || isReusedByACaller(body, load.slot(), followed);
            case null, default -> false;
        };
    }

    /** Whether it makes a read-only collection or an optional, through which only what it was given can be changed. */
    private static boolean isWrapper(InvokeInstruction call) {
        return call.opcode() == Opcode.INVOKESTATIC
                && WRAPPERS.matcher(call.owner().asInternalName() + "." + call.name())
                        .matches();
    }

    /** A name beside a new value says nothing about that value. */
    private static boolean mayChange(@Nullable ClassDesc type) {
        return type != null
                && (type.isArray()
                        || type.packageName().equals("java.util")
                        || !type.packageName().startsWith("java."));
    }

    /** Any other method's caller may be another object, and then gives a copy. */
    private boolean isReusedByACaller(Body callee, int slot, Set<Parameter> followed) {
        MethodModel method = callee.method;
        boolean isStatic = method.flags().has(AccessFlag.STATIC);
        int index = 0;
        for (int at = isStatic ? 0 : 1;
                at < slot && index < method.methodTypeSymbol().parameterCount();
                index++) {
            at += TypeKind.from(method.methodTypeSymbol().parameterType(index)).slotSize();
        }
        int parameter = index;
        if (parameter == method.methodTypeSymbol().parameterCount()
                || !(isStatic || method.flags().has(AccessFlag.PRIVATE) || own.contains(callee.owner))
                || !followed.add(new Parameter(method, parameter))) {
            return false;
        }
        return bodies.stream()
                .anyMatch(body -> body.indices()
                        .anyMatch(at -> body.listing.at(at) instanceof InvokeInstruction call
                                && calls(call, callee)
                                && isReused(
                                        body, body.operands.producerOfArgument(at, call, parameter), at, followed)));
    }

    private boolean calls(InvokeInstruction call, Body callee) {
        String owner = call.owner().asInternalName();
        boolean isInherited =
                !ClassFiles.isConstructor(callee.method) && own.contains(owner) && own.contains(callee.owner);
        return (isInherited || owner.equals(callee.owner))
                && call.name().equalsString(callee.method.methodName().stringValue())
                && call.typeSymbol().equals(callee.method.methodTypeSymbol());
    }
}
