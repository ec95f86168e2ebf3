package dev.weft.weave.rewrite;

import dev.weft.objects.shared.DefaultsStubs;
import dev.weft.objects.shared.Operation;
import dev.weft.weave.analysis.KotlinDefaults;
import dev.weft.weave.analysis.KotlinDefaults.Default;
import dev.weft.weave.analysis.KotlinDefaults.Kind;
import dev.weft.weave.analysis.Polls;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Kotlin's stub for default arguments, if one may be a part of its object. The caller works out all that it must, and sends the stub
 * to the object for the rest. A part that the caller itself gets is a guarded copy.
 */
final class DefaultsSites {
    private final WovenMethod site;
    private final CodeBuilder code;
    private final List<Default> defaults;

    /** For each mask's slot, the local that has the bits of the defaults which are left to the object. */
    private final Map<Integer, Integer> left = new LinkedHashMap<>();

    DefaultsSites(WovenMethod site) {
        this.site = site;
        this.code = site.code;
        this.defaults = isForAMethodOfAShareable(site)
                ? KotlinDefaults.of(site.owner.hierarchy, site.listing, site.operands)
                : List.of();
    }

    static boolean isStub(WovenMethod site) {
        return DefaultsStubs.isStub(
                site.method.methodName().stringValue(), site.method.flags().flagsMask());
    }

    /** The stub of an inline function has the body, and no call. */
    private static boolean isForAMethodOfAShareable(WovenMethod site) {
        String served = DefaultsStubs.typeServedBy(site.owner.info.name());
        return isStub(site)
                && site.method.methodTypeSymbol().parameterList().indexOf(ClassDesc.ofInternalName(served)) == 0
                && site.owner.hierarchy.isShareable(served)
                && site.listing.elements.stream()
                        .anyMatch(element -> element instanceof InvokeInstruction call
                                && call.opcode() != Opcode.INVOKESTATIC
                                && call.name().equalsString(target(site)));
    }

    private static String target(WovenMethod site) {
        return DefaultsStubs.targetOf(site.method.methodName().stringValue());
    }

    /** {@code if ((mask & PARTS) != 0 && sendsDefaults(self)) { left = mask & MOVABLE; mask ^= left; }} */
    void begin() {
        if (defaults.stream().noneMatch(one -> one.kind() == Kind.MOVABLE && one.mayGetAPart())) {
            return;
        }
        defaults.forEach(one -> left.computeIfAbsent(one.mask(), _ -> site.newLocal(TypeKind.INT)));
        left.values().forEach(slot -> code.iconst_0().istore(slot));
        Label here = code.newLabel();
        code.iconst_0();
        left.keySet().forEach(mask -> loadMovable(mask, Default::mayGetAPart).ior());
        code.ifeq(here).aload(0);
        site.hook("sendsDefaults");
        code.ifeq(here);
        left.forEach((mask, slot) -> loadMovable(mask, _ -> true)
                .dup()
                .istore(slot)
                .iload(mask)
                .ixor()
                .istore(mask));
        code.labelBinding(here);
    }

    private CodeBuilder loadMovable(int mask, Predicate<Default> counts) {
        int bits = defaults.stream()
                .filter(one -> one.mask() == mask && one.kind() == Kind.MOVABLE && counts.test(one))
                .mapToInt(Default::bit)
                .sum();
        return code.iload(mask).loadConstant(bits).iand();
    }

    void before(int index) {
        boolean mayHaveACopy = false;
        for (Default one : defaults) {
            mayHaveACopy |= one.kind() == Kind.PINNED && one.mayGetAPart();
            if (mayHaveACopy && one.kind() == Kind.PINNED && index > one.from() && index < one.to()) {
                guard(one, index);
            }
        }
        if (!left.isEmpty() && index == site.listing.next(defaults.getLast().to())) {
            send();
        }
    }

    private void guard(Default pinned, int index) {
        if (site.listing.at(index) instanceof InvokeInstruction call
                && site.owner.hierarchy.isShareable(
                        DefaultsStubs.typeServedBy(call.owner().asInternalName()))
                && !site.operands.inputs(index).isEmpty()
                && site.listing.at(site.operands.producer(index, 0)) instanceof LoadInstruction load
                && load.slot() == 0) {
            code.aload(0);
            site.hook("changingProperty");
        } else if (site.listing.at(index) instanceof StoreInstruction store
                && store.typeKind() == TypeKind.REFERENCE
                && store.slot() < pinned.mask()) { // the parameters come before the masks
            code.dup().aload(0).loadConstant(target(site));
            site.hook("gottenDefault");
        }
    }

    /** {@code if (left != 0) { mask = left; return call(self, key, arguments); }} */
    private void send() {
        Label here = code.newLabel();
        code.iconst_0();
        left.values().forEach(slot -> code.iload(slot).ior());
        code.ifeq(here);
        left.forEach((mask, slot) -> code.iload(slot).istore(mask));
        code.aload(0).loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
        Prologues.finish(site, "call", here);
    }
}
