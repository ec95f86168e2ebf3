package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.Polls;
import dev.weft.weave.code.Names;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells the lambdas that only compute: they change nothing, use no shared object, and run no code that is not seen here. */
final class PureLambdas {
    private static final Pattern VALUES = Pattern.compile(
            "java/(lang/(Math|StrictMath|String|Integer|Long|Float|Double|Short|Byte|Character|Boolean)|math/Big\\w+)");
    private static final Pattern TAKES_VALUES = Pattern.compile("\\(([ZBCSIJFD]|L" + VALUES.pattern() + ";)*\\).*");

    private final WovenClass owner;
    private final Set<String> seen = new HashSet<>();

    private PureLambdas(WovenClass owner) {
        this.owner = owner;
    }

    /** Whether the element makes such a lambda. */
    static boolean makesOne(WovenClass owner, @Nullable CodeElement element) {
        DirectMethodHandleDesc target =
                element instanceof InvokeDynamicInstruction lambda ? LambdaSites.target(lambda) : null;
        return target != null
                && target.owner().isClassOrInterface()
                && new PureLambdas(owner)
                        .isPure(
                                Names.of(target.owner()),
                                target.methodName(),
                                MethodTypeDesc.ofDescriptor(target.lookupDescriptor()));
    }

    private boolean isPure(String type, String name, MethodTypeDesc signature) {
        String method = name + signature.descriptorString();
        if (!owner.hierarchy.isWoven(type)) {
            return VALUES.matcher(type).matches()
                    && TAKES_VALUES.matcher(signature.descriptorString()).matches();
        }
        if (owner.hierarchy.info(type).finalGetters().contains(method)) {
            return !owner.hierarchy.isShareable(type);
        }
        return type.equals(owner.info.name())
                && (!seen.add(method)
                        || owner.listings.entrySet().stream()
                                .anyMatch(each -> isStatic(each.getKey(), method)
                                        && each.getValue().elements.stream().allMatch(this::isPure)));
    }

    private static boolean isStatic(MethodModel candidate, String method) {
        return Polls.signature(candidate).equals(method)
                && (candidate.flags().flagsMask() & (ClassFile.ACC_STATIC | ClassFile.ACC_SYNCHRONIZED))
                        == ClassFile.ACC_STATIC;
    }

    private boolean isPure(CodeElement element) {
        return switch (element) {
            case ArrayStoreInstruction _, MonitorInstruction _, InvokeDynamicInstruction _ -> false;
            case FieldInstruction access ->
                access.opcode() == Opcode.GETSTATIC
                        || (access.opcode() == Opcode.GETFIELD
                                && !owner.hierarchy.isShareable(access.owner().asInternalName()));
            case InvokeInstruction call ->
                isPure(call.owner().asInternalName(), call.name().stringValue(), call.typeSymbol());
            default -> true;
        };
    }
}
