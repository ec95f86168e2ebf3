package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.HandOvers;
import dev.weft.weave.analysis.LineCalls;
import dev.weft.weave.analysis.Substitutions;
import dev.weft.weave.code.Names;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Weaves calls of code that is not itself woven. Calls of shared objects need nothing: see {@link Prologues}. */
final class CallSites {
    /** Classes whose methods reach the fields of their first argument. */
    private static final Set<String> REFLECTIVE = Names.words("""
            java/lang/reflect/Field java/lang/invoke/VarHandle sun/misc/Unsafe
            java/util/concurrent/atomic/AtomicIntegerFieldUpdater java/util/concurrent/atomic/AtomicLongFieldUpdater
            java/util/concurrent/atomic/AtomicReferenceFieldUpdater""");

    private static final Set<String> BLOCKING = Names.words("""
            sleep join timedJoin timedWait park parkNanos parkUntil await awaitNanos awaitUntil awaitUninterruptibly
            awaitAdvance arriveAndAwaitAdvance awaitTermination invokeAll invokeAny exchange""");
    private static final Set<String> BLOCKING_IN_QUEUES =
            Names.words("take takeFirst takeLast put putFirst putLast poll offer transfer get");

    private CallSites() {}

    /** Whether a call of this method is changed, so that a method reference to it must be too. */
    static boolean isWoven(WovenClass in, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        return in.purity.exposes(owner, name, type)
                || LineCalls.isLogger(in.hierarchy, owner)
                || Substitutions.find(in.hierarchy, opcode, owner, name, type) != null
                || SupertypeSites.mayLock(in.hierarchy, opcode, owner, name, type)
                || blocks(owner, name)
                || readsTheClock(in, owner, name)
                || HandOvers.spawns(in.hierarchy, owner, name, type)
                || HandOvers.takesTask(in.hierarchy, owner, name, type)
                || ChangeSites.isWoven(in.hierarchy, opcode, owner, name, type)
                || SignalSites.isWoven(owner, name)
                || REFLECTIVE.contains(owner)
                || IdentitySites.STAND_INS.containsKey(owner);
    }

    /** Writes what goes ahead of the call's bracket, if {@link UpdateSites} gives it one. */
    static void before(WovenMethod site, int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        // Reading a logger does not expose, so each use of one must.
        if ((site.owner.purity.exposes(owner, call.name().stringValue(), call.typeSymbol())
                        || LineCalls.isLogger(site.owner.hierarchy, owner))
                && !interruptsItself(site, index, call)) {
            site.expose();
        }
        TaskSites.weave(site, index, call);
    }

    static void weave(WovenMethod site, int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        if (awaitsCondition(owner, name)) {
            site.hook("awaiting");
        }
        boolean reflects = REFLECTIVE.contains(owner)
                && call.opcode() != Opcode.INVOKESTATIC
                && !name.equals("equals")
                && type.parameterCount() > 0
                && type.parameterType(0).isClassOrInterface();
        boolean swaps = reflects && Names.matches(name, "(weakC|c)ompareAndSet.*");
        boolean reads = reflects && name.startsWith("get") && !name.startsWith("getAnd");
        int accessor = reflects ? checkReflection(site, type, !swaps && !reads) : -1;
        // Object.wait has a checkpoint of its own.
        boolean pauses = blocks(owner, name) && !name.equals("wait");
        if (pauses) {
            site.hook("pausing");
        }
        boolean clones = mayCloneInTheJdk(call);
        if (clones) {
            site.code.dup();
        }
        var substitution = Substitutions.find(site.owner.hierarchy, call.opcode(), owner, name, type);
        var ofLock = substituteForSuperLock(site, call);
        if (substitution != null) {
            substitution.call(site.code);
        } else if (readsTheClock(site.owner, owner, name)) {
            site.hook("nanoTime");
        } else if (SortSites.applies(site, index, call)) {
            SortSites.weave(site, call);
        } else if (ofLock != null) {
            wrapSuperLock(site, call);
            ofLock.call(site.code);
        } else if (name.equals(Names.CONSTRUCTOR)) {
            construct(site, index, call);
        } else if (owner.equals("java/lang/reflect/Method") && name.equals("invoke")) {
            invoke(site, call);
        } else if (PermitSites.applies(site, call)) {
            PermitSites.weave(site, call);
        } else if (IdentitySites.comparesByVarHandle(site, call)) {
            IdentitySites.compare(site, call);
        } else if (call.opcode() == Opcode.INVOKESPECIAL
                && site.owner.shareable
                && !site.owner.hierarchy.isWoven(owner)) {
            callJdkSuper(site, call);
        } else {
            site.code.with(call);
        }
        if (clones) {
            site.hook("cloned");
        }
        if (swaps && type.returnType().equals(ConstantDescs.CD_boolean)) {
            site.code.dup().aload(accessor).swap().aload(accessor + 1).swap();
            site.hook("reflecting");
        } else if (reflects && !reads && type.descriptorString().contains("Ljava/util/function/")) {
            // The function may have saved the frame, which clears the mark, and the store came after that.
            site.code.aload(accessor).aload(accessor + 1).iconst_1();
            site.hook("reflecting");
        }
    }

    /** An override with a narrower result gets to such a call in the end. An array carries no values. */
    private static boolean mayCloneInTheJdk(InvokeInstruction call) {
        return call.name().equalsString("clone")
                && call.type().equalsString("()Ljava/lang/Object;")
                && call.opcode() != Opcode.INVOKESTATIC
                && !call.owner().asInternalName().startsWith("[");
    }

    /** Follows the call, once it is known not to unwind. */
    static void after(WovenMethod site, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        // A lock, an item or a place in a queue that has been taken must reach its try block, so nothing is thrown
        // after those.
        if (blocks(owner, name)) {
            site.hook(BLOCKING_IN_QUEUES.contains(name) && !name.equals("get") ? "wokeInQueue" : "woke");
        }
    }

    /** Null unless a lock calls one of its methods on {@code super}. A class file from before Java 7 can have no handle for that. */
    private static Substitutions.@Nullable Substitution substituteForSuperLock(
            WovenMethod site, InvokeInstruction call) {
        if (call.opcode() != Opcode.INVOKESPECIAL || site.owner.model.majorVersion() < ClassFile.JAVA_7_VERSION) {
            return null;
        }
        var found = Substitutions.find(
                site.owner.hierarchy,
                Opcode.INVOKEVIRTUAL,
                call.owner().asInternalName(),
                call.name().stringValue(),
                call.typeSymbol());
        return found != null && found.owner().equals("java/util/concurrent/locks/Lock") ? found : null;
    }

    /** Puts a lock in the receiver's place whose method makes this very call. */
    private static void wrapSuperLock(WovenMethod site, InvokeInstruction call) {
        int[] slots = site.storeArguments(call.typeSymbol());
        site.code.loadConstant(MethodHandleDesc.ofMethod(
                call.isInterface()
                        ? DirectMethodHandleDesc.Kind.INTERFACE_SPECIAL
                        : DirectMethodHandleDesc.Kind.SPECIAL,
                call.owner().asSymbol(),
                call.name().stringValue(),
                call.typeSymbol()));
        site.hook("superLock");
        site.loadArguments(call.typeSymbol(), slots);
    }

    static boolean blocks(String owner, String name) {
        return BLOCKING.contains(name)
                ? owner.startsWith("java/util/concurrent/") || owner.equals("java/lang/Thread")
                : (name.equals("wait") && owner.equals(Names.OBJECT))
                        || (BLOCKING_IN_QUEUES.contains(name)
                                && Names.matches(
                                        owner,
                                        "java/util/concurrent/\\w*(Blocking|Transfer|Synchronous|Delay|Future)\\w*"));
    }

    /** Weft's own checks and benchmarks compare their readings with those of unwoven processes, so they keep the machine's clock. */
    private static boolean readsTheClock(WovenClass in, String owner, String name) {
        return name.equals("nanoTime")
                && owner.equals("java/lang/System")
                && !in.info.name().startsWith("dev/weft/");
    }

    private static boolean awaitsCondition(String owner, String name) {
        return owner.equals("java/util/concurrent/locks/Condition") && name.startsWith("await");
    }

    private static boolean interruptsItself(WovenMethod site, int index, InvokeInstruction call) {
        return call.name().equalsString("interrupt")
                && site.listing.at(index - 1) instanceof InvokeInstruction before
                && before.owner().name().equalsString("java/lang/Thread")
                && before.name().equalsString("currentThread");
    }

    /** Shows the hook the receiver and the first argument, and leaves the stack as it was. Returns their two locals. */
    private static int checkReflection(WovenMethod site, MethodTypeDesc type, boolean writes) {
        int accessor = site.newLocal(TypeKind.REFERENCE);
        int target = site.newLocal(TypeKind.REFERENCE);
        int[] slots = site.storeArguments(type);
        site.code
                .dup()
                .dup()
                .astore(accessor)
                .aload(slots[0])
                .dup()
                .astore(target)
                .loadConstant(writes ? 1 : 0);
        site.hook("reflecting");
        site.loadArguments(type, slots);
        return accessor;
    }

    /** The call stays here, since the JDK checks its caller's access. */
    private static void invoke(WovenMethod site, InvokeInstruction call) {
        int[] slots = site.storeArguments(call.typeSymbol());
        int method = site.newLocal(TypeKind.REFERENCE);
        site.code.dup().astore(method).aload(slots[0]);
        site.hook("invokedMethod");
        site.code.aload(slots[0]).aload(method).aload(slots[0]).aload(slots[1]);
        site.hook("invokedArguments");
        site.code.with(call);
    }

    private static void construct(WovenMethod site, int index, InvokeInstruction call) {
        boolean onThis = site.operands.input(index, 0).isThis;
        IdentitySites.construct(site, index, call);
        site.initialised |= onThis;
        if (onThis && site.owner.root && call.owner().name().equalsString(site.owner.superclass())) {
            site.code.aload(0).dup();
            site.hook("constructing");
            site.code.putfield(site.owner.desc, Names.IDENTITY_MEMBER, Names.IDENTITY);
        }
        if (onThis) {
            TransientSites.beginConstructor(site);
        }
    }

    private static void callJdkSuper(WovenMethod site, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        switch (call.name().stringValue() + call.type().stringValue()) {
            case String method
            when method.equals("equals(Ljava/lang/Object;)Z") && isObjects(owner, "equals") -> site.hook("same");
            case String method
            when method.equals("hashCode()I") && isObjects(owner, "hashCode") -> site.hook("identityHash");
            case "clone()Ljava/lang/Object;" -> {
                site.code.dup();
                site.hook("cloning");
                site.code.with(call);
            }
            default -> site.code.with(call);
        }
    }

    /** Whether an unwoven class has Object's own {@code equals} or {@code hashCode}. */
    static boolean isObjects(String unwoven, String method) {
        try {
            return Arrays.stream(Class.forName(Names.dotted(unwoven), false, CallSites.class.getClassLoader())
                            .getMethods())
                    .anyMatch(found -> found.getName().equals(method) && found.getDeclaringClass() == Object.class);
        } catch (ClassNotFoundException e) {
            throw new IllegalArgumentException("its superclass " + Names.dotted(unwoven) + " is missing", e);
        }
    }
}
