package dev.weft.weave.rewrite;

import dev.weft.objects.shared.WasSynchronized;
import dev.weft.values.bytecode.Listing;
import dev.weft.weave.analysis.ClassDefining;
import dev.weft.weave.analysis.Polls;
import dev.weft.weave.code.Names;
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
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one method anew, handing each instruction to the part that knows it. */
final class MethodWeaver {
    private final WovenMethod site;
    private final WovenClass owner;
    private final Listing listing;
    private final CodeBuilder code;

    private MethodWeaver(WovenMethod site) {
        this.site = site;
        this.owner = site.owner;
        this.listing = site.listing;
        this.code = site.code;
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
                    copy.withCode(code -> new MethodWeaver(new WovenMethod(owner, method, listing, code)).write());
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
        site.begin();
        Label initialiser = beginInitialiser();
        Prologues.write(site);
        DefaultsSites defaults = new DefaultsSites(site);
        defaults.begin();
        PathSites paths = new PathSites(site);
        paths.begin();
        TaskSites.begin(site);
        if (site.isNamed("$deserializeLambda$")) {
            owner.lambdas.unbridge(site);
        }
        if (owner.recursive.contains(Polls.signature(site.method))) {
            site.hook("pollInRecursion");
        } else if (Polls.mayFork(listing) && !site.isNamed(Names.INITIALISER)) {
            site.hook("pollIfRecursing");
        }
        BitSet polls = site.isNamed(Names.INITIALISER) ? new BitSet() : Polls.ordinary(listing);
        BitSet handlers = site.isNamed(Names.INITIALISER) ? new BitSet() : Polls.inHandlers(listing);
        Map<Integer, Integer> loops = Polls.tightLoops(listing);
        loops.entrySet().removeIf(loop -> usesAnothersField(site, loop.getKey(), loop.getValue()));
        ChangeSites changes = new ChangeSites(site, loops);
        UpdateSites updates = new UpdateSites(site);
        HandlerSites guards = new HandlerSites(site);
        MonitorSites monitors = new MonitorSites(site);
        Label atomic = AtomicSites.begin(site);
        monitors.begin();
        SignalSites signals = new SignalSites(site);
        MergeSites merges = new MergeSites(site);
        int loopEnd = -1;
        for (int i = 0; i < listing.size(); i++) {
            if (loops.containsKey(i)) {
                loopEnd = loops.get(i);
                FieldSites.noteReads(site, i, loopEnd);
            }
            site.readsNoted = i <= loopEnd;
            if (handlers.get(i) || paths.beginsCatch(i)) {
                paths.inHandler();
            }
            if (handlers.get(i)) {
                site.hook("pollInHandler");
            }
            if (polls.get(i)) {
                site.hook("poll");
            }
            if (ClassDefining.mayBegin(owner.hierarchy, listing.at(i))) {
                site.hook("definingClasses");
            }
            defaults.before(i);
            if (LineSites.weaveQuestion(site, i)) {
                merges.after(i);
                continue;
            }
            Label told = LineSites.divert(site, i);
            TypeTestSites.before(site, listing.at(i));
            Label diverted = SupertypeSites.divert(site, i);
            signals.before(i);
            FieldSites.markFill(site, i);
            IteratorSites.before(site, listing.at(i));
            changes.before(i);
            if (listing.at(i) instanceof InvokeInstruction call) {
                CallSites.before(site, i, call);
                Prologues.beforeCall(site, i, call);
                paths.before(i, call);
            }
            guards.before(i);
            updates.before(i);
            if (!monitors.weave(i)) {
                weave(i);
            }
            if (listing.at(i) instanceof InvokeInstruction call) {
                paths.after(i, call);
                CallSites.after(site, call);
            }
            signals.after(i);
            updates.after(i);
            guards.after(i);
            if (ClassDefining.mayGiveLoader(owner.hierarchy, listing.at(i))) {
                site.code.dup();
                site.hook("mayBeLoader");
            }
            changes.after(i);
            IteratorSites.after(site, listing.at(i));
            if (diverted != null) {
                code.labelBinding(diverted);
            }
            if (told != null) {
                code.labelBinding(told);
            }
            merges.after(i);
        }
        monitors.end();
        AtomicSites.end(site, atomic);
        if (initialiser != null) {
            Label handler = code.newBoundLabel();
            site.hook("initialiserEnds");
            code.athrow().exceptionCatchAll(initialiser, handler, handler);
        }
    }

    /** Returns where the initialiser's own code starts, or null in any other method. */
    private @Nullable Label beginInitialiser() {
        if (!site.isNamed(Names.INITIALISER)) {
            return null;
        }
        code.loadConstant(Names.dotted(owner.info.name()));
        site.hook("initialiserBegins");
        return code.newBoundLabel();
    }

    private void weave(int index) {
        CodeElement element = listing.elements.get(index);
        switch (element) {
            case FieldInstruction access -> FieldSites.weave(site, index, access);
            case InvokeInstruction call -> CallSites.weave(site, index, call);
            case InvokeDynamicInstruction call -> owner.lambdas.weave(code, call);
            case NewObjectInstruction made
            when IdentitySites.STAND_INS.containsKey(made.className().asInternalName()) ->
                code.new_(IdentitySites.STAND_INS.get(made.className().asInternalName()));
            case BranchInstruction branch
            when comparesShared(index, branch.opcode()) -> {
                site.hook("same");
                code.branch(branch.opcode() == Opcode.IF_ACMPEQ ? Opcode.IFNE : Opcode.IFEQ, branch.target());
            }
            case ReturnInstruction _
            when site.isNamed(Names.INITIALISER) -> {
                if (owner.shared) {
                    checkClass(owner, code);
                }
                site.hook("initialiserEnds");
                code.with(element);
            }
            case ReturnInstruction _
            when site.isNamed(Names.CONSTRUCTOR) -> {
                TransientSites.endConstructor(site);
                code.with(element);
            }
            case StackMapTableAttribute _ -> {}
            default -> code.with(element);
        }
    }

    private boolean comparesShared(int index, Opcode opcode) {
        return (opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE)
                && site.mayBeShared(index, 0)
                && site.mayBeShared(index, 1);
    }

    /** Such a use is a call, and a call clears what has been noted ahead of a loop. */
    private static boolean usesAnothersField(WovenMethod site, int from, int to) {
        return IntStream.rangeClosed(from, to)
                .anyMatch(i -> site.listing.at(i) instanceof FieldInstruction access
                        && FieldSites.shareableField(site, i, access) != null
                        && !site.operands.input(i, 0).isThis);
    }
}
