package dev.weft.weave;

import dev.weft.objects.Operation;
import dev.weft.objects.Use;
import dev.weft.weave.ClassInfo.FieldInfo;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;

/** Weaves field instructions: notes what a frame may have changed, and turns access to another object into a call. */
final class FieldSites {
    private static final long ALL = -1;

    private FieldSites() {}

    static void weave(MethodWeaver site, int index, FieldInstruction access) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String owner = access.owner().asInternalName();
        if (access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC) {
            boolean initialising = site.isNamed(Names.INITIALISER) && owner.equals(site.owner.info.name());
            if (!initialising && site.owner.purity.exposes(access)) {
                site.expose();
            }
            site.code.with(access);
            return;
        }
        FieldInfo field =
                hierarchy.isWoven(owner) ? hierarchy.field(owner, access.name().stringValue()) : null;
        boolean onThis = site.operands.input(index, 0).isThis;
        if (field == null || !hierarchy.isShareable(field.owner()) || (onThis && !site.initialised)) {
            site.code.with(access);
            return;
        }
        if (!field.isState()) {
            site.expose();
        }
        boolean put = access.opcode() == Opcode.PUTFIELD;
        long mask = mask(hierarchy, field, put);
        if (onThis && site.frameSlot >= 0) {
            if (mask != 0) {
                site.code.aload(site.frameSlot).loadConstant(mask);
                site.hook(put ? "written" : "reached");
            }
            site.code.with(access);
        } else if (put) {
            put(site, access, field, mask);
        } else {
            get(site, access, field, mask, new Uses(site.listing, site.operands).of(index));
        }
    }

    /** A transient field is not saved, but may lead to anything that is. */
    private static long mask(Hierarchy hierarchy, FieldInfo field, boolean put) {
        if (!put && hierarchy.isImmutable(field.type())) {
            return 0;
        }
        if (field.isState()) {
            return hierarchy.mask(field);
        }
        return put || field.type().descriptorString().startsWith("Ljava/util/concurrent/locks/") ? 0 : ALL;
    }

    private static void get(MethodWeaver site, FieldInstruction access, FieldInfo field, long mask, Use use) {
        CodeBuilder code = site.code;
        Label elsewhere = code.newLabel();
        Label done = code.newLabel();
        code.dup().loadConstant(mask);
        site.hook("readsHere");
        code.ifeq(elsewhere).with(access).goto_(done).labelBinding(elsewhere);
        code.loadConstant(Operation.getterKey(field.owner(), field.name()))
                .loadConstant(mask)
                .loadConstant(use.ordinal());
        site.hook("read");
        Boxing.unbox(code, field.type());
        code.labelBinding(done);
    }

    private static void put(MethodWeaver site, FieldInstruction access, FieldInfo field, long mask) {
        CodeBuilder code = site.code;
        Label elsewhere = code.newLabel();
        Label done = code.newLabel();
        TypeKind kind = TypeKind.from(field.type());
        int value = site.newLocal(kind);
        code.storeLocal(kind, value).dup().loadConstant(mask);
        site.hook("writesHere");
        code.ifeq(elsewhere).loadLocal(kind, value).with(access).goto_(done).labelBinding(elsewhere);
        code.loadConstant(Operation.setterKey(field.owner(), field.name())).loadLocal(kind, value);
        Boxing.box(code, field.type());
        site.hook("write");
        code.labelBinding(done);
    }
}
