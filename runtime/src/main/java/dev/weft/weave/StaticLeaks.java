package dev.weft.weave;

import dev.weft.weave.ClassInfo.FieldInfo;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds where one method may put a field's value in a static, or a static's in a field. Only the running code can tell
 * whether it is that very value and can change, so each such place gets a check.
 */
final class StaticLeaks {
    /** Methods of the JDK's containers that keep their last argument. */
    private static final Set<String> KEEPERS = Names.words("put putIfAbsent add addFirst addLast offer push set");

    /** The value on top of the stack may be what {@code source} reads. */
    private record Leak(FieldInstruction source, FieldInstruction field, FieldInstruction global) {}

    private final MethodWeaver site;
    private final Map<Integer, List<Leak>> leaks = new HashMap<>();

    StaticLeaks(MethodWeaver site) {
        this.site = site;
        if (!site.owner.shareable) {
            return;
        }
        Map<Integer, FieldInstruction> globalSinks = new HashMap<>();
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof FieldInstruction access && isMutable(access)) {
                if (access.opcode() == Opcode.PUTSTATIC) {
                    globalSinks.put(i, access);
                } else if (access.opcode() == Opcode.GETSTATIC) {
                    followStatic(i, access, globalSinks);
                }
            }
        }
        for (int i = 0; !globalSinks.isEmpty() && i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof FieldInstruction field && isState(i, Opcode.GETFIELD)) {
                for (int user : users(i)) {
                    FieldInstruction global = globalSinks.get(user);
                    if (global != null) {
                        add(user, new Leak(field, field, global));
                    }
                }
            }
        }
    }

    /** Writes the checks that go before this instruction. */
    void check(int index) {
        if (!site.initialised) {
            return;
        }
        for (Leak leak : leaks.getOrDefault(index, List.of())) {
            site.code.dup();
            if (leak.source().opcode() == Opcode.GETFIELD) {
                site.code.aload(0);
            }
            site.code
                    .with(leak.source())
                    .aload(0)
                    .loadConstant(name(leak.field()))
                    .loadConstant(name(leak.global()));
            site.hook("sharingWithStatic");
        }
    }

    private void followStatic(int read, FieldInstruction global, Map<Integer, FieldInstruction> globalSinks) {
        for (int user : users(read)) {
            if (site.listing.at(user) instanceof FieldInstruction field && isState(user, Opcode.PUTFIELD)) {
                add(user, new Leak(global, field, global));
            } else if (site.listing.at(user) instanceof InvokeInstruction call && keeps(call)) {
                Operands.Value receiver = site.operands.input(user, 0);
                if (aliases(read).stream().anyMatch(alias -> site.operands.output(alias) == receiver)) {
                    globalSinks.put(user, global);
                }
            }
        }
    }

    private static boolean keeps(InvokeInstruction call) {
        var parameters = call.typeSymbol().parameterList();
        return call.opcode() != Opcode.INVOKESTATIC
                && call.owner().asInternalName().startsWith("java/util/")
                && KEEPERS.contains(call.name().stringValue())
                && !parameters.isEmpty()
                && !parameters.getLast().isPrimitive();
    }

    private boolean isState(int index, Opcode opcode) {
        if (!(site.listing.at(index) instanceof FieldInstruction access)
                || access.opcode() != opcode
                || !site.operands.input(index, 0).isThis) {
            return false;
        }
        FieldInfo field = site.owner.hierarchy.field(
                access.owner().asInternalName(), access.name().stringValue());
        return field != null && field.isState() && isMutable(access);
    }

    private boolean isMutable(FieldInstruction access) {
        return !site.owner.hierarchy.isImmutable(access.typeSymbol());
    }

    private void add(int index, Leak leak) {
        leaks.computeIfAbsent(index, _ -> new ArrayList<>()).add(leak);
    }

    /** The instructions that may take the value that this one makes. */
    private List<Integer> users(int producer) {
        return aliases(producer).stream()
                .flatMap(alias -> consumers(alias).stream())
                .toList();
    }

    /** The producer, and the casts and loads of locals that may give its value again. */
    private Set<Integer> aliases(int producer) {
        Set<Integer> found = new LinkedHashSet<>();
        addAliases(producer, found);
        return found;
    }

    private void addAliases(int producer, Set<Integer> found) {
        if (!found.add(producer)) {
            return;
        }
        for (int consumer : consumers(producer)) {
            Instruction instruction = (Instruction) site.listing.elements.get(consumer);
            if (instruction instanceof StoreInstruction store) {
                site.listing.loadsAfter(consumer, store.slot()).forEach(load -> addAliases(load, found));
            } else if (instruction.opcode() == Opcode.CHECKCAST) {
                addAliases(consumer, found);
            }
        }
    }

    private List<Integer> consumers(int producer) {
        Operands.Value value = site.operands.output(producer);
        return value == null ? List.of() : value.consumers;
    }

    private static String name(FieldInstruction access) {
        return Names.dotted(access.owner().asInternalName()) + "."
                + access.name().stringValue();
    }
}
