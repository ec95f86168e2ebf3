package dev.weft.weave.rewrite;

import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.Use;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.analysis.Uses;
import dev.weft.weave.code.Boxing;
import dev.weft.weave.code.Names;
import dev.weft.weave.code.Targets;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Weaves field instructions: notes what a frame may have changed, and turns access to another object into a call. */
final class FieldSites {
    private static final long ALL = -1;

    private FieldSites() {}

    /** Notes once what the elements in this range would each note for their reads. */
    static void noteReads(WovenMethod site, int from, int to) {
        for (int i = from; i <= to; i++) {
            if (site.listing.at(i) instanceof FieldInstruction access && !isPut(access)) {
                note(site, i, access, false);
            }
        }
    }

    static void weave(WovenMethod site, int index, FieldInstruction access) {
        if (isUnknown(site, access)) {
            Targets.copy(site.code, access);
            site.hook("usingUnknownField");
        }
        long searched = isPut(access) || !site.readsNoted ? note(site, index, access, true) : 0;
        TransientSites.before(site, index, access);
        if (setsConstant(site, access)) {
            site.code
                    .dup()
                    .loadConstant(site.owner.desc)
                    .loadConstant(access.name().stringValue());
            site.hook("constant");
            if (site.owner.hierarchy.isBesideShared(site.owner.info.name())) {
                site.code
                        .dup()
                        .loadConstant(site.owner.desc)
                        .loadConstant(access.name().stringValue());
                site.hook("ownConstant");
            }
        }
        FieldInfo field = shareableField(site, index, access);
        if (field == null || isOwn(site, index)) {
            if (field != null && isPut(access) && field.isState()) {
                assign(site, access, field, site.frameSlot);
            } else {
                site.code.with(access);
            }
            if (searched != 0) {
                site.code.dup().aload(site.frameSlot).loadConstant(searched);
                site.hook("searched");
            }
        } else if (isPut(access)) {
            put(site, access, field);
        } else {
            get(
                    site,
                    access,
                    field,
                    mask(site.owner.hierarchy, field),
                    new Uses(site.listing, site.operands).of(index));
        }
        TransientSites.after(site, index, access);
    }

    /** Whether no class file declares this instance field. Its class may yet be made, and be shared. */
    private static boolean isUnknown(WovenMethod site, FieldInstruction access) {
        String owner = access.owner().asInternalName();
        // A constructor may set its own field before any hook can be given its object, and hidden classes share names.
        boolean isOwn = owner.equals(site.owner.info.name())
                && site.owner.model.fields().stream()
                        .anyMatch(field -> field.fieldName().equals(access.name()));
        return !isStatic(access)
                && !isOwn
                && site.owner.hierarchy.field(owner, access.name().stringValue()) == null;
    }

    /** Whether the value may be a sentinel. A class file older than Java 5 cannot name its own class. */
    private static boolean setsConstant(WovenMethod site, FieldInstruction access) {
        return access.opcode() == Opcode.PUTSTATIC
                && !access.typeSymbol().isPrimitive()
                && site.isNamed(Names.INITIALISER)
                && access.owner().name().equalsString(site.owner.info.name())
                && !site.owner.superclass().equals("java/lang/Enum")
                && site.owner.model.majorVersion() >= ClassFile.JAVA_5_VERSION;
    }

    /**
     * Writes what needs no operand: exposure, and the mark for a field of the frame's own body. If the caller will have
     * the field's value and the mark depends on that, returns the mask instead.
     */
    private static long note(WovenMethod site, int index, FieldInstruction access, boolean willHaveValue) {
        FieldInfo field = shareableField(site, index, access);
        if ((field != null ? !field.isState() : isStatic(access) && exposes(site, access))
                && !LineSites.isSilentRead(site, index, access)) {
            site.expose();
            LineSites.afterExposure(site, access);
        }
        if (isOfMutableEnum(site, access)) {
            site.hook("usingEnumField");
        }
        if (field == null || !isOwn(site, index) || isPut(access)) {
            return 0;
        }
        if (isAssignable(field)) {
            boolean locks = MonitorSites.locksShareable(site.owner, site.method);
            site.code.aload(site.frameSlot).loadConstant(locks ? 0 : site.owner.hierarchy.mask(field));
            site.hook("looked");
        }
        long mask = mask(site.owner.hierarchy, field);
        if (mask == 0) {
            noteValue(site, field, site.frameSlot);
            return 0;
        }
        ReadOnlyAccess.Verdict verdict = ReadOnlyAccess.of(site, index);
        if (verdict == ReadOnlyAccess.Verdict.LOOKUP && willHaveValue) {
            return mask;
        }
        if (verdict == ReadOnlyAccess.Verdict.MAY_CHANGE && willHaveValue && isOnlyFilled(site, index)) {
            // The mark goes with the store, since working out the element may release the monitor.
            Objects.requireNonNull(site.operands.output(index)).consumers.stream()
                    .filter(consumer -> site.listing.at(consumer) instanceof ArrayStoreInstruction)
                    .forEach(store -> site.fills.put(store, mask));
            verdict = ReadOnlyAccess.Verdict.HARMLESS;
        }
        site.code.aload(site.frameSlot).loadConstant(mask);
        site.hook(
                verdict != ReadOnlyAccess.Verdict.HARMLESS
                        ? givesNoPlace(site, index, field.type()) ? "reachedElements" : "reached"
                        : isUsedOnce(site, index) ? "readOnlyOnce" : "readOnly");
        return 0;
    }

    /** For a field that leads to no part. A copy of a number, of an enum's constant or of a handle is as good as the original. */
    private static void noteValue(WovenMethod site, FieldInfo field, int frameSlot) {
        Hierarchy hierarchy = site.owner.hierarchy;
        if (!field.type().isPrimitive()
                && !hierarchy.info(Names.of(field.type())).is(ClassFile.ACC_ENUM)
                && !hierarchy.isShared(Names.of(field.type()))) {
            site.code.aload(frameSlot);
            site.hook("usedValue");
        }
    }

    /** A method's name says what it returns only in the JDK's containers. A helper's or a supplier's {@code get} may return an entry. */
    private static boolean givesNoPlace(WovenMethod site, int read, ClassDesc type) {
        Operands.Value value = site.operands.output(read);
        return ReadOnlyAccess.usesOnlyElements(site, read)
                && (value == null
                        || (type.packageName().startsWith("java.util")
                                && !type.packageName().equals("java.util.function"))
                        || value.consumers.stream()
                                .allMatch(consumer -> site.listing.at(consumer) instanceof InvokeInstruction call
                                        && site.owner.hierarchy.isImmutable(
                                                call.typeSymbol().returnType())));
    }

    /** Whether the array is only measured or stored into, and is no operand of a frame that unwinds meanwhile. */
    private static boolean isUsedOnce(WovenMethod site, int read) {
        Operands.Value array = site.operands.output(read);
        return array != null
                && array.consumers.stream()
                        .allMatch(consumer -> (site.fills.containsKey(consumer)
                                        || site.listing.is(consumer, Opcode.ARRAYLENGTH))
                                && IntStream.range(read, consumer).noneMatch(between -> mayUnwind(site, between)));
    }

    /** Any receiver may be a handle, and any of the application's static methods a helper. */
    private static boolean mayUnwind(WovenMethod site, int index) {
        return site.listing.at(index) instanceof InvokeInstruction call
                && (call.opcode() != Opcode.INVOKESTATIC
                        || site.owner.hierarchy.isWoven(call.owner().asInternalName()));
    }

    private static boolean isAssignable(FieldInfo field) {
        return field.isState() && !field.is(ClassFile.ACC_FINAL);
    }

    /** Writes the store, with the field's new value on the stack. The barrier comes first, since the thread may stop there. */
    private static void assign(WovenMethod site, FieldInstruction store, FieldInfo field, int frameSlot) {
        CodeBuilder code = site.code;
        long mask = site.owner.hierarchy.mask(field);
        Label unarmed = code.newLabel();
        code.aload(frameSlot);
        site.hook("reports");
        code.ifeq(unarmed);
        if (TypeKind.from(field.type()).slotSize() == 2) {
            code.dup2();
        } else {
            code.dup();
        }
        Boxing.box(code, field.type());
        code.aload(frameSlot).loadConstant(mask);
        site.hook("assigning");
        code.labelBinding(unarmed);
        if (!site.owner.hierarchy.isImmutable(field.type())) {
            // A local variable may still lead to the value after a release.
            code.aload(frameSlot).loadConstant(mask);
            site.hook("reached");
        } else {
            noteValue(site, field, frameSlot);
        }
        code.aload(frameSlot).loadConstant(mask);
        site.hook("written");
        code.with(store);
        // A dead holder's stores are undone, so a synchronized method needs no second look at its own.
        if (frameSlot != site.frameSlot || !MonitorSites.locksShareable(site.owner, site.method)) {
            code.aload(frameSlot).loadConstant(mask);
            site.hook("assigned");
        }
    }

    /** Whether the value is an array that goes straight to loads and stores of primitives, and nowhere else. */
    private static boolean isOnlyFilled(WovenMethod site, int read) {
        Operands.Value array = site.operands.output(read);
        return array != null
                && !array.isLost()
                && array.consumers.stream()
                        .allMatch(consumer -> consumer > read
                                && switch (site.listing.at(consumer)) {
                                    case ArrayStoreInstruction store -> store.typeKind() != TypeKind.REFERENCE;
                                    case ArrayLoadInstruction load -> load.typeKind() != TypeKind.REFERENCE;
                                    case null, default -> false;
                                });
    }

    /** Comes before the barrier of a store into such an array, since a first mark may begin a watch. */
    static void markFill(WovenMethod site, int index) {
        Long mask = site.fills.get(index);
        if (mask != null) {
            site.code.aload(site.frameSlot).loadConstant(mask);
            site.hook("filling");
        }
    }

    /** Whether it is an enum constant's field that can change, or may lead to something that can. */
    private static boolean isOfMutableEnum(WovenMethod site, FieldInstruction access) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String owner = access.owner().asInternalName();
        FieldInfo field = isStatic(access) || !hierarchy.info(owner).is(ClassFile.ACC_ENUM)
                ? null
                : hierarchy.field(owner, access.name().stringValue());
        return field != null && !(field.is(ClassFile.ACC_FINAL) && hierarchy.isImmutable(field.type()));
    }

    private static boolean exposes(WovenMethod site, FieldInstruction access) {
        boolean initialising =
                site.isNamed(Names.INITIALISER) && access.owner().name().equalsString(site.owner.info.name());
        return !initialising && site.owner.purity.exposes(access);
    }

    /** The instance field, if the instruction's object may be shared and can be shown to a hook. */
    static @Nullable FieldInfo shareableField(WovenMethod site, int index, FieldInstruction access) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String owner = access.owner().asInternalName();
        if (isStatic(access)
                || !hierarchy.isWoven(owner)
                || (site.operands.input(index, 0).isThis && !site.initialised)) {
            return null;
        }
        FieldInfo field = hierarchy.field(owner, access.name().stringValue());
        return field != null && hierarchy.isShareable(field.owner()) ? field : null;
    }

    private static boolean isOwn(WovenMethod site, int index) {
        return site.frameSlot >= 0 && site.operands.input(index, 0).isThis;
    }

    private static boolean isStatic(FieldInstruction access) {
        return access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC;
    }

    private static boolean isPut(FieldInstruction access) {
        return access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC;
    }

    /** What a read of the field reaches. A transient field is not saved, but may lead to anything that is. */
    private static long mask(Hierarchy hierarchy, FieldInfo field) {
        if (hierarchy.isImmutable(field.type())) {
            return 0;
        }
        if (field.isState()) {
            return hierarchy.mask(field);
        }
        return field.type().descriptorString().startsWith("Ljava/util/concurrent/locks/") ? 0 : ALL;
    }

    private static void get(WovenMethod site, FieldInstruction access, FieldInfo field, long mask, Use use) {
        CodeBuilder code = site.code;
        Label elsewhere = code.newLabel();
        Label done = code.newLabel();
        code.dup().loadConstant(mask).loadConstant(isAssignable(field) ? site.owner.hierarchy.mask(field) : 0);
        site.hook("readsHere");
        code.ifeq(elsewhere).with(access).goto_(done).labelBinding(elsewhere);
        code.loadConstant(Operation.getterKey(field.owner(), field.name()))
                .loadConstant(mask)
                .loadConstant(use.ordinal());
        site.hook("read");
        Boxing.unbox(code, field.type());
        code.labelBinding(done);
    }

    private static void put(WovenMethod site, FieldInstruction access, FieldInfo field) {
        CodeBuilder code = site.code;
        Label elsewhere = code.newLabel();
        Label done = code.newLabel();
        TypeKind kind = TypeKind.from(field.type());
        int value = site.newLocal(kind);
        int frame = site.newLocal(TypeKind.REFERENCE);
        code.storeLocal(kind, value).dup();
        site.hook("frameOf");
        code.dup().astore(frame).ifnull(elsewhere).loadLocal(kind, value);
        if (field.isState()) {
            assign(site, access, field, frame);
        } else {
            code.with(access);
        }
        code.goto_(done).labelBinding(elsewhere);
        code.loadConstant(Operation.setterKey(field.owner(), field.name())).loadLocal(kind, value);
        Boxing.box(code, field.type());
        site.hook("write");
        code.labelBinding(done);
    }
}
