package dev.weft.weave;

import dev.weft.objects.Use;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the places where a method may change a part of its object's state, by whatever way it got the part. A field's
 * mark does not last through a save, but a local variable that leads into the field does. So the frame also learns which
 * values the method passes on, to tell later whether they lead to what has changed.
 *
 * <p>Mutable values that meet in one instruction or one local form a group, which may lead into every field that one of
 * them is read from or stored in. Parameters lead nowhere, since the caller has answered for passing them.
 */
final class AliasSites {
    private static final long ALL = -1;
    private static final Object UNKNOWN = new Object();

    private final MethodWeaver site;

    /** Values, and locals by their slots. Each leads to another of its group, but for one. */
    private final Map<Object, Object> groups = new HashMap<>();

    private final Set<Operands.Value> produced = new HashSet<>();
    private final List<Tie> ties = new ArrayList<>();

    /** For each instruction that may change a value, that value. */
    private final Map<Integer, Object> changers = new HashMap<>();

    private final Set<Object> changedGroups = new HashSet<>();

    /** Objects that are yet to be constructed where they are produced, which no hook may see, and locals with such. */
    private final Set<Object> unfinished = new HashSet<>();

    /** The instruction has put the value in those fields, or taken it out. */
    private record Tie(int instruction, Object value, long fields) {}

    AliasSites(MethodWeaver site) {
        this.site = site;
        if (site.stateSlot >= 0 && !MonitorSites.locksShareable(site.owner, site.method)) {
            for (int i = 0; i < site.listing.size(); i++) {
                produced.add(site.operands.output(i));
                follow(i);
            }
            changers.values().forEach(value -> changedGroups.add(group(value)));
        }
    }

    /** Writes at once what the elements of a tight loop need, which keeps the hooks out of it. */
    void beforeLoop(int from, int to) {
        Set<Integer> slots = new HashSet<>();
        for (int i = from; i <= to; i++) {
            handle(i);
            if (site.listing.at(i) instanceof StoreInstruction store) {
                slots.add(store.slot());
            } else if (site.listing.at(i) instanceof LoadInstruction load
                    && slots.add(load.slot())
                    && changeable(i) != 0) {
                site.code.with(load);
                pickUp(i);
            }
        }
    }

    void before(int index) {
        if (!site.readsNoted) {
            handle(index);
        }
        if (site.listing.at(index) instanceof ReturnInstruction && !produced.isEmpty()) {
            returning(site);
        }
    }

    /** With the method's result on the stack, and its monitor left. The caller may be in any class. */
    static void returning(MethodWeaver site) {
        if (site.stateSlot >= 0
                && !site.owner.hierarchy.isImmutable(
                        site.method.methodTypeSymbol().returnType())) {
            site.code.dup().aload(site.stateSlot).loadConstant(ALL);
            site.hook("pickedUp");
        }
    }

    private void handle(int index) {
        Object changed = changers.get(index);
        long fields = changed == null ? 0 : fieldsOf(changed, index);
        if (fields != 0) {
            site.code.aload(site.stateSlot).loadConstant(fields);
            site.hook("handling");
        }
    }

    void after(int index) {
        if (!site.readsNoted
                && changeable(index) != 0
                && isPassedOn(Objects.requireNonNull(site.operands.output(index)))) {
            site.code.dup();
            pickUp(index);
        }
    }

    private boolean isPassedOn(Operands.Value value) {
        return value.lost || value.consumers.stream().anyMatch(i -> changers.containsKey(i) || constructs(i));
    }

    private boolean constructs(int index) {
        return site.listing.at(index) instanceof InvokeInstruction call
                && call.name().equalsString(Names.CONSTRUCTOR);
    }

    private void pickUp(int index) {
        site.code.aload(site.stateSlot).loadConstant(changeable(index));
        site.hook("pickedUp");
    }

    /** If the instruction gives a value that the method may change: the fields that it may lead into. */
    private long changeable(int index) {
        Operands.Value value = site.operands.output(index);
        return value != null && !unfinished.contains(value) && changedGroups.contains(group(value))
                ? fieldsOf(value, -1)
                : 0;
    }

    /** A call on the object itself ties its arguments only for other instructions. */
    private long fieldsOf(Object value, int asker) {
        return ties.stream()
                .filter(tie -> tie.instruction != asker && group(tie.value).equals(group(value)))
                .mapToLong(Tie::fields)
                .reduce(0, (some, more) -> some | more);
    }

    private void follow(int index) {
        switch (site.listing.at(index)) {
            case LoadInstruction load
            when load.typeKind() == TypeKind.REFERENCE -> {
                join(result(index), load.slot());
                if (unfinished.contains(load.slot())) {
                    unfinished.add(site.operands.output(index));
                }
            }
            case StoreInstruction store
            when store.typeKind() == TypeKind.REFERENCE -> {
                Operands.Value value = site.operands.input(index, 0);
                join(operand(index, 0), store.slot());
                if (unfinished.contains(value) && value.consumers.stream().noneMatch(i -> i < index && constructs(i))) {
                    unfinished.add(store.slot());
                }
            }
            case NewObjectInstruction _ -> unfinished.add(site.operands.output(index));
            case TypeCheckInstruction check
            when check.opcode() == Opcode.CHECKCAST -> join(result(index), operand(index, 0));
            case ArrayLoadInstruction load
            when load.typeKind() == TypeKind.REFERENCE -> join(result(index), operand(index, 0));
            case ArrayStoreInstruction store -> {
                join(operand(index, 0), store.typeKind() == TypeKind.REFERENCE ? operand(index, 2) : null);
                changes(index, operand(index, 0));
            }
            case FieldInstruction access
            when access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.PUTFIELD -> field(index, access);
            case InvokeInstruction call -> call(index, call);
            case InvokeDynamicInstruction lambda -> meet(index, lambda.typeSymbol(), 0, true);
            case null, default -> {}
        }
        Operands.Value value = site.operands.output(index);
        if (site.frameSlot < 0 && value != null && value.isThis) {
            tie(index, value, ALL); // an inner object leads to its outer one
        }
    }

    private void field(int index, FieldInstruction access) {
        boolean puts = access.opcode() == Opcode.PUTFIELD;
        Object value =
                site.owner.hierarchy.isImmutable(access.typeSymbol()) ? null : puts ? operand(index, 1) : result(index);
        ClassInfo.FieldInfo field = FieldSites.shareableField(site, index, access);
        if (field != null) {
            tie(index, value, FieldSites.mask(site.owner.hierarchy, field, false));
        } else {
            join(value, operand(index, 0));
            changes(index, puts ? operand(index, 0) : null);
        }
    }

    private void call(int index, InvokeInstruction call) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String owner = call.owner().asInternalName();
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        boolean onShared = !isStatic && hierarchy.isShared(owner);
        boolean onSelf = !isStatic
                && ((site.frameSlot >= 0 && site.operands.input(index, 0).isThis)
                        || (onShared && hierarchy.isSubtype(site.owner.info.name(), owner)));
        if (onShared && !onSelf) {
            return; // all goes as copies
        }
        Object group = meet(index, call.typeSymbol(), isStatic ? 0 : 1, hierarchy.isWoven(owner));
        if (onSelf) {
            tie(index, group, ALL);
        }
        changes(index, onlyReads(call) ? null : group);
    }

    /** Joins a call's operands and result, and returns one of them. {@code woven} code can make use of {@code this}. */
    private @Nullable Object meet(int index, MethodTypeDesc type, int receivers, boolean woven) {
        Object group = receivers == 0 ? null : operand(index, 0);
        int slot = receivers;
        for (ClassDesc parameter : type.parameterList()) {
            Operands.Value argument = site.operands.input(index, slot);
            if (argument.isThis && woven) {
                tie(site.listing.size(), argument, ALL);
                group = join(group, argument);
            } else if (!parameter.isPrimitive()) {
                group = join(group, operand(index, slot));
            }
            slot += TypeKind.from(parameter).slotSize();
        }
        return join(group, result(index));
    }

    /** A lock is saved with no holder, so using one changes nothing. */
    private static boolean onlyReads(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (!owner.startsWith("java/") || owner.startsWith("java/util/function/") || name.startsWith("forEach")) {
            return false;
        }
        return owner.startsWith("java/util/concurrent/locks/")
                || owner.equals(Names.OBJECT)
                || Use.onlyReads(name)
                || Use.givesView(name)
                || (Uses.readsArguments(owner, name) && !name.endsWith("All"));
    }

    private void tie(int index, @Nullable Object value, long fields) {
        if (value != null) {
            ties.add(new Tie(index, value, fields));
        }
    }

    private void changes(int index, @Nullable Object value) {
        if (value != null) {
            changers.put(index, value);
        }
    }

    private @Nullable Object operand(int index, int slot) {
        return mutable(site.operands.input(index, slot));
    }

    private @Nullable Object result(int index) {
        return mutable(site.operands.output(index));
    }

    /** Values that paths have merged all count as one. */
    private @Nullable Object mutable(Operands.@Nullable Value value) {
        if (value == null
                || (value.isThis && site.frameSlot >= 0)
                || (value.type != null && site.owner.hierarchy.isImmutable(value.type))) {
            return null;
        }
        return value.lost || !produced.contains(value) ? join(value, UNKNOWN) : value;
    }

    private @Nullable Object join(@Nullable Object one, @Nullable Object other) {
        if (one != null && other != null && !group(one).equals(group(other))) {
            groups.put(group(one), group(other));
        }
        return one != null ? one : other;
    }

    private Object group(Object member) {
        Object group = member;
        for (Object next; (next = groups.get(group)) != null; ) {
            group = next;
        }
        groups.replace(member, group);
        return group;
    }
}
