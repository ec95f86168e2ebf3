package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.stream.IntStream;

/** Tells whether a constructor may give its object away. Until it does, the object can be no part of any state. */
public final class Constructors {
    private Constructors() {}

    public static boolean mayLeak(Hierarchy hierarchy, Listing listing, Operands operands) {
        return IntStream.range(0, listing.size())
                .mapToObj(operands::output)
                .filter(value -> value != null && value.isThis)
                .anyMatch(self -> self.consumers.stream().anyMatch(consumer -> switch (listing.at(consumer)) {
                    case FieldInstruction access
                    when access.opcode() != Opcode.PUTSTATIC ->
                        access.opcode() == Opcode.PUTFIELD && operands.input(consumer, 0) != self;
                    case InvokeInstruction call ->
                        !call.name().equalsString(Names.CONSTRUCTOR)
                                || operands.input(consumer, 0) != self
                                || mayLeak(hierarchy, call);
                    case null, default -> true;
                }));
    }

    /** For the call of another constructor of the same object. */
    private static boolean mayLeak(Hierarchy hierarchy, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        if (!hierarchy.isWoven(owner)) {
            return false;
        }
        ClassModel model = hierarchy.wovenModel(owner);
        for (MethodModel method : model == null ? List.<MethodModel>of() : model.methods()) {
            CodeModel code = method.code().orElse(null);
            if (code != null
                    && method.methodName().equalsString(Names.CONSTRUCTOR)
                    && method.methodType().equalsString(call.type().stringValue())) {
                Listing listing = new Listing(code);
                Operands operands = new Operands(call.owner().asSymbol(), method, code, listing);
                return !operands.thisIsFixed || mayLeak(hierarchy, listing, operands);
            }
        }
        return true;
    }
}
