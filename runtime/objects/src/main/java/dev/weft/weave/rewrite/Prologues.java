package dev.weft.weave.rewrite;

import dev.weft.objects.shared.DefaultsStubs;
import dev.weft.objects.shared.Operation;
import dev.weft.values.naming.Captures;
import dev.weft.weave.analysis.CallsToSelf;
import dev.weft.weave.analysis.PartsOfSelf;
import dev.weft.weave.analysis.Polls;
import dev.weft.weave.code.Boxing;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/** The start of a method or a lambda that may belong to a shared object, which sends the call where it must run. */
final class Prologues {
    private static final Set<String> TASK_METHODS = Names.words("run call get compute exec");

    private Prologues() {}

    static void write(WovenMethod site) {
        if (site.is(ClassFile.ACC_STATIC) && site.owner.shareable) {
            kotlinLambda(site);
        }
        if (isDefaultsStub(site)) {
            defaultsStub(site);
        }
        if (site.is(ClassFile.ACC_STATIC | ClassFile.ACC_BRIDGE)
                || site.isNamed(Names.CONSTRUCTOR)
                || site.isNamed("finalize")) {
            return;
        }
        if (isTask(site)) {
            task(site);
        }
        if (site.owner.shareable && !isDetachedLambda(site)) {
            method(site);
        } else if (site.owner.shareable || !site.owner.pathToOuter.isEmpty()) {
            companion(site);
        }
    }

    /** A body that has no prologue to send it may run outside its object, so its calls on that object say so. */
    static void beforeCall(WovenMethod site, int index, InvokeInstruction call) {
        if (mayRunOutside(site)
                && CallsToSelf.copiesSomething(site.owner.hierarchy, site.listing, site.operands, index, call)) {
            int[] slots = site.storeArguments(call.typeSymbol());
            site.code.dup();
            site.hook("callingSelf");
            site.loadArguments(call.typeSymbol(), slots);
        }
    }

    /** A bridge, or Kotlin's stub for default arguments, only stands for its caller. */
    private static boolean mayRunOutside(WovenMethod site) {
        return site.frameSlot < 0
                && !site.is(ClassFile.ACC_BRIDGE)
                && !(site.owner.shareable && site.isNamed(Names.CONSTRUCTOR))
                && !isDefaultsStub(site);
    }

    private static boolean isDefaultsStub(WovenMethod site) {
        return DefaultsStubs.isStub(
                site.method.methodName().stringValue(), site.method.flags().flagsMask());
    }

    /** If a default may be a part of the object: {@code if (sendsDefaults(self)) return call(self, key, arguments);} */
    private static void defaultsStub(WovenMethod site) {
        String served = DefaultsStubs.typeServedBy(site.owner.info.name());
        if (site.method.methodTypeSymbol().parameterList().indexOf(ClassDesc.ofInternalName(served)) != 0
                || !site.owner.hierarchy.isShareable(served)) {
            return;
        }
        String target = DefaultsStubs.targetOf(site.method.methodName().stringValue());
        int last = -1;
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof InvokeInstruction call
                    && call.opcode() != Opcode.INVOKESTATIC
                    && call.name().equalsString(target)) {
                last = i;
            }
        }
        if (last >= 0 && PartsOfSelf.mayGetOneBefore(site.owner.hierarchy, site.listing, site.operands, last)) {
            Label here = site.code.newLabel();
            site.code.aload(0);
            site.hook("sendsDefaults");
            site.code.ifeq(here).aload(0);
            site.code.loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
            finish(site, "call", here);
        }
    }

    private static boolean isTask(WovenMethod site) {
        return site.method.methodTypeSymbol().parameterCount() == 0
                && TASK_METHODS.contains(site.method.methodName().stringValue())
                && !site.owner.shared
                && site.owner.model.majorVersion() >= ClassFile.JAVA_7_VERSION
                && TaskSites.TASKS.stream()
                        .anyMatch(task -> site.owner.hierarchy.isSubtype(site.owner.info.name(), Names.of(task)));
    }

    /** {@code if (isGiven(this)) return perform(this, this method);} */
    private static void task(WovenMethod site) {
        Label here = site.code.newLabel();
        site.code.aload(0);
        site.hook("isGiven");
        site.code.ifeq(here).aload(0).loadConstant(handle(site));
        leave(site, "perform", here);
    }

    /** A lambda that only passes {@code this} around runs where it is called, so its arguments are not copied. */
    private static boolean isDetachedLambda(WovenMethod site) {
        if (!site.is(ClassFile.ACC_SYNTHETIC)
                || !site.method.methodName().stringValue().startsWith("lambda$")) {
            return false;
        }
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof Instruction instruction
                    && (instruction.opcode() == Opcode.GETFIELD || instruction.opcode() == Opcode.PUTFIELD)
                    && site.operands.input(i, 0).isThis) {
                return false;
            }
        }
        return !mayGetAPart(site, 0);
    }

    private static boolean mayGetAPart(WovenMethod site, int self) {
        return PartsOfSelf.mayGetOne(site.owner.hierarchy, site.listing, site.operands, self);
    }

    /** {@code frame = frameIn(identity); if (frame == null) return call(this, key, arguments);} */
    private static void method(WovenMethod site) {
        CodeBuilder code = site.code;
        code.aload(0);
        if (site.owner.info.isInterface()) {
            site.hook("identity");
        } else {
            code.getfield(site.owner.desc, Names.IDENTITY_MEMBER, Names.IDENTITY);
        }
        site.hook("frameIn");
        site.frameSlot = site.newLocal(TypeKind.REFERENCE);
        Label here = code.newLabel();
        code.dup().astore(site.frameSlot).ifnonnull(here);
        code.aload(0).loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
        finish(site, "call", here);
    }

    /**
     * For a lambda or an inner object, which any thread may run: {@code if (isOutside(outer)) return inside(outer, this
     * method, this, arguments);} An inner object's method that may get a part of an outer object elsewhere is sent there.
     */
    private static void companion(WovenMethod site) {
        CodeBuilder code = site.code;
        Label here = code.newLabel();
        int outer = site.newLocal(TypeKind.REFERENCE);
        code.aload(0);
        for (FieldInfo link : site.owner.pathToOuter) {
            code.getfield(ClassDesc.ofInternalName(link.owner()), link.name(), link.type());
        }
        code.dup().astore(outer);
        site.hook("isOutside");
        code.ifeq(here).aload(outer);
        code.loadConstant(handle(site));
        code.aload(0);
        finish(site, "inside", here);
        if (!site.owner.pathToOuter.isEmpty() && mayGetAPart(site, 0)) {
            Label home = code.newLabel();
            code.aload(outer);
            site.hook("isAway");
            code.ifeq(home).aload(outer).loadConstant(site.owner.desc);
            code.loadConstant(Polls.signature(site.method)).aload(0);
            finish(site, "callInner", home);
        }
    }

    /**
     * Kotlin's lambda bodies are static, and take their object as an argument. One that could only be refused elsewhere is
     * sent to that object, as a method is. Any other runs where it is called, so that its arguments are not copied.
     */
    private static void kotlinLambda(WovenMethod site) {
        if (site.owner.info.isInterface()
                || !Operation.isKotlinLambda(
                        site.method.methodName().stringValue(),
                        site.method.flags().flagsMask())) {
            return;
        }
        CodeBuilder code = site.code;
        int index = Captures.parameterForThis(site.method);
        if (index < 0) {
            return;
        }
        int self = code.parameterSlot(index);
        Label here = code.newLabel();
        code.aload(self);
        if (needsItsObject(site, self)) {
            site.hook("frameOf");
            code.ifnonnull(here).aload(self);
            code.loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
            finish(site, "call", here);
        } else {
            site.hook("isOutside");
            code.ifeq(here).aload(self).loadConstant(handle(site)).aconst_null();
            finish(site, "inside", here);
        }
    }

    private static boolean needsItsObject(WovenMethod site, int self) {
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof FieldInstruction read
                    && read.opcode() == Opcode.GETFIELD
                    && !site.owner.hierarchy.isImmutable(read.typeSymbol())
                    && site.listing.at(site.operands.producer(i, 0)) instanceof LoadInstruction load
                    && load.slot() == self) {
                return true;
            }
        }
        return mayGetAPart(site, self);
    }

    private static MethodHandleDesc handle(WovenMethod site) {
        return MethodHandleDesc.ofMethod(
                site.is(ClassFile.ACC_STATIC)
                        ? DirectMethodHandleDesc.Kind.STATIC
                        : site.owner.info.isInterface()
                                ? DirectMethodHandleDesc.Kind.INTERFACE_SPECIAL
                                : DirectMethodHandleDesc.Kind.SPECIAL,
                site.owner.desc,
                site.method.methodName().stringValue(),
                site.method.methodTypeSymbol());
    }

    private static void finish(WovenMethod site, String hook, Label here) {
        Boxing.arguments(site.code, site.method.methodTypeSymbol());
        leave(site, hook, here);
    }

    private static void leave(WovenMethod site, String hook, Label here) {
        MethodTypeDesc type = site.method.methodTypeSymbol();
        site.hook(hook);
        Boxing.unbox(site.code, type.returnType());
        site.code.return_(TypeKind.from(type.returnType())).labelBinding(here);
    }
}
