package dev.weft.weave.analysis;

import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.analysis.Methods.Code;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields that a shared class changes both under its monitor and without it, where a call may therefore save a
 * holder's unreleased writes. It only advises, so it goes by what the class files show, and nothing safe depends on it.
 */
public final class ContestedFields {
    /** How many calls deep it looks for a change. */
    private static final int DEPTH = 4;

    /** The field, and one method of each kind that changes it. */
    public record Finding(String field, String withMonitor, String withoutMonitor) {}

    private final Hierarchy hierarchy;
    private final Methods methods;

    public ContestedFields(Hierarchy hierarchy, Function<String, byte @Nullable []> classes) {
        this.hierarchy = hierarchy;
        this.methods = new Methods(hierarchy, classes);
    }

    public List<Finding> of(String shared) {
        Survey survey = new Survey(shared);
        for (ClassInfo info : hierarchy.wovenChain(shared)) {
            for (Code code : methods.of(info.name()).values()) {
                String name = code.name();
                if (ClassInfo.hasAnnotation(code.method(), OnTimer.class)) {
                    survey.visit(code, true, name);
                } else if (!code.is(ClassFile.ACC_PRIVATE | ClassFile.ACC_PROTECTED | ClassFile.ACC_STATIC)
                        && !name.equals(Names.CONSTRUCTOR)
                        && !ClassInfo.hasAnnotation(code.method(), OnLoad.class)) {
                    survey.visit(code, false, name);
                }
            }
        }
        List<Finding> findings = new ArrayList<>();
        survey.unlocked.forEach((field, method) -> {
            String locked = survey.locked.get(field);
            if (locked != null) {
                findings.add(new Finding(Names.dotted(shared) + "." + field, locked, method));
            }
        });
        return findings;
    }

    /** For each field of one class, the first method that was seen to change it. */
    private final class Survey {
        final SortedMap<String, String> locked = new TreeMap<>();
        final SortedMap<String, String> unlocked = new TreeMap<>();
        private final Set<List<Object>> visited = new HashSet<>();
        private final String shared;

        Survey(String shared) {
            this.shared = shared;
        }

        void visit(Code code, boolean entersLocked, String entry) {
            boolean whole = entersLocked || code.is(ClassFile.ACC_SYNCHRONIZED);
            if (!visited.add(List.of(code, whole))) {
                return;
            }
            for (int next = 0; next < code.listing().size(); next++) {
                int i = next;
                boolean held =
                        whole || code.isInBlock(i, enter -> code.operands().input(enter, 0).isThis);
                switch (code.listing().at(i)) {
                    case FieldInstruction access
                    when isOwn(code, i, access) && changes(code, i, access, held) ->
                        (held ? locked : unlocked).putIfAbsent(access.name().stringValue(), entry);
                    case InvokeInstruction call
                    when call.opcode() != Opcode.INVOKESTATIC && code.operands().input(i, 0).isThis ->
                        methods.find(
                                        call.opcode() == Opcode.INVOKESPECIAL
                                                ? call.owner().asInternalName()
                                                : shared,
                                        call.name().stringValue() + call.type().stringValue())
                                .ifPresent(callee -> visit(callee, held, entry));
                    case InvokeDynamicInstruction lambda ->
                        Methods.target(lambda)
                                .flatMap(methods::find)
                                .filter(body -> hierarchy.isSubtype(shared, body.owner()))
                                .ifPresent(body -> visit(body, held, entry));
                    case null, default -> {}
                }
            }
        }
    }

    private boolean isOwn(Code code, int index, FieldInstruction access) {
        FieldInfo field =
                hierarchy.field(access.owner().asInternalName(), access.name().stringValue());
        return field != null && field.isState() && code.operands().input(index, 0).isThis;
    }

    /** Without the monitor, assigning a field that the method does not read saves nothing else. */
    private boolean changes(Code code, int index, FieldInstruction access, boolean held) {
        if (access.opcode() == Opcode.GETFIELD) {
            return isChanged(code, index, new HashSet<>());
        }
        return held
                || code.listing().elements.stream()
                        .anyMatch(element -> element instanceof FieldInstruction other
                                && other.opcode() == Opcode.GETFIELD
                                && other.name().equals(access.name()));
    }

    /** Whether the value that the instruction gives, or one that is taken out of it, seems to be changed. */
    private boolean isChanged(Code code, int producer, Set<Integer> followed) {
        Operands.Value value = code.operands().output(producer);
        if (value == null || (value.type != null && hierarchy.isImmutable(value.type)) || !followed.add(producer)) {
            return false;
        }
        return value.consumers.stream().anyMatch(consumer -> switch (code.listing()
                .at(consumer)) {
            case StoreInstruction store ->
                code.listing().loadsAfter(consumer, store.slot()).stream()
                        .anyMatch(load -> isChanged(code, load, followed));
            case ArrayStoreInstruction _ -> code.operands().input(consumer, 0) == value;
            case FieldInstruction access
            when access.opcode() == Opcode.PUTFIELD -> code.operands().input(consumer, 0) == value;
            case FieldInstruction _, ArrayLoadInstruction _, TypeCheckInstruction _ ->
                isChanged(code, consumer, followed);
            case InvokeDynamicInstruction lambda ->
                Methods.target(lambda).filter(body -> writes(body, DEPTH)).isPresent();
            case InvokeInstruction call -> isChangedBy(code, consumer, call, value, followed);
            case null, default -> false;
        });
    }

    private boolean isChangedBy(
            Code code, int index, InvokeInstruction call, Operands.Value value, Set<Integer> followed) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        boolean receives =
                call.opcode() != Opcode.INVOKESTATIC && code.operands().input(index, 0) == value;
        if (hierarchy.isWoven(owner)) {
            // A library that is only given a part, as a serialiser is, changes much, but seldom that part.
            boolean library = !receives && !hierarchy.isBesideShared(owner);
            return !library
                    && !hierarchy.isShared(owner)
                    && (writes(call, DEPTH) || (receives && isChanged(code, index, followed)));
        }
        if (receives) {
            return (JdkEffects.isChangeable(owner) && JdkEffects.changesReceiver(name))
                    || (code.listing().at(code.listing().previous(index)) instanceof InvokeDynamicInstruction lambda
                            && name.equals("forEach")
                            && lambda.typeSymbol().parameterCount() == 0
                            && Methods.target(lambda)
                                    .filter(body -> writes(body, DEPTH))
                                    .isPresent())
                    || isChanged(code, index, followed);
        }
        int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
        return name.equals("requireNonNull")
                ? isChanged(code, index, followed)
                : IntStream.range(0, call.typeSymbol().parameterCount())
                        .anyMatch(i -> JdkEffects.changesArgument(owner, name, call.typeSymbol(), i)
                                && code.operands().input(index, first + i) == value);
    }

    private boolean writes(InvokeInstruction call, int depth) {
        return writes(
                call.owner().asInternalName(),
                call.name().stringValue(),
                call.type().stringValue(),
                depth);
    }

    private boolean writes(DirectMethodHandleDesc target, int depth) {
        return writes(Names.of(target.owner()), target.methodName(), target.lookupDescriptor(), depth);
    }

    /** Whether the method changes any object but one that it is making, or a text. */
    private boolean writes(String owner, String name, String type, int depth) {
        if (name.equals(Names.CONSTRUCTOR) || depth == 0) {
            return false;
        }
        if (!hierarchy.isWoven(owner)) {
            return JdkEffects.isChangeable(owner) && JdkEffects.changesReceiver(name) && !owner.contains("/String");
        }
        return methods.find(owner, name + type).stream()
                .flatMap(code -> code.listing().elements.stream())
                .anyMatch(element -> (element instanceof ArrayStoreInstruction store && !isOfArguments(store))
                        || (element instanceof FieldInstruction access && access.opcode() == Opcode.PUTFIELD)
                        || (element instanceof InvokeInstruction call && writes(call, depth - 1)));
    }

    /** Most arrays of references that a method fills are the arguments of a call. */
    private static boolean isOfArguments(ArrayStoreInstruction store) {
        return store.opcode() == Opcode.AASTORE;
    }
}
