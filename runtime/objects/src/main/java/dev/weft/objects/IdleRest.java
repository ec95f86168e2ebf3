package dev.weft.objects;

import dev.weft.values.bytecode.Listing;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NopInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a method is sure to return once one of its calls has, and to do nothing on the way that matters to a transaction. When in
 * doubt, it says no.
 *
 * <p>Such a rest has no loop, call or store but to a local, and nothing that can throw. It may box a number, read a field of {@code this},
 * and leave a {@code synchronized} block. A thread can fail even after its commit, so each handler that an error could reach must be as idle.
 */
final class IdleRest {
    private static final Set<Opcode> MAY_THROW =
            Set.of(Opcode.IDIV, Opcode.LDIV, Opcode.IREM, Opcode.LREM, Opcode.ARRAYLENGTH);

    private static final Pattern BOXES = Pattern.compile(
            "(java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double)\\.valueOf|scala/runtime/BoxesRunTime\\.boxTo\\w+)\\([ZBCSIJFD]\\).*");

    private static final Set<String> CONSTANTS = Set.of(
            "java/lang/Boolean.TRUE",
            "java/lang/Boolean.FALSE",
            "kotlin/Unit.INSTANCE",
            "scala/runtime/BoxedUnit.UNIT");

    private final Listing listing;
    private final boolean hasThis;
    private final @Nullable ClassLoader loader;
    private final BitSet seen = new BitSet();
    private final BitSet seenInHandlers = new BitSet();

    private IdleRest(MethodModel method, Listing listing, @Nullable ClassLoader loader) {
        this.listing = listing;
        this.loader = loader;
        hasThis = !method.flags().has(AccessFlag.STATIC)
                && listing.elements.stream().noneMatch(it -> it instanceof StoreInstruction store && store.slot() == 0);
    }

    /** Whether that holds after the call at this index. The loader is that of the method's class. */
    static boolean follows(MethodModel method, Listing listing, int call, @Nullable ClassLoader loader) {
        IdleRest rest = new IdleRest(method, listing, loader);
        return !method.methodName().stringValue().startsWith("<")
                && rest.areHandlersIdle(call)
                && rest.isIdle(call + 1, false);
    }

    /** Whether the method returns null straight after that call. */
    static boolean returnsNull(Listing listing, int call) {
        int next = listing.next(call);
        next = listing.is(next, Opcode.POP) || listing.is(next, Opcode.POP2) ? listing.next(next) : next;
        return listing.is(next, Opcode.ACONST_NULL) && listing.is(listing.next(next), Opcode.ARETURN);
    }

    /** Whether whatever that call throws leaves the method at once. */
    static boolean isUnguarded(Listing listing, int call) {
        return listing.catches.stream().noneMatch(range -> listing.covers(range, call));
    }

    private boolean isIdle(int from, boolean inHandler) {
        BitSet visited = inHandler ? seenInHandlers : seen;
        for (int index = from; !visited.get(index); index++) {
            visited.set(index);
            CodeElement element = listing.at(index);
            if (element == null
                    || (element instanceof Instruction step
                            && !(isIdle(step, index, inHandler) && areHandlersIdle(index)))) {
                return false;
            }
            for (var target : Listing.targets(element)) {
                if (listing.position(target) <= index || !isIdle(listing.position(target), inHandler)) {
                    return false;
                }
            }
            if (element instanceof ReturnInstruction
                    || element instanceof ThrowInstruction
                    || listing.is(index, Opcode.GOTO)) {
                break;
            }
        }
        return true;
    }

    private boolean areHandlersIdle(int index) {
        return listing.catches.stream()
                .filter(range -> listing.covers(range, index) && mayCatchErrors(range))
                .allMatch(range -> isIdle(listing.position(range.handler()), true));
    }

    private boolean mayCatchErrors(ExceptionCatch range) {
        try {
            return range.catchType().isEmpty()
                    || !Exception.class.isAssignableFrom(Class.forName(
                            range.catchType().orElseThrow().asInternalName().replace('/', '.'), false, loader));
        } catch (ClassNotFoundException | LinkageError _) {
            return true;
        }
    }

    private boolean isIdle(Instruction step, int index, boolean inHandler) {
        return switch (step) {
            case LoadInstruction _,
                    StoreInstruction _,
                    IncrementInstruction _,
                    StackInstruction _,
                    ConvertInstruction _,
                    NopInstruction _,
                    TableSwitchInstruction _,
                    LookupSwitchInstruction _,
                    BranchInstruction _,
                    ReturnInstruction _ -> true;
            case ThrowInstruction _ -> inHandler;
            case OperatorInstruction _ -> !MAY_THROW.contains(step.opcode());
            case MonitorInstruction _ -> step.opcode() == Opcode.MONITOREXIT;
            case ConstantInstruction constant ->
                step.opcode() == Opcode.ACONST_NULL
                        || constant.constantValue() instanceof Number
                        || constant.constantValue() instanceof String;
            case InvokeInstruction call ->
                BOXES.matcher(call.owner().asInternalName() + "." + call.name() + call.type())
                        .matches();
            case FieldInstruction access ->
                step.opcode() == Opcode.GETSTATIC
                        ? CONSTANTS.contains(access.owner().asInternalName() + "." + access.name())
                        : step.opcode() == Opcode.GETFIELD && readsOwnValue(access, index);
            default -> false;
        };
    }

    private boolean readsOwnValue(FieldInstruction read, int index) {
        return hasThis
                && listing.at(index - 1) instanceof LoadInstruction load
                && load.slot() == 0
                && (read.typeSymbol().isPrimitive() || read.typeSymbol().equals(ConstantDescs.CD_String));
    }
}
