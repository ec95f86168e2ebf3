package dev.weft.weave.rewrite;

import dev.weft.objects.barrier.SemaphorePermits;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;

/** Weaves the calls that take and give back a semaphore's permits; see {@code objects.barrier.SemaphorePermits}. */
final class PermitSites {
    static final String SEMAPHORE = "java/util/concurrent/Semaphore";

    private PermitSites() {}

    static boolean applies(WovenMethod site, InvokeInstruction call) {
        return (call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKESPECIAL)
                && SemaphorePermits.movesPermits(
                        call.name().stringValue(), call.type().stringValue())
                && site.owner.hierarchy.isSubtype(call.owner().asInternalName(), SEMAPHORE);
    }

    /** Writes the call too. No other hook may come between it and this one, since the thread could stop there. */
    static void weave(WovenMethod site, InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol();
        int[] slots = site.storeArguments(type);
        int semaphore = site.newLocal(TypeKind.REFERENCE);
        int count = site.newLocal(TypeKind.INT);
        site.code.dup().astore(semaphore);
        if (slots.length > 0 && type.parameterType(0).equals(ConstantDescs.CD_int)) {
            site.code.iload(slots[0]);
        } else {
            site.code.iconst_1();
        }
        site.code.istore(count);
        boolean releases = call.name().equalsString("release");
        boolean onSuper = call.opcode() == Opcode.INVOKESPECIAL;
        site.code.aload(semaphore);
        if (onSuper) {
            site.loadClass(call.owner().asSymbol());
        } else {
            site.code.aconst_null();
        }
        site.code
                .loadConstant(call.name().stringValue() + type.descriptorString())
                .iload(count);
        site.hook("movingPermits");
        site.code.istore(count);
        if (releases) {
            site.code.aload(semaphore).iload(count);
            site.hook("releasingPermits");
        }
        Label acquired = site.code.newLabel();
        if (onSuper && call.name().equalsString("acquireUninterruptibly")) {
            // The count is above 0 only if the call is to the JDK's own method.
            Label overridden = site.code.newLabel();
            site.code.iload(count).ifle(overridden).iload(count);
            site.hook("awaitPermitsOfSuper");
            site.code.goto_(acquired).labelBinding(overridden);
        }
        site.loadArguments(type, slots);
        switch (onSuper ? "" : call.name().stringValue() + type.descriptorString()) {
            case "acquireUninterruptibly()V" -> site.hook("awaitPermit");
            case "acquireUninterruptibly(I)V" -> site.hook("awaitPermits");
            default -> site.code.with(call);
        }
        site.code.labelBinding(acquired);
        if (!releases) {
            // The result is whether it got them, or how many.
            if (TypeKind.from(type.returnType()).asLoadable() == TypeKind.INT) {
                site.code.dup().iload(count).imul().istore(count);
            }
            site.code.aload(semaphore).iload(count);
            site.hook("acquiredPermits");
        }
    }
}
