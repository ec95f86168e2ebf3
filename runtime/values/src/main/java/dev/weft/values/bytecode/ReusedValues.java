package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the fields of an inner class that its maker fills from a variable which it goes on to use, as in {@code listen(new
 * Signer(booking)); return booking.carrier}. Such a value is not the inner object's own, as a new one or one that is handed over is.
 *
 * <p>It follows a value back from its store, through variables, through whatever it was made of or filled with, and through the parameters
 * of the class's own methods and of private or static helpers.
 */
public final class ReusedValues {
    /**
     * One such field.
     *
     * @param isWhole whether its value is itself the variable's
     * @param inside the types of the variables that have gone into its value, as in {@code new Order(booking)} or {@code list.add(booking)}
     */
    public record Reuse(FieldSlot field, boolean isWhole, Set<ClassDesc> inside) {
        /** Whether an object that the field's value leads to may be a variable's, or one of its elements. */
        public boolean mayHaveGoneIn(Object part) {
            boolean isApplications =
                    !Classes.isJdk(part.getClass()) && !part.getClass().isArray();
            return Classes.withSupertypes(part.getClass())
                            .flatMap(type -> type.describeConstable().stream())
                            .anyMatch(inside::contains)
                    || (isApplications && inside.stream().anyMatch(ReusedValues::hasElements));
        }
    }

    private static final ClassValue<List<Reuse>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Reuse> computeValue(Class<?> type) {
            List<FieldSlot> declared = Fields.references(type).stream()
                    .filter(slot -> !slot.field().isSynthetic())
                    .toList();
            return declared.isEmpty()
                    ? List.of()
                    : declared.stream()
                            .map(new ReusedValues(type)::reuseOf)
                            .filter(reuse -> reuse.isWhole || !reuse.inside.isEmpty())
                            .toList();
        }
    };

    private record Body(String owner, MethodModel method, Listing listing, Operands operands) {
        IntStream indices() {
            return IntStream.range(0, listing.size());
        }
    }

    /** A value on its way into the field. The listener takes it, or what holds it, at {@code taking}. */
    private record Flow(Body body, int producer, int taking, boolean isInside) {
        Flow from(int source) {
            return new Flow(body, source, taking, isInside);
        }

        Flow holding(int source) {
            return new Flow(body, source, taking, true);
        }
    }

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

    public static List<Reuse> of(Class<?> innerClass) {
        return FIELDS.get(innerClass);
    }

    private Reuse reuseOf(FieldSlot field) {
        ArrayDeque<Flow> due = new ArrayDeque<>();
        for (Body body : bodies) {
            body.indices()
                    .filter(at -> body.listing.at(at) instanceof FieldInstruction store
                            && store.opcode() == Opcode.PUTFIELD
                            && store.name().equalsString(field.field().getName())
                            && own.contains(store.owner().asInternalName()))
                    .forEach(at -> due.add(new Flow(body, body.operands.producer(at, 1), at, false)));
        }
        Set<Flow> seen = new HashSet<>();
        Set<ClassDesc> inside = new HashSet<>();
        boolean isWhole = false;
        for (Flow flow; (flow = due.poll()) != null; ) {
            if (flow.producer < 0 || !seen.add(flow)) {
                continue;
            }
            Operands.Value value = Objects.requireNonNull(flow.body.operands.output(flow.producer));
            if (value.isThis) {
                continue;
            }
            if (isUsedLater(flow)) {
                isWhole |= !flow.isInside;
                if (flow.isInside && value.type != null && mayChange(value.type)) {
                    inside.add(value.type);
                }
            }
            sourcesOf(flow).forEach(due::add);
        }
        return new Reuse(field, isWhole, inside);
    }

    /** Whether the value comes from a variable that the maker uses after the listener has taken it. */
    private boolean isUsedLater(Flow flow) {
        Body body = flow.body;
        return body.listing.at(flow.producer) instanceof LoadInstruction load
                && load.typeKind() == TypeKind.REFERENCE
                && !own.contains(body.owner)
                && new LaterUses(body.listing, body.operands).any(flow.producer, flow.taking);
    }

    /** What the value is, or has been made of. The result of an object's method counts as new. */
    private Stream<Flow> sourcesOf(Flow flow) {
        Operands operands = flow.body.operands;
        int at = flow.producer;
        return switch (flow.body.listing.at(at)) {
            case TypeCheckInstruction _ -> Stream.of(flow.from(operands.producer(at, 0)));
            case FieldInstruction read
            when read.opcode() == Opcode.GETFIELD && !flow.isInside -> Stream.of(flow.from(operands.producer(at, 0)));
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC ->
                call.name().equalsString("requireNonNull")
                        ? Stream.of(flow.from(operands.producer(at, 0)))
                        : operands.inputs(at).stream().map(input -> flow.holding(input.producer()));
            case LoadInstruction load
            when load.typeKind() == TypeKind.REFERENCE -> sourcesOfVariable(flow, load.slot());
            case null, default -> fillingsOf(flow, at);
        };
    }

    private Stream<Flow> sourcesOfVariable(Flow flow, int slot) {
        Listing listing = flow.body.listing;
        // A parameter is as if it were stored before the first instruction.
        return IntStream.range(-1, listing.size())
                .filter(at -> at < 0 || (listing.at(at) instanceof StoreInstruction store && store.slot() == slot))
                .filter(store -> listing.loadsAfter(store, slot).contains(flow.producer))
                .boxed()
                .flatMap(store -> Stream.concat(
                        store < 0
                                ? argumentsFor(flow, slot)
                                : Stream.of(flow.from(flow.body.operands.producer(store, 0))),
                        listing.loadsAfter(store, slot).stream().flatMap(load -> fillingsOf(flow, load))));
    }

    /** What constructors, calls and stores put into the value that the instruction gives. */
    private static Stream<Flow> fillingsOf(Flow flow, int producer) {
        Operands operands = flow.body.operands;
        Operands.Value value = operands.output(producer);
        return Stream.ofNullable(value)
                .flatMap(one -> one.consumers.stream())
                .filter(use -> operands.inputs(use).getFirst() == value
                        && flow.body.listing.at(use) instanceof Instruction step
                        && step.opcode() != Opcode.INVOKESTATIC
                        && step.opcode() != Opcode.INVOKEDYNAMIC)
                .flatMap(use -> operands.inputs(use).stream().skip(1))
                .map(input -> flow.holding(input.producer()));
    }

    private static boolean hasElements(ClassDesc type) {
        return type.isArray() || type.packageName().startsWith("java.util");
    }

    /** A name beside a new value says nothing about that value. */
    private static boolean mayChange(ClassDesc type) {
        return hasElements(type) || !type.packageName().startsWith("java.");
    }

    /** Any other method's caller may be another object, and then gives a copy. */
    private Stream<Flow> argumentsFor(Flow flow, int slot) {
        Body callee = flow.body;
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
                || !(isStatic || method.flags().has(AccessFlag.PRIVATE) || own.contains(callee.owner))) {
            return Stream.empty();
        }
        List<Flow> arguments = new ArrayList<>();
        for (Body body : bodies) {
            body.indices().forEach(at -> {
                if (body.listing.at(at) instanceof InvokeInstruction call && calls(call, callee)) {
                    arguments.add(
                            new Flow(body, body.operands.producerOfArgument(at, call, parameter), at, flow.isInside));
                }
            });
        }
        return arguments.stream();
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
