package dev.weft.weave.rewrite;

import dev.weft.objects.shared.DefaultsStubs;
import dev.weft.objects.shared.Operation;
import dev.weft.values.bytecode.Listing;
import dev.weft.weave.analysis.PartsOfSelf;
import dev.weft.weave.analysis.Polls;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Weaves Kotlin's stub for default arguments. A default that may be a part of the object is <em>put off</em>, and so is one that uses
 * such a parameter. The caller works out the others, which may read its thread-locals and statics. If any that it needs was put
 * off, it then sends the stub to the object, with a mask that has only those.
 */
final class DefaultsSites {
    /** One of the stub's parameters in which a bit says that an argument was left out. */
    private static final class Mask {
        int parts;
        int putOff;

        /** The local that has the bits which this call puts off. */
        int local;
    }

    private final WovenMethod site;
    private final Listing listing;

    /** By their slots. Empty unless a default may be a part. */
    private final Map<Integer, Mask> masks = new LinkedHashMap<>();

    /** Where the stub calls its method. */
    private int call = -1;

    DefaultsSites(WovenMethod site) {
        this.site = site;
        this.listing = site.listing;
        String served = DefaultsStubs.typeServedBy(site.owner.info.name());
        if (isStub(site)
                && site.method.methodTypeSymbol().parameterList().indexOf(ClassDesc.ofInternalName(served)) == 0
                && site.owner.hierarchy.isShareable(served)) {
            findDefaults(DefaultsStubs.targetOf(site.method.methodName().stringValue()));
        }
        if (call < 0 || masks.values().stream().allMatch(mask -> mask.parts == 0)) {
            masks.clear();
        }
    }

    static boolean isStub(WovenMethod site) {
        return DefaultsStubs.isStub(
                site.method.methodName().stringValue(), site.method.flags().flagsMask());
    }

    /** Each default has the form {@code if ((mask & bit) != 0) parameter = ...;} */
    private void findDefaults(String target) {
        BitSet lateParameters = new BitSet();
        for (int i = 0; i < listing.size(); i++) {
            int and = listing.next(listing.next(i));
            if (listing.at(i) instanceof LoadInstruction load
                    && listing.at(listing.next(i)) instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof Integer bit
                    && listing.is(and, Opcode.IAND)
                    && listing.at(listing.next(and)) instanceof BranchInstruction skip) {
                int end = listing.position(skip.target());
                Mask mask = masks.computeIfAbsent(load.slot(), _ -> new Mask());
                boolean isPart = PartsOfSelf.mayGetOneBetween(site.owner.hierarchy, listing, site.operands, i, end);
                mask.parts |= isPart ? bit : 0;
                if (isPart
                        || IntStream.range(i, end)
                                .anyMatch(at -> listing.at(at) instanceof LoadInstruction use
                                        && lateParameters.get(use.slot()))) {
                    mask.putOff |= bit;
                    if (listing.at(listing.previous(end)) instanceof StoreInstruction store) {
                        lateParameters.set(store.slot());
                    }
                }
                i = Math.max(i, end);
            } else if (listing.at(i) instanceof InvokeInstruction invoke
                    && invoke.opcode() != Opcode.INVOKESTATIC
                    && invoke.name().equalsString(target)) {
                call = i;
            }
        }
    }

    /** {@code if ((mask & parts) != 0 && sendsDefaults(self)) { late = mask & putOff; mask ^= late; }} */
    void begin() {
        if (masks.isEmpty()) {
            return;
        }
        CodeBuilder code = site.code;
        Label here = code.newLabel();
        code.iconst_0();
        masks.forEach((slot, mask) -> {
            mask.local = site.newLocal(TypeKind.INT);
            code.iconst_0()
                    .istore(mask.local)
                    .iload(slot)
                    .loadConstant(mask.parts)
                    .iand()
                    .ior();
        });
        code.ifeq(here).aload(0);
        site.hook("sendsDefaults");
        code.ifeq(here);
        masks.forEach((slot, mask) -> {
            code.iload(slot).loadConstant(mask.putOff).iand().istore(mask.local);
            code.iload(slot).iload(mask.local).ixor().istore(slot);
        });
        code.labelBinding(here);
    }

    /** {@code if (late != 0) { mask = late; return call(self, key, arguments); }} */
    void before(int index) {
        if (index != call || masks.isEmpty()) {
            return;
        }
        CodeBuilder code = site.code;
        Label here = code.newLabel();
        code.iconst_0();
        masks.values().forEach(mask -> code.iload(mask.local).ior());
        code.ifeq(here);
        masks.forEach((slot, mask) -> code.iload(mask.local).istore(slot));
        code.aload(0).loadConstant(Operation.methodKey(site.owner.info.name(), Polls.signature(site.method)));
        Prologues.finish(site, "call", here);
    }
}
