package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a home-made table's keys from its values, and from the other arrays of its class. It follows values through the class's
 * methods and the application's that they call, in no order. Fields go by their names alone.
 */
public final class KeyFields {
    private static final int MOST_METHODS = 500;

    private static final Set<String> RANKING = Set.of("compareTo", "compare", "binarySearch");

    /** The origin of a hash code, and of a value that was not followed. No field has this name. */
    private static final String HASH = ".";

    /** What an instruction of a method gives. Below zero are its locals, and {@link #RESULT}. */
    private record Value(String method, int at) {}

    private static final int RESULT = Integer.MIN_VALUE;
    private static final Value UNKNOWN = new Value("", 0);

    private record Access(Value row, Value index) {}

    private final Map<Value, List<Value>> sources = new HashMap<>();
    private final Map<Value, String> origins = new HashMap<>(Map.of(UNKNOWN, HASH));
    private final List<Access> accesses = new ArrayList<>();
    private final List<Value> tested = new ArrayList<>();
    private final List<Value> ranked = new ArrayList<>();
    private final Set<String> methods = new HashSet<>();
    private final ArrayDeque<MethodModel> due = new ArrayDeque<>();
    private final Class<?> type;

    /** The arrays and lists that a hash indexes, and the fields whose objects are tested, or asked for their order. */
    public record Found(Set<String> spread, Set<String> compared, Set<String> ordered) {
        /** A table tests the key that it finds. If no code of its own tests anything, each of its objects may be a key. */
        public boolean mayBeKeys(String row, String field) {
            return spread.contains(row) && (compared.isEmpty() || compared.contains(field));
        }
    }

    private KeyFields(Class<?> type) {
        this.type = type;
    }

    public static Found of(Class<?> type) {
        return new KeyFields(type).find();
    }

    private Found find() {
        ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .forEach(this::add);
        for (MethodModel method; (method = due.poll()) != null; ) {
            MethodModel next = method;
            method.code().ifPresent(code -> read(next, code));
        }
        Set<String> spread = new HashSet<>();
        accesses.stream()
                .filter(access -> originsOf(List.of(access.index)).contains(HASH))
                .forEach(access -> spread.addAll(originsOf(List.of(access.row))));
        Set<String> compared = originsOf(tested);
        compared.remove(HASH);
        return new Found(spread, compared, originsOf(ranked));
    }

    /** Returns whether the method is read. */
    private boolean add(MethodModel method) {
        String name = nameOf(method);
        if (method.code().isPresent()
                && !KeyCalls.OWN_VALUE.contains(method.methodName().stringValue())
                && methods.size() < MOST_METHODS
                && methods.add(name)) {
            due.add(method);
        }
        return methods.contains(name);
    }

    private static String nameOf(MethodModel method) {
        return method.parent().orElseThrow().thisClass().asInternalName() + "." + method.methodName()
                + method.methodType();
    }

    private void read(MethodModel method, CodeModel code) {
        String name = nameOf(method);
        Listing listing = new Listing(code);
        Operands operands =
                new Operands(method.parent().orElseThrow().thisClass().asSymbol(), method, code, listing);
        for (int at = 0; at < listing.size(); at++) {
            if (listing.at(at) instanceof Instruction step) {
                List<Value> inputs = operands.inputs(at).stream()
                        .map(input -> input.producer() < 0 ? UNKNOWN : new Value(name, input.producer()))
                        .toList();
                note(new Value(name, at), step, inputs, listing.is(listing.next(at), Opcode.POP));
            }
        }
    }

    private void note(Value result, Instruction step, List<Value> inputs, boolean isDropped) {
        switch (step) {
            case LoadInstruction load -> flow(List.of(local(result.method, load.slot())), result);
            case StoreInstruction store -> flow(inputs, local(result.method, store.slot()));
            case ReturnInstruction _ -> flow(inputs, new Value(result.method, RESULT));
            case FieldInstruction field
            when field.opcode() == Opcode.GETFIELD -> {
                String name = field.name().stringValue();
                origins.put(result, field.typeSymbol().isPrimitive() && isHash(name) ? HASH : name);
            }
            case InvokeInstruction call -> noteCall(result, call, inputs, isDropped);
            default -> {
                switch (step.opcode()) {
                    case AALOAD, AASTORE -> noteAccess(result, inputs);
                    case IF_ACMPEQ, IF_ACMPNE -> tested.addAll(inputs);
                    case ARRAYLENGTH -> {}
                    default -> flow(inputs, result);
                }
            }
        }
    }

    private void noteAccess(Value result, List<Value> inputs) {
        accesses.add(new Access(inputs.get(0), inputs.get(1)));
        flow(inputs.subList(0, 1), result);
    }

    private void noteCall(Value result, InvokeInstruction call, List<Value> inputs, boolean isDropped) {
        String name = call.name().stringValue();
        List<String> targets =
                targetsOf(call).filter(this::add).map(KeyFields::nameOf).toList();
        for (String target : targets) {
            for (int slot = 0; slot < inputs.size(); slot++) {
                flow(List.of(inputs.get(slot)), local(target, slot));
            }
            flow(List.of(new Value(target, RESULT)), result);
        }
        if (RANKING.contains(name)) {
            ranked.addAll(inputs);
        }
        if (isHash(name)) {
            origins.put(result, HASH);
        } else if (!targets.isEmpty()) {
            return;
        } else if ((name.equals("get") || name.equals("set"))
                && inputs.size() > 1
                && call.typeSymbol().parameterType(0).equals(ConstantDescs.CD_int)) {
            noteAccess(result, inputs);
        } else {
            flow(inputs, result);
        }
        boolean isTest = call.typeSymbol().returnType().equals(ConstantDescs.CD_boolean) || name.equals("indexOf");
        if (isTest && !isDropped && inputs.size() > 1) {
            tested.addAll(inputs);
        }
    }

    private Stream<MethodModel> targetsOf(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        ClassModel model = owner.startsWith("java/") ? null : ClassFiles.maybeOf(owner, type.getClassLoader());
        return Stream.ofNullable(model)
                .flatMap(found -> found.methods().stream())
                .filter(method -> method.methodName().equalsString(call.name().stringValue())
                        && method.methodType().equalsString(call.type().stringValue()));
    }

    private static boolean isHash(String name) {
        return HashUse.HASH_NAME.matcher(name).find();
    }

    private static Value local(String method, int slot) {
        return new Value(method, -1 - slot);
    }

    private void flow(List<Value> from, Value to) {
        sources.computeIfAbsent(to, _ -> new ArrayList<>()).addAll(from);
    }

    /** The last fields that those values were read from, and {@link #HASH}. */
    private Set<String> originsOf(List<Value> values) {
        Set<String> found = new HashSet<>();
        Set<Value> seen = new HashSet<>(values);
        ArrayDeque<Value> open = new ArrayDeque<>(seen);
        for (Value value; (value = open.poll()) != null; ) {
            String origin = origins.get(value);
            if (origin != null) {
                found.add(origin);
            } else {
                sources.getOrDefault(value, List.of()).stream()
                        .filter(seen::add)
                        .forEach(open::add);
            }
        }
        return found;
    }
}
