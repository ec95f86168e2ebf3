package dev.weft.weave.rewrite;

import dev.weft.objects.StaticLambdas;
import dev.weft.objects.shared.Operation;
import dev.weft.values.naming.Captures;
import dev.weft.weave.analysis.CallsToSelf;
import dev.weft.weave.analysis.ChangedProperties;
import dev.weft.weave.analysis.InlinedThis;
import dev.weft.weave.analysis.PartsOfSelf;
import dev.weft.weave.analysis.Polls;
import dev.weft.weave.code.Boxing;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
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
import java.util.stream.IntStream;

/** The start of a method or a lambda that may belong to a shared object, which sends the call where it must run. */
final class Prologues {
    private static final Set<String> TASK_METHODS = Names.words("run call get compute exec");

    private Prologues() {}

    static void write(WovenMethod site) {
        if (StaticLambdas.isBody(site.method)) {
            staticLambda(site);
        }
        if (site.is(ClassFile.ACC_STATIC)
                || onlyForwards(site)
                || site.isNamed(Names.CONSTRUCTOR)
                || site.isNamed("finalize")) {
            return;
        }
        if (isTask(site)) {
            task(site);
        }
        if (site.owner.shareable && !isDetachedLambda(site)) {
            method(site);
        } else if (site.owner.shareable && mayGetAPart(site, 0)) {
            lambdaWithAHelper(site);
        } else if (site.owner.shareable || !site.owner.pathToOuter.isEmpty()) {
            companion(site);
        }
    }

    /** A bridge to another method of the object leaves the prologue to that. Kotlin also has bridges to static methods. */
    private static boolean onlyForwards(WovenMethod site) {
        return site.is(ClassFile.ACC_BRIDGE)
                && IntStream.range(0, site.listing.size())
                        .noneMatch(i -> site.listing.is(i, Opcode.INVOKESTATIC)
                                && site.operands.inputs(i).stream().anyMatch(input -> input.isThis));
    }

    /** A body that has no prologue to send it may run outside its object, so its calls on that object say so. So do an inlined method's,
     * and a read of a property that is to be changed. */
    static void beforeCall(WovenMethod site, int index, InvokeInstruction call) {
        if (InlinedThis.isCalled(site.owner.hierarchy, site.owner.model, site.listing, site.operands, index)) {
            int[] slots = site.storeArguments(call.typeSymbol());
            if (call.opcode() == Opcode.INVOKESTATIC) {
                site.code.aload(slots[0]);
            } else {
                site.code.dup();
            }
            site.code.dup();
            site.hook("callingSelf");
            site.hook("changingProperty");
            site.loadArguments(call.typeSymbol(), slots);
            return;
        }
        markInlinedThis(site, index, call);
        if (mayRunOutside(site)
                && CallsToSelf.copiesSomething(site.owner.hierarchy, site.listing, site.operands, index, call)) {
            int[] slots = site.storeArguments(call.typeSymbol());
            site.code.dup();
            site.hook("callingSelf");
            site.loadArguments(call.typeSymbol(), slots);
        }
        if (ChangedProperties.isGetter(site.owner.hierarchy, site.owner.model, site.listing, site.operands, index)) {
            site.code.dup();
            site.hook("changingProperty");
        }
    }

    /** The code to which an inlined method gives its object gets a handle like a callback's, whose calls are known wherever they are. */
    private static void markInlinedThis(WovenMethod site, int index, InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol();
        for (int i = 0; i < type.parameterCount(); i++) {
            if (InlinedThis.isPassed(site.owner.hierarchy, site.owner.model, site.listing, site.operands, index, i)) {
                int[] slots = site.storeArguments(type);
                site.loadClass(site.owner.model.thisClass().asSymbol()).aload(slots[i]);
                site.hook("inlinedThis");
                site.code.checkcast(type.parameterType(i)).astore(slots[i]);
                site.loadArguments(type, slots);
            }
        }
    }

    /** A bridge, or Kotlin's stub for default arguments, only stands for its caller. */
    private static boolean mayRunOutside(WovenMethod site) {
        return site.frameSlot < 0
                && !site.is(ClassFile.ACC_BRIDGE)
                && !(site.owner.shareable && site.isNamed(Names.CONSTRUCTOR))
                && !DefaultsSites.isStub(site);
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
        return !mayGetAPartItself(site, 0);
    }

    private static boolean mayGetAPartItself(WovenMethod site, int self) {
        return PartsOfSelf.mayGetOneItself(site.owner.hierarchy, site.listing, site.operands, self);
    }

    /** {@code if (frameOf(this) == null && !mustStay(this, arguments)) return call(this, key, arguments);} */
    private static void lambdaWithAHelper(WovenMethod site) {
        Label here = site.code.newLabel();
        site.code.aload(0);
        site.hook("frameOf");
        site.code.ifnonnull(here);
        stayIfNeeded(site, 0, here);
        site.code.aload(0).loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
        finish(site, "call", here);
    }

    /** {@code if (mustStay(outer, arguments)) goto here;} */
    private static void stayIfNeeded(WovenMethod site, int outer, Label here) {
        site.code.aload(outer);
        Boxing.arguments(site.code, site.method.methodTypeSymbol());
        site.hook("mustStay");
        site.code.ifne(here);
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
        site.owner.pathToOuter.follow(code);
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
            code.ifeq(home);
            if (!mayGetAPartItself(site, 0)) {
                stayIfNeeded(site, outer, home);
            }
            code.aload(outer).loadConstant(site.owner.desc);
            code.loadConstant(Polls.signature(site.method)).aload(0);
            finish(site, "callInner", home);
        }
    }

    /**
     * The lambda bodies of Kotlin and Scala 2 are static, and take their object, or an inner object of that, as an argument. One
     * that may get a part is sent to the object. Any other runs where it is called, so that its arguments are not copied.
     */
    private static void staticLambda(WovenMethod site) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String host = site.owner.info.name();
        int own = site.owner.shareable ? Captures.parameterForThis(site.method) : -1;
        int around =
                own >= 0 ? own : Captures.parameterForThis(site.method, type -> leadsToItsObject(site.owner, type));
        int index = around >= 0
                ? around
                : Captures.parameterForThis(
                        site.method, type -> type.isClassOrInterface() && hierarchy.isShareable(Names.of(type)));
        if (index < 0 || site.owner.model.majorVersion() < ClassFile.JAVA_7_VERSION) {
            return;
        }
        CodeBuilder code = site.code;
        int self = code.parameterSlot(index);
        boolean needsItItself = needsItsObject(site, self);
        boolean needsItsObject = needsItItself || mayGetAPart(site, self);
        Label here = code.newLabel();
        if (needsItsObject
                && own >= 0
                && Operation.isKotlinLambda(
                        site.method.methodName().stringValue(),
                        site.method.flags().flagsMask())) {
            // Such a body is an operation of the shared class, which nodes of every level have.
            code.aload(self);
            site.hook("frameOf");
            code.ifnonnull(here);
            if (!needsItItself) {
                stayIfNeeded(site, self, here);
            }
            code.aload(self);
            code.loadConstant(Operation.methodKey(host, Polls.signature(site.method)));
            finish(site, "call", here);
            return;
        }
        String type = Names.of(site.method.methodTypeSymbol().parameterType(index));
        int outer = site.newLocal(TypeKind.REFERENCE);
        Label notLive = code.newLabel();
        code.aload(self).ifnull(here).aload(self);
        if (!hierarchy.isShareable(type)) {
            OuterPath.of(hierarchy, hierarchy.info(type), host).follow(code);
        }
        code.dup().astore(outer);
        site.hook("isOutside");
        code.ifeq(notLive).aload(outer).loadConstant(handle(site)).aconst_null();
        finish(site, "inside", notLive);
        if (needsItsObject) {
            code.aload(outer);
            site.hook(around >= 0 ? "sendsLambda" : "sendsCopiedLambda");
            code.ifeq(here);
            if (!needsItItself || around < 0) {
                stayIfNeeded(site, outer, here);
            }
            code.aload(outer).loadConstant(site.owner.desc).loadConstant(Polls.signature(site.method));
            finish(site, "callLambda", here);
        } else {
            code.labelBinding(here);
        }
    }

    /** Whether a {@code this} of that type is, or is inside, the shareable object in whose source the host's code was written. */
    private static boolean leadsToItsObject(WovenClass host, ClassDesc type) {
        if (!type.isClassOrInterface()) {
            return false;
        }
        String name = Names.of(type);
        return OuterPath.isWrittenIn(host.info.name(), name)
                && (host.hierarchy.isShareable(name)
                        || !OuterPath.of(host.hierarchy, host.hierarchy.info(name), host.info.name())
                                .isEmpty());
    }

    private static boolean needsItsObject(WovenMethod site, int self) {
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof FieldInstruction read
                    && read.opcode() == Opcode.GETFIELD
                    && site.owner.hierarchy.isShareable(read.owner().asInternalName())
                    && !site.owner.hierarchy.isImmutable(read.typeSymbol())
                    && site.listing.at(site.operands.producer(i, 0)) instanceof LoadInstruction load
                    && load.slot() == self) {
                return true;
            }
        }
        return mayGetAPartItself(site, self);
    }

    private static MethodHandleDesc handle(WovenMethod site) {
        return MethodHandleDesc.ofMethod(
                site.is(ClassFile.ACC_STATIC)
                        ? (site.owner.info.isInterface()
                                ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
                                : DirectMethodHandleDesc.Kind.STATIC)
                        : site.owner.info.isInterface()
                                ? DirectMethodHandleDesc.Kind.INTERFACE_SPECIAL
                                : DirectMethodHandleDesc.Kind.SPECIAL,
                site.owner.desc,
                site.method.methodName().stringValue(),
                site.method.methodTypeSymbol());
    }

    static void finish(WovenMethod site, String hook, Label here) {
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
