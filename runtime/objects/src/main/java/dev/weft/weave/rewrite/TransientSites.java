package dev.weft.weave.rewrite;

import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Weaves the uses of transient fields that a load has to rebuild, and the constructors that may change what those hold. */
final class TransientSites {
    /** A comparison finds what is done to these. */
    private static final Pattern COMPARABLE =
            Pattern.compile("java/(lang|text|time|math|beans|util(?!/(zip|jar|prefs)/))/.*|java/nio/\\w+|javax/xml/.*");

    /** These are output, reads or scratch work. Any other name is taken for a setting. */
    private static final Pattern SETS_NOTHING = Pattern.compile(
            "(print|write|append|format|flush|newLine|close|reset|update|digest|doFinal|next|read|get|is|execute|send).*");

    private TransientSites() {}

    static void before(WovenMethod site, int index, FieldInstruction access) {
        if (!mayBeUnset(site, access)) {
            return;
        }
        if (!isPut(access) && isCommanded(site, index, new BitSet())) {
            site.code.dup().loadConstant(access.name().stringValue());
            site.hook("commandingTransient");
        }
        if (!site.isNamed(Names.CONSTRUCTOR) || !site.operands.input(index, 0).isThis) {
            guardTransient(site, access);
        } else if (!isPut(access)) {
            site.code.dup().loadConstant(access.name().stringValue());
            site.hook("readingAtBirth");
        }
    }

    /**
     * Whether the value, or one that the JDK gives from it, gets a call that is made only for its effect, on an object that may keep that
     * where no comparison finds it.
     */
    private static boolean isCommanded(WovenMethod site, int producer, BitSet followed) {
        Operands.Value value = site.operands.output(producer);
        if (value == null || followed.get(producer)) {
            return false;
        }
        followed.set(producer);
        return value.consumers.stream()
                .filter(at -> site.operands.inputs(at).indexOf(value) == 0)
                .anyMatch(at -> switch (site.listing.at(at)) {
                    case TypeCheckInstruction _ -> isCommanded(site, at, followed);
                    case StoreInstruction store ->
                        site.listing.loadsAfter(at, store.slot()).stream()
                                .anyMatch(load -> isCommanded(site, load, followed));
                    case InvokeInstruction call
                    when call.opcode() != Opcode.INVOKESTATIC
                            && mayHideItsState(site, call.owner().asInternalName()) ->
                        (call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
                                        || site.listing.is(site.listing.next(at), Opcode.POP))
                                ? !SETS_NOTHING
                                        .matcher(call.name().stringValue())
                                        .matches()
                                : isCommanded(site, at, followed);
                    case null, default -> false;
                });
    }

    private static boolean mayHideItsState(WovenMethod site, String type) {
        return type.startsWith("java") && !COMPARABLE.matcher(type).matches() && !site.owner.hierarchy.isWoven(type);
    }

    /** Initialisers are assignments that follow each other, so the end of one is where the next begins. */
    static void after(WovenMethod site, int index, FieldInstruction access) {
        if (site.birthSlot < 0 || !isPut(access)) {
            return;
        }
        Operands.Value receiver = site.operands.output(site.listing.next(index));
        String next = receiver != null
                        && receiver.isThis
                        && receiver.consumers.size() == 1
                        && site.listing.at(receiver.consumers.getFirst()) instanceof FieldInstruction following
                        && isPut(following)
                        && mayBeUnset(site, following)
                ? following.name().stringValue()
                : "";
        if (!next.isEmpty() || mayBeUnset(site, access)) {
            site.code.aload(0).aload(site.birthSlot).loadConstant(next);
            site.hook("birthTurnsTo");
        }
    }

    /** Comes where {@code this} can first be passed to a hook in a constructor. */
    static void beginConstructor(WovenMethod site) {
        noteGiven(site);
        if (mayChangeATransient(site)) {
            site.birthSlot = site.birthSlot < 0 ? site.newLocal(TypeKind.REFERENCE) : site.birthSlot;
            site.code.aload(0);
            site.hook("birthBegins");
            site.code.astore(site.birthSlot);
        }
    }

    static void endConstructor(WovenMethod site) {
        if (site.birthSlot >= 0) {
            site.code.aload(0).aload(site.birthSlot);
            site.hook("birthEnds");
        }
    }

    /** Most constructors only assign fields, and need no watching. */
    private static boolean mayChangeATransient(WovenMethod site) {
        List<ClassInfo> chain = site.owner.hierarchy.wovenChain(site.owner.info.name());
        return site.operands.thisIsFixed
                && chain.stream().noneMatch(ClassInfo::writesItself)
                && chain.stream()
                        .flatMap(info -> info.fields().stream())
                        .anyMatch(field -> field.is(ClassFile.ACC_TRANSIENT)
                                && !field.type().isPrimitive())
                && IntStream.range(0, site.listing.size()).anyMatch(index -> mayReachATransient(site, index));
    }

    /** Whether the instruction loads {@code this} to read a transient field, or for code that could. */
    private static boolean mayReachATransient(WovenMethod site, int index) {
        if (!(site.listing.at(index) instanceof LoadInstruction load) || load.slot() != 0) {
            return false;
        }
        Operands.Value self = site.operands.output(index);
        return self == null
                || self.isLost()
                || self.consumers.stream()
                        .anyMatch(consumer -> site.operands.producer(consumer, 0) != index
                                || switch (site.listing.at(consumer)) {
                                    case FieldInstruction access -> !isPut(access) && mayBeUnset(site, access);
                                    case InvokeInstruction call -> !call.name().equalsString(Names.CONSTRUCTOR);
                                    case null, default -> true;
                                });
    }

    /** Reports the transient fields that a constructor sets from its variables, which no load repeats. Some compilers store earlier. */
    private static void noteGiven(WovenMethod site) {
        boolean usesVariable = false;
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof LoadInstruction load) {
                usesVariable |= load.slot() != 0;
            } else if (site.listing.at(i) instanceof FieldInstruction access && isPut(access)) {
                if (usesVariable && mayBeUnset(site, access)) {
                    site.code.aload(0).loadConstant(access.name().stringValue());
                    site.hook("assigningTransient");
                }
                usesVariable = false;
            }
        }
    }

    private static void guardTransient(WovenMethod site, FieldInstruction access) {
        TypeKind kind = TypeKind.from(access.typeSymbol());
        if (isPut(access)) {
            int value = site.newLocal(kind);
            site.code.storeLocal(kind, value).dup().loadConstant(access.name().stringValue());
            site.hook("assigningTransient");
            site.code.loadLocal(kind, value);
        } else {
            site.code.dup().loadConstant(access.name().stringValue());
            site.hook("readingTransient");
        }
    }

    /** Whether it is a transient field that a load has to rebuild. A class that writes itself has those saved. */
    private static boolean mayBeUnset(WovenMethod site, FieldInstruction access) {
        Hierarchy hierarchy = site.owner.hierarchy;
        String owner = access.owner().asInternalName();
        if (!(isPut(access) || access.opcode() == Opcode.GETFIELD) || !hierarchy.isWoven(owner)) {
            return false;
        }
        FieldInfo field = hierarchy.field(owner, access.name().stringValue());
        return field != null
                && field.is(ClassFile.ACC_TRANSIENT)
                && hierarchy.wovenChain(owner).stream().noneMatch(ClassInfo::writesItself);
    }

    private static boolean isPut(FieldInstruction access) {
        return access.opcode() == Opcode.PUTFIELD;
    }
}
