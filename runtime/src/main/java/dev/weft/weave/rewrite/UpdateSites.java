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

/**
 * Brackets the JDK's methods that run the application's code midway: its updates, so that no snapshot finds one half done, and
 * the waits in which a pool's thread helps with other threads' tasks.
 */
final class UpdateSites {
    private static final Set<String> BULK =
            Names.words("sort parallelSort replaceAll removeIf removeAll retainAll addAll putAll");
    private static final Set<String> OF_HEAPS = Names.words("add offer remove poll");
    private static final Set<String> OF_MAPS = Names.words("compute computeIfAbsent computeIfPresent merge");

    private static final String HELPING = "helping";
    private static final Set<String> MAY_HELP = Names.words("""
            get join quietlyJoin quietlyJoinUninterruptibly invoke invokeAll invokeAllUninterruptibly
            invokeAny helpQuiesce awaitQuiescence awaitTermination close""");

    private record Bracket(String hook, int begun, Label start, Label end, Label handler) {}

    private final WovenMethod site;
    private final Map<Integer, Bracket> brackets = new HashMap<>();

    /** Comes before the method's own handlers are written. */
    UpdateSites(WovenMethod site) {
        this.site = site;
        for (int i = 0; i < site.listing.size(); i++) {
            String hook = site.listing.at(i) instanceof InvokeInstruction call ? hookFor(call) : null;
            if (hook != null && (hook.equals(HELPING) || !site.locals.isPrivate(i, 0))) {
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

    private @Nullable String hookFor(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (MAY_HELP.contains(name) && mayBeForkJoin(owner)) {
            return HELPING;
        }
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

    private boolean mayBeForkJoin(String type) {
        if (type.startsWith("java/") && !type.startsWith("java/util/concurrent/")) {
            return false; // this spares reading its class file
        }
        return type.equals("java/util/concurrent/Future")
                || type.equals("java/util/concurrent/ExecutorService")
                || site.owner.hierarchy.isSubtype(type, "java/util/concurrent/ForkJoinTask")
                || site.owner.hierarchy.isSubtype(type, "java/util/concurrent/ForkJoinPool");
    }

    void before(int index) {
        Bracket bracket = brackets.get(index);
        if (bracket != null && site.listing.at(index) instanceof InvokeInstruction call) {
            int[] slots = site.storeArguments(call.typeSymbol());
            if (call.opcode() != Opcode.INVOKESTATIC) {
                site.code.dup();
            } else if (bracket.hook.equals(HELPING)) {
                site.code.aconst_null();
            } else {
                site.code.aload(slots[0]);
            }
            site.hook(bracket.hook);
            site.code.astore(bracket.begun);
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
        site.code.aload(bracket.begun);
        if (bracket.hook.equals(HELPING)) {
            site.hook("helped");
        } else {
            site.code.loadConstant(completed);
            site.hook("updated");
        }
    }
}
