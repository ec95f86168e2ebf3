package dev.weft.weave.rewrite;

import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.weave.code.Names;
import java.lang.classfile.Opcode;
import java.lang.classfile.PseudoInstruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;

/** Weaves the calls that take and give back a semaphore's permits; see {@code objects.barrier.SemaphorePermits}. */
final class PermitSites {
    private static final String SEMAPHORE = "java/util/concurrent/Semaphore";

    private PermitSites() {}

    /** What an override does to its own semaphore is counted where the override is called. */
    static boolean applies(WovenMethod site, int index, InvokeInstruction call) {
        return movesPermits(site, call)
                && !(site.operands.input(index, 0).isThis
                        && SemaphorePermits.movesPermits(
                                site.method.methodName().stringValue(),
                                site.method.methodType().stringValue()));
    }

    private static boolean movesPermits(WovenMethod site, InvokeInstruction call) {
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
        boolean onSuper = call.opcode() == Opcode.INVOKESPECIAL;
        if (onSuper) {
            site.code.aload(semaphore).iload(count);
            site.hook("permitsOfSuperCall");
            site.code.istore(count);
        }
        boolean releases = call.name().equalsString("release");
        if (releases) {
            site.code.aload(semaphore).iload(count);
            site.hook("releasingPermits");
        }
        site.loadArguments(type, slots);
        switch (onSuper ? "" : call.name().stringValue() + type.descriptorString()) {
            case "acquireUninterruptibly()V" -> site.hook("awaitPermit");
            case "acquireUninterruptibly(I)V" -> site.hook("awaitPermits");
            default -> site.code.with(call);
        }
        if (!releases) {
            // The result is whether it got them, or how many.
            if (TypeKind.from(type.returnType()).asLoadable() == TypeKind.INT) {
                site.code.dup().iload(count).imul().istore(count);
            }
            site.code.aload(semaphore).iload(count).loadConstant(returnOf(site, call));
            site.hook("acquiredPermits");
        }
    }

    /** What the method's handlers do about the permits that this call takes. */
    private static int returnOf(WovenMethod site, InvokeInstruction acquire) {
        int taken = site.listing.elements.indexOf(acquire);
        String field = fieldBefore(site, taken);
        int most = SemaphorePermits.NO_HANDLER;
        for (var range : site.listing.catches) {
            boolean always = range.catchType().isEmpty()
                    && site.listing.position(range.tryEnd()) > taken
                    && !isInAnotherBranch(site, taken, site.listing.position(range.tryStart()));
            most = always ? Math.max(most, SemaphorePermits.CLEANS_UP) : most;
            for (int i = site.listing.position(range.handler());
                    i < site.listing.size() && !(site.listing.at(i) instanceof ThrowInstruction);
                    i++) {
                always &= !(site.listing.at(i) instanceof BranchInstruction);
                if (site.listing.at(i) instanceof InvokeInstruction call
                        && call.name().equalsString("release")
                        && movesPermits(site, call)) {
                    boolean surely = always && field != null && field.equals(fieldBefore(site, i));
                    most = Math.max(most, surely ? SemaphorePermits.ALWAYS_RETURNED : SemaphorePermits.HANDLER);
                }
            }
        }
        return most;
    }

    /** Whether the code after this taking goes straight to a return, or to a jump past that place. */
    private static boolean isInAnotherBranch(WovenMethod site, int taken, int place) {
        for (int i = taken + 1; i < place; i++) {
            if (site.listing.at(i) instanceof BranchInstruction jump) {
                return jump.opcode() == Opcode.GOTO && site.listing.position(jump.target()) > place;
            } else if (site.listing.at(i) instanceof ReturnInstruction) {
                return true;
            } else if (site.listing.is(i, Opcode.TABLESWITCH) || site.listing.is(i, Opcode.LOOKUPSWITCH)) {
                return false;
            }
        }
        return false;
    }

    /** The field from which the call at this index has its receiver, if only plain loads of arguments lie between. */
    private static @Nullable String fieldBefore(WovenMethod site, int call) {
        for (int i = call - 1; i >= 0; i--) {
            switch (site.listing.at(i)) {
                case FieldInstruction read
                when read.typeSymbol().isClassOrInterface()
                        && site.owner.hierarchy.isSubtype(Names.of(read.typeSymbol()), SEMAPHORE) -> {
                    return read.owner().name() + "." + read.name();
                }
                case LoadInstruction load when load.typeKind() != TypeKind.REFERENCE -> {}
                case ConstantInstruction _, PseudoInstruction _ -> {}
                case FieldInstruction read when read.opcode() == Opcode.GETSTATIC -> {}
                case null, default -> {
                    return null;
                }
            }
        }
        return null;
    }
}
