package dev.weft.weave;

import dev.weft.objects.WasSynchronized;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.Annotation;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one method anew, handing each instruction to the part that knows it. */
final class MethodWeaver {
    final WovenClass owner;
    final MethodModel method;
    final Listing listing;
    final Operands operands;
    final PrivateLocals locals;
    final CodeBuilder code;

    /** The local that holds the {@link dev.weft.thread.Frame} in which {@code this} is the body, or -1. */
    int frameSlot = -1;

    /** False in a constructor until it has called another: till then {@code this} cannot be passed to a hook. */
    boolean initialised;

    /** True while writing a tight loop whose reads have been noted before it, where the JIT can keep them out. */
    boolean readsNoted;

    /** Array stores still to be written that change a field of the frame's body, with that field's mask. */
    final Map<Integer, Long> fills = new HashMap<>();

    /** The local that says whether this run of the method has exposed its thread. */
    private final int exposedSlot;

    private int nextSlot;

    private MethodWeaver(WovenClass owner, MethodModel method, Listing listing, CodeBuilder code) {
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

    static void weave(WovenClass owner, ClassBuilder builder, MethodModel method, Listing listing) {
        int flags = method.flags().flagsMask();
        boolean locks = MonitorSites.locksShareable(owner, method);
        if (locks) {
            flags &= ~ClassFile.ACC_SYNCHRONIZED;
        }
        builder.withMethod(method.methodName(), method.methodType(), flags, copy -> {
            for (MethodElement element : method) {
                if (element instanceof CodeModel) {
                    copy.withCode(code -> new MethodWeaver(owner, method, listing, code).write());
                } else if (!(element instanceof AccessFlags)) {
                    copy.with(element);
                }
            }
            if (locks) {
                List<Annotation> annotations = new ArrayList<>();
                method.findAttribute(Attributes.runtimeVisibleAnnotations())
                        .ifPresent(own -> annotations.addAll(own.annotations()));
                annotations.add(Annotation.of(Names.desc(WasSynchronized.class)));
                copy.with(RuntimeVisibleAnnotationsAttribute.of(annotations));
            }
        });
    }

    /** Ends the initialiser of a shared class. */
    static void checkClass(WovenClass owner, CodeBuilder code) {
        code.loadConstant(owner.desc).loadConstant(owner.refusal == null ? ConstantDescs.NULL : owner.refusal);
        Names.hook(code, "initialised");
    }

    private void write() {
        for (CodeElement element : listing.elements) {
            if (element instanceof LineNumber first) {
                code.lineNumber(first.line());
                break;
            }
        }
        code.iconst_0().istore(exposedSlot);
        Label initialiser = beginInitialiser();
        Prologues.write(this);
        TaskSites.begin(this);
        if (isNamed("$deserializeLambda$")) {
            owner.lambdas.unbridge(this);
        }
        if (owner.recursive.contains(Polls.signature(method))) {
            hook("pollInRecursion");
        }
        BitSet polls = isNamed(Names.INITIALISER) ? new BitSet() : Polls.ordinary(listing);
        BitSet handlers = isNamed(Names.INITIALISER) ? new BitSet() : Polls.inHandlers(listing);
        Map<Integer, Integer> loops = Polls.tightLoops(listing);
        ChangeSites changes = new ChangeSites(this, loops);
        HandlerSites guards = new HandlerSites(this);
        UpdateSites updates = new UpdateSites(this);
        MonitorSites monitors = new MonitorSites(this);
        monitors.begin();
        SignalSites signals = new SignalSites(this);
        WorkerSites workers = new WorkerSites(this);
        int loopEnd = -1;
        for (int i = 0; i < listing.size(); i++) {
            if (loops.containsKey(i)) {
                loopEnd = loops.get(i);
                FieldSites.noteReads(this, i, loopEnd);
            }
            readsNoted = i <= loopEnd;
            if (handlers.get(i)) {
                hook("pollInHandler");
            }
            if (polls.get(i)) {
                hook("poll");
            }
            signals.before(i);
            changes.before(i);
            workers.before(i);
            updates.before(i);
            guards.before(i);
            if (!monitors.weave(i)) {
                weave(i);
            }
            guards.after(i);
            updates.after(i);
            changes.after(i);
            workers.after(i);
        }
        monitors.end();
        if (initialiser != null) {
            Label handler = code.newBoundLabel();
            hook("initialiserEnds");
            code.athrow().exceptionCatchAll(initialiser, handler, handler);
        }
    }

    /** Returns where the initialiser's own code starts, or null in any other method. */
    private @Nullable Label beginInitialiser() {
        if (!isNamed(Names.INITIALISER)) {
            return null;
        }
        code.loadConstant(Names.dotted(owner.info.name()));
        hook("initialiserBegins");
        return code.newBoundLabel();
    }

    private void weave(int index) {
        CodeElement element = listing.elements.get(index);
        switch (element) {
            case FieldInstruction access -> FieldSites.weave(this, index, access);
            case ArrayStoreInstruction store -> FieldSites.weave(this, index, store);
            case InvokeInstruction call -> CallSites.weave(this, index, call);
            case InvokeDynamicInstruction site -> owner.lambdas.weave(code, site);
            case NewObjectInstruction made
            when IdentitySites.STAND_INS.containsKey(made.className().asInternalName()) ->
                code.new_(IdentitySites.STAND_INS.get(made.className().asInternalName()));
            case BranchInstruction branch
            when comparesShared(index, branch.opcode()) -> {
                hook("same");
                code.branch(branch.opcode() == Opcode.IF_ACMPEQ ? Opcode.IFNE : Opcode.IFEQ, branch.target());
            }
            case ReturnInstruction _
            when isNamed(Names.INITIALISER) -> {
                if (owner.shared) {
                    checkClass(owner, code);
                }
                hook("initialiserEnds");
                code.with(element);
            }
            case StackMapTableAttribute _ -> {}
            default -> code.with(element);
        }
    }

    private boolean comparesShared(int index, Opcode opcode) {
        return (opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE)
                && mayBeShared(index, 0)
                && mayBeShared(index, 1);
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
