package dev.weft.weave.rewrite;

import dev.weft.values.bytecode.Operands.Value;
import dev.weft.weave.analysis.LineCalls;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the calls of loggers and counters, so that they do not expose their frame. Each becomes
 * {@code if (!hook(receiver, arguments)) the call itself}, and only that call exposes. Reading the logger or the counter does not.
 */
final class LineSites {
    private LineSites() {}

    /** Comes before all other code for the call. Returns the label to bind after all that, if there is one. */
    static @Nullable Label divert(WovenMethod site, int index) {
        if (!(site.listing.at(index) instanceof InvokeInstruction call)) {
            return null;
        }
        boolean isCount = isCount(site, index, call);
        if (!isCount && !isLine(site, index, call)) {
            return null;
        }
        MethodTypeDesc type = call.typeSymbol();
        DirectMethodHandleDesc target = handleOf(call);
        Label itself = site.code.newLabel();
        Label done = site.code.newLabel();
        int[] slots = site.storeArguments(type);
        site.code.dup();
        site.loadArguments(type, slots);
        site.code.invokedynamic(DynamicCallSiteDesc.of(
                Names.bootstrap("linkLine"),
                call.name().stringValue(),
                target.invocationType().changeReturnType(ConstantDescs.CD_boolean),
                target,
                isCount ? 1 : 0,
                site.method.methodName().stringValue(),
                site.owner
                        .model
                        .findAttribute(Attributes.sourceFile())
                        .map(source -> source.sourceFile().stringValue())
                        .orElse(""),
                lineOf(site, index)));
        site.code.ifeq(itself).pop();
        // Nothing uses the result.
        switch (TypeKind.from(type.returnType())) {
            case VOID -> {}
            case LONG -> site.code.lconst_0();
            case REFERENCE -> site.code.aconst_null();
            default -> site.code.iconst_0();
        }
        site.code.goto_(done).labelBinding(itself);
        site.loadArguments(type, slots);
        site.expose();
        return done;
    }

    /** Writes all the code for a call that only asks a logger. False if this is no such call. */
    static boolean weaveQuestion(WovenMethod site, int index) {
        if (!(site.listing.at(index) instanceof InvokeInstruction call)
                || !applies(site, call)
                || !LineCalls.onlyAsks(
                        site.owner.hierarchy, owner(call), call.name().stringValue())) {
            return false;
        }
        DirectMethodHandleDesc target = handleOf(call);
        site.code.invokedynamic(DynamicCallSiteDesc.of(
                Names.bootstrap("linkAside"),
                call.name().stringValue(),
                target.invocationType(),
                target,
                call.opcode() == Opcode.INVOKESTATIC ? 0 : 1));
        return true;
    }

    /** Whether this read of a static or a transient field gives only something to log or count with. */
    static boolean isSilentRead(WovenMethod site, int index, FieldInstruction access) {
        if (access.opcode() != Opcode.GETSTATIC && access.opcode() != Opcode.GETFIELD) {
            return false;
        }
        Value value = site.operands.output(index);
        return LineCalls.isSilent(site.owner.hierarchy, access.typeSymbol())
                || (value != null
                        && !value.isLost()
                        && value.consumers.size() == 1
                        && site.listing.at(value.consumers.getFirst()) instanceof InvokeInstruction call
                        && call.opcode() != Opcode.INVOKESTATIC
                        && site.operands.producer(value.consumers.getFirst(), 0) == index
                        && (isCount(site, value.consumers.getFirst(), call)
                                || isLine(site, value.consumers.getFirst(), call)));
    }

    /** Follows the exposure for any other read of such a field. */
    static void afterExposure(WovenMethod site, FieldInstruction access) {
        if (access.typeSymbol().isClassOrInterface() && LineCalls.isCounter(Names.of(access.typeSymbol()))) {
            site.hook(LineCalls.isMeter(Names.of(access.typeSymbol())) ? "readingMeter" : "readingCounter");
        }
    }

    private static boolean isLine(WovenMethod site, int index, InvokeInstruction call) {
        String name = call.name().stringValue();
        if (!applies(site, call) || call.opcode() == Opcode.INVOKESTATIC) {
            return false;
        }
        return LineCalls.logs(site.owner.hierarchy, owner(call), name, call.typeSymbol())
                || (LineCalls.prints(owner(call), name)
                        && dropsResult(site, index, call)
                        && site.listing.at(site.operands.producer(index, 0)) instanceof FieldInstruction stream
                        && stream.owner().name().equalsString("java/lang/System"));
    }

    /** A counter in a saved field is a part of the state, so only one from a static or a transient field counts. */
    private static boolean isCount(WovenMethod site, int index, InvokeInstruction call) {
        if (!applies(site, call)
                || call.opcode() == Opcode.INVOKESTATIC
                || !LineCalls.counts(owner(call), call.name().stringValue(), call.typeSymbol())
                || !dropsResult(site, index, call)
                || !(site.listing.at(site.operands.producer(index, 0)) instanceof FieldInstruction access)) {
            return false;
        }
        Hierarchy hierarchy = site.owner.hierarchy;
        FieldInfo field =
                hierarchy.field(access.owner().asInternalName(), access.name().stringValue());
        return field != null
                && field.type().equals(call.owner().asSymbol())
                && (field.is(ClassFile.ACC_STATIC)
                        || (field.is(ClassFile.ACC_TRANSIENT)
                                && LineCalls.isMeter(owner(call))
                                && FieldSites.shareableField(site, site.operands.producer(index, 0), access) != null));
    }

    private static boolean dropsResult(WovenMethod site, int index, InvokeInstruction call) {
        TypeKind result = TypeKind.from(call.typeSymbol().returnType());
        int next = site.listing.next(index);
        return result == TypeKind.VOID
                || (result != TypeKind.DOUBLE
                        && result != TypeKind.FLOAT
                        && (site.listing.is(next, Opcode.POP) || site.listing.is(next, Opcode.POP2)));
    }

    /** The libraries' own calls of their loggers are left as they are. */
    private static boolean applies(WovenMethod site, InvokeInstruction call) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String own = site.owner.info.name();
        return call.opcode() != Opcode.INVOKESPECIAL
                && site.owner.model.majorVersion() >= ClassFile.JAVA_7_VERSION
                && !site.isNamed(Names.INITIALISER)
                && site.initialised
                && !LineCalls.isOfLogging(own)
                && !LineCalls.isMeter(own)
                && !LineCalls.isLogger(hierarchy, own)
                && !hierarchy.isShareable(owner(call));
    }

    private static String owner(InvokeInstruction call) {
        return call.owner().asInternalName();
    }

    private static DirectMethodHandleDesc handleOf(InvokeInstruction call) {
        DirectMethodHandleDesc.Kind kind = call.opcode() == Opcode.INVOKESTATIC
                ? call.isInterface() ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC : DirectMethodHandleDesc.Kind.STATIC
                : call.isInterface()
                        ? DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL
                        : DirectMethodHandleDesc.Kind.VIRTUAL;
        return MethodHandleDesc.ofMethod(
                kind, call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol());
    }

    private static int lineOf(WovenMethod site, int index) {
        for (int i = index; i >= 0; i--) {
            if (site.listing.at(i) instanceof LineNumber number) {
                return number.line();
            }
        }
        return -1;
    }
}
