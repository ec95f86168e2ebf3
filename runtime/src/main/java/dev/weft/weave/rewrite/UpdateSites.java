package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brackets the JDK's updates that call the application back midway, so that no snapshot finds one half done. */
final class UpdateSites {
    private static final Set<String> BULK =
            Names.words("sort parallelSort replaceAll removeIf removeAll retainAll addAll putAll");
    private static final Set<String> OF_HEAPS = Names.words("add offer remove poll");
    private static final Set<String> OF_MAPS = Names.words("compute computeIfAbsent computeIfPresent merge");

    private record Bracket(String hook, int frame, Label start, Label end, Label handler) {}

    private final WovenMethod site;
    private final Map<Integer, Bracket> brackets = new HashMap<>();

    /** Comes before the method's own handlers are written. */
    UpdateSites(WovenMethod site) {
        this.site = site;
        for (int i = 0; i < site.listing.size(); i++) {
            String hook = site.listing.at(i) instanceof InvokeInstruction call ? hookFor(call) : null;
            if (hook != null && !site.locals.isPrivate(i, 0)) {
                Bracket bracket = new Bracket(
                        hook,
                        site.newLocal(TypeKind.REFERENCE),
                        site.code.newLabel(),
                        site.code.newLabel(),
                        site.code.newLabel());
                site.code.exceptionCatchAll(bracket.start, bracket.end, bracket.handler);
                brackets.put(i, bracket);
            }
        }
    }

    private static @Nullable String hookFor(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (!owner.startsWith("java/util/") || owner.startsWith("java/util/regex/")) {
            return null;
        }
        if (call.opcode() == Opcode.INVOKESTATIC) {
            boolean ofObjects = call.typeSymbol().parameterCount() > 0
                    && call.typeSymbol().parameterType(0).descriptorString().contains("L");
            return ofObjects && BULK.contains(name) ? "updating" : null;
        }
        if (BULK.contains(name)) {
            return "updating";
        }
        if (OF_HEAPS.contains(name) && (owner.endsWith("Queue") || owner.endsWith("/Collection"))) {
            // One that waits for its turn is not midway, and a snapshot must not wait for it.
            return call.typeSymbol().parameterCount() < 2 ? "updatingHeap" : null;
        }
        return OF_MAPS.contains(name) && owner.endsWith("Map") ? "updatingEntry" : null;
    }

    void before(int index) {
        Bracket bracket = brackets.get(index);
        if (bracket != null && site.listing.at(index) instanceof InvokeInstruction call) {
            int[] slots = site.storeArguments(call.typeSymbol());
            if (call.opcode() == Opcode.INVOKESTATIC) {
                site.code.aload(slots[0]);
            } else {
                site.code.dup();
            }
            site.hook(bracket.hook);
            site.code.astore(bracket.frame);
            site.loadArguments(call.typeSymbol(), slots);
            site.code.labelBinding(bracket.start);
        }
    }

    /** The handler lies in line, so that it is within all of the method's own ranges that the call is in. */
    void after(int index) {
        Bracket bracket = brackets.get(index);
        if (bracket != null) {
            Label done = site.code.newLabel();
            site.code.labelBinding(bracket.end).goto_(done).labelBinding(bracket.handler);
            end(bracket, 0);
            site.code.athrow().labelBinding(done);
            end(bracket, 1);
        }
    }

    private void end(Bracket bracket, int completed) {
        site.code.aload(bracket.frame).loadConstant(completed);
        site.hook("updated");
    }
}
