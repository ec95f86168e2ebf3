package dev.weft.weave.rewrite;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.analysis.PrivateLocals;
import dev.weft.weave.code.Names;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.Map;

/** The method that is being woven, as the classes that write its parts share it: its old code, its new code and its locals. */
final class WovenMethod {
    final WovenClass owner;
    final MethodModel method;
    final Listing listing;
    final Operands operands;
    final PrivateLocals locals;
    final CodeBuilder code;

    /** The local that holds the {@link dev.weft.thread.state.Frame} in which {@code this} is the body, or -1. */
    int frameSlot = -1;

    /** The local in which a constructor keeps what {@code birthBegins} gave it, or -1. */
    int birthSlot = -1;

    /** False in a constructor until it has called another: till then {@code this} cannot be passed to a hook. */
    boolean initialised;

    /** True while writing a tight loop whose reads have been noted before it, where the JIT can keep them out. */
    boolean readsNoted;

    /** Array stores still to be written that change a field of the frame's body, with that field's mask. */
    final Map<Integer, Long> fills = new HashMap<>();

    /** The local that says whether this run of the method has exposed its thread. */
    private final int exposedSlot;

    private int nextSlot;

    WovenMethod(WovenClass owner, MethodModel method, Listing listing, CodeBuilder code) {
        CodeModel original = method.code().orElseThrow();
        this.owner = owner;
        this.method = method;
        this.listing = listing;
        this.operands = new Operands(owner.desc, method, original, listing);
        this.locals = new PrivateLocals(listing, operands);
        this.code = code;
        this.nextSlot = ((CodeAttribute) original).maxLocals();
        this.exposedSlot = newLocal(TypeKind.INT);
        this.initialised = !isNamed(Names.CONSTRUCTOR);
    }

    /** Comes before all other code. */
    void begin() {
        code.iconst_0().istore(exposedSlot);
    }

    boolean mayBeShared(int instruction, int slot) {
        return owner.hierarchy.mayBeShared(operands.input(instruction, slot).type);
    }

    boolean isNamed(String name) {
        return method.methodName().equalsString(name);
    }

    boolean is(int flag) {
        return (method.flags().flagsMask() & flag) != 0;
    }

    void hook(String name) {
        Names.hook(code, name);
    }

    /** A class file from before Java 5 has no constants for classes. */
    CodeBuilder loadClass(ClassDesc type) {
        if (owner.model.majorVersion() >= ClassFile.JAVA_5_VERSION) {
            return code.loadConstant(type);
        }
        return code.loadConstant(Names.dotted(type.isArray() ? type.descriptorString() : Names.of(type)))
                .invokestatic(
                        ConstantDescs.CD_Class,
                        "forName",
                        MethodTypeDesc.of(ConstantDescs.CD_Class, ConstantDescs.CD_String));
    }

    void expose() {
        code.iload(exposedSlot);
        hook("expose");
        code.istore(exposedSlot);
    }

    /** Moves a call's arguments from the stack to new locals, and returns those. */
    int[] storeArguments(MethodTypeDesc type) {
        int[] slots = new int[type.parameterCount()];
        for (int i = slots.length - 1; i >= 0; i--) {
            TypeKind kind = TypeKind.from(type.parameterType(i));
            slots[i] = newLocal(kind);
            code.storeLocal(kind, slots[i]);
        }
        return slots;
    }

    void loadArguments(MethodTypeDesc type, int[] slots) {
        for (int i = 0; i < slots.length; i++) {
            code.loadLocal(TypeKind.from(type.parameterType(i)), slots[i]);
        }
    }

    int newLocal(TypeKind kind) {
        nextSlot += kind.slotSize();
        return nextSlot - kind.slotSize();
    }
}
