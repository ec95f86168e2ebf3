package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.stream.Stream;

/**
 * Finds the hand-overs whose outcome the calling code can wait for, so that the task is a part of its call. A task is meant to outlast
 * the call if its future is dropped or goes straight into a field, or if it is scheduled.
 */
public final class KeptFutures {
    private static final String PACKAGE = "java/util/concurrent/";

    private KeptFutures() {}

    /** For a call that is given a task. */
    public static boolean isGivenBy(Hierarchy hierarchy, Listing listing, Operands operands, int index) {
        if (!(listing.at(index) instanceof InvokeInstruction call)
                || call.name().stringValue().startsWith("schedule")) {
            return false;
        }
        String owner = call.owner().asInternalName();
        return call.name().equalsString("invoke")
                || call.name().equalsString("invokeAll")
                || hierarchy.isSubtype(owner, PACKAGE + "CompletionService")
                || hierarchy.isSubtype(owner, PACKAGE + "StructuredTaskScope")
                || (givesAFuture(hierarchy, call) && isKept(hierarchy, listing, operands, index));
    }

    private static boolean givesAFuture(Hierarchy hierarchy, InvokeInstruction call) {
        ClassDesc result = call.typeSymbol().returnType();
        return result.isClassOrInterface()
                && Stream.of("Future", "CompletionStage")
                        .anyMatch(type -> hierarchy.isSubtype(Names.of(result), PACKAGE + type));
    }

    /** A further stage stands for the one that it follows. */
    private static boolean isKept(Hierarchy hierarchy, Listing listing, Operands operands, int producer) {
        Operands.Value future = operands.output(producer);
        return future != null
                && (future.isLost()
                        || future.consumers.stream().anyMatch(use -> switch (listing.at(use)) {
                            case FieldInstruction _ -> false;
                            case StoreInstruction store ->
                                !listing.loadsAfter(use, store.slot()).isEmpty();
                            case TypeCheckInstruction _ -> isKept(hierarchy, listing, operands, use);
                            case InvokeInstruction next
                            when givesAFuture(hierarchy, next) -> isKept(hierarchy, listing, operands, use);
                            case null, default -> true;
                        }));
    }
}
