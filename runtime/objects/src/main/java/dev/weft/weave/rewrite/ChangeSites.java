package dev.weft.weave.rewrite;

import dev.weft.objects.shared.Use;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.values.patch.Change;
import dev.weft.weave.analysis.CacheStores;
import dev.weft.weave.analysis.Constructors;
import dev.weft.weave.analysis.HandOvers;
import dev.weft.weave.analysis.JdkEffects;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the write barrier of {@code objects.barrier.Parts} around each instruction that may change an object: a store into a
 * field or an array, and a call that {@link JdkEffects} names. One hook comes before, and gives what the other
 * must look at afterwards.
 *
 * <p>A tight loop looks at an object only before its first store there and after its last, so that the JIT can still
 * keep the loop free of calls.
 */
final class ChangeSites {
    private static final String CHANGING = "changing";
    private static final String BY_CALL = "changingByCall";
    private static final String CACHING_IF_FIRST = "cachingIfFirst";
    private static final String ARGUMENT = "changingArgument";
    private static final String READING = "reading";
    private static final String ADVANCING = "advancing";
    private static final String LENDING = "lending";
    private static final String COMPOSING = "composing";

    private static final ClassDesc SUPPLIER = Names.desc(Supplier.class);

    /** These hooks give nothing to pass on after the call. */
    private static final Set<String> ONLY_BEFORE = Set.of(READING, ADVANCING, LENDING, COMPOSING);

    /** An operand of a call, -1 being the receiver, and its hook. */
    private record Operand(int index, String hook) {}

    /** A store in a tight loop. {@code source} is the instruction that gives its target, if that never varies, or -1.
     * For an array, {@code reports} is the local that has whatever wants to know each index. Otherwise it is -1. */
    private record InLoop(int last, int source, int reports) {}

    private final WovenMethod site;
    private final Map<Integer, InLoop> inLoops = new HashMap<>();
    private final Map<Integer, List<InLoop>> loopEntries = new HashMap<>();
    private final Map<Integer, List<InLoop>> loopExits = new HashMap<>();
    private final Map<TypeKind, Integer> spares = new HashMap<>();

    /** What is left to do after the instruction in hand: for the value on the stack, and for these locals. */
    private boolean onStack;

    private boolean keepsResult;
    private boolean changesUnknown;

    private final List<Integer> inLocals = new ArrayList<>();
    private final List<Integer> lentToNative = new ArrayList<>();

    /** Whether this is a constructor that may give its object away before it has stored into it for the last time. */
    private final boolean leaksThis;

    /** Writes the start of the method. */
    ChangeSites(WovenMethod site, Map<Integer, Integer> tightLoops) {
        this.site = site;
        leaksThis = site.isNamed(Names.CONSTRUCTOR)
                && site.listing.elements.stream()
                        .anyMatch(element ->
                                element instanceof FieldInstruction access && access.opcode() == Opcode.PUTFIELD)
                && Constructors.mayLeak(site.owner.hierarchy, site.listing, site.operands);
        tightLoops.forEach(this::planLoop);
    }

    /** Whether a method reference must go through a bridge, so that its call is woven. */
    static boolean isWoven(Hierarchy hierarchy, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        return !operands(hierarchy, opcode, owner, name, type).isEmpty()
                || JdkEffects.fillsSupplied(owner, type)
                || (type.parameterCount() == 1 && JdkEffects.changesResult(owner, name, type));
    }

    void before(int index) {
        for (InLoop store : loopExits.getOrDefault(index, List.of())) {
            site.code.aload(store.last).aconst_null().astore(store.last);
            site.hook("stored");
        }
        for (InLoop store : loopEntries.getOrDefault(index, List.of())) {
            if (store.source < 0) {
                site.code.aconst_null();
            } else if (store.reports < 0) {
                repeat(store.source);
                site.hook(CHANGING);
            } else {
                repeat(store.source);
                site.code.dup();
                site.hook("changingElements");
                site.code.swap();
                site.hook("indexReports");
                site.code.astore(store.reports);
            }
            site.code.astore(store.last);
        }
        switch (site.listing.at(index)) {
            case InvokeInstruction call -> call(index, call);
            case FieldInstruction access when isInEnum(access) -> site.expose();
            case FieldInstruction access
            when access.opcode() == Opcode.PUTFIELD -> {
                attachToField(index, access);
                if (isInLock(access) && CHANGING.equals(hookOfStore(index))) {
                    changesUnknown = true;
                    site.hook("changingUnknown");
                }
                if (mayKeepView(index, access)) {
                    site.code.dup2();
                    site.hook("changingUnlessView");
                    site.code.dup_x2().pop();
                    onStack = true;
                } else if (CACHING_IF_FIRST.equals(hookOfStore(index))) {
                    site.code.dup2().pop().dup().getfield(access.field());
                    site.hook(CACHING_IF_FIRST);
                    site.code.dup_x2().pop();
                    onStack = true;
                } else if (attachesAndChanges(index, access)) {
                    site.code.dup2();
                    site.hook("changingTo");
                    site.code.dup_x2().pop();
                    onStack = true;
                } else {
                    store(index, TypeKind.from(access.typeSymbol()), false);
                }
            }
            case ArrayStoreInstruction store -> {
                boolean isReference = store.typeKind() == TypeKind.REFERENCE && !isNew(index);
                if (isReference && !inLoops.containsKey(index)) {
                    // It copies the three operands, and then puts the hook's result beneath them.
                    site.code.dup_x2().pop().dup2_x1().dup2_x1().pop2().dup_x2();
                    site.hook("changingElementTo");
                    site.code.dup_x2().pop().dup2_x2().pop2().swap().dup2_x2().pop2();
                    onStack = true;
                    return;
                }
                if (isReference && mayBePart(index, 2)) {
                    site.code.dup2_x1().pop2().dup2().swap();
                    site.hook("attachingByStore");
                    site.code.dup_x2().pop();
                }
                store(index, store.typeKind().asLoadable(), true);
            }
            case null, default -> {}
        }
    }

    void after(int index) {
        if (onStack) {
            site.hook("stored");
        }
        if (keepsResult) {
            site.code.dup().aload(inLocals.getFirst()).swap();
            site.hook("attaching");
        }
        for (int local : inLocals) {
            site.code.aload(local);
            site.hook("changed");
        }
        for (int local : lentToNative) {
            site.code.aload(local);
            site.hook("returnedFromNative");
        }
        if (changesUnknown) {
            site.hook("changingUnknown");
        }
        lentToNative.clear();
        changesUnknown = false;
        onStack = false;
        keepsResult = false;
        inLocals.clear();
        if (site.listing.at(index) instanceof InvokeInstruction call
                && JdkEffects.changesResult(
                        call.owner().asInternalName(), call.name().stringValue(), call.typeSymbol())) {
            site.code.dup();
            site.hook("changed");
        }
    }

    /** The fields of an enum's constants are as good as statics, but code can reach them without naming one. */
    private boolean isInEnum(FieldInstruction access) {
        FieldInfo field = field(access);
        return field != null
                && !site.isNamed(Names.CONSTRUCTOR)
                && site.owner.hierarchy.info(field.owner()).is(ClassFile.ACC_ENUM)
                && !(field.is(ClassFile.ACC_FINAL) && site.owner.hierarchy.isImmutable(field.type()));
    }

    /** A failed call may change a lock or a semaphore at any time, but not the fields that a subclass adds. */
    private boolean isInLock(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        return site.owner.hierarchy.isSubtype(owner, "java/util/concurrent/Semaphore")
                || site.owner.hierarchy.isSubtype(owner, "java/util/concurrent/locks/AbstractOwnableSynchronizer");
    }

    /** Null unless it is an instance field of a woven class. */
    private @Nullable FieldInfo field(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        return (access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.PUTFIELD)
                        && site.owner.hierarchy.isWoven(owner)
                ? site.owner.hierarchy.field(owner, access.name().stringValue())
                : null;
    }

    // Stores

    /** Null unless the instruction is a store whose target may be a part. */
    private @Nullable String hookOfStore(int index) {
        if (site.listing.at(index) instanceof ArrayStoreInstruction) {
            return isNew(index) ? null : CHANGING;
        }
        if (!(site.listing.at(index) instanceof FieldInstruction access) || access.opcode() != Opcode.PUTFIELD) {
            return null;
        }
        boolean constructs = site.isNamed(Names.CONSTRUCTOR)
                && (site.operands.input(index, 0).isThis
                        ? !(leaksThis && site.initialised)
                        : !site.operands.thisIsFixed);
        if (constructs || site.owner.hierarchy.isShared(access.owner().asInternalName())) {
            return null;
        }
        FieldInfo field = field(access);
        if (field != null && CacheStores.fillsCache(site.owner.hierarchy, site.owner.model, site.method, field)) {
            return "caching";
        }
        if (field != null && CacheStores.mayFillCache(site.owner.hierarchy, site.method, field)) {
            return CACHING_IF_FIRST;
        }
        return field != null && field.is(ClassFile.ACC_TRANSIENT) ? "changingTransient" : CHANGING;
    }

    private boolean mayKeepView(int index, FieldInstruction access) {
        return CHANGING.equals(hookOfStore(index))
                && !inLoops.containsKey(index)
                && site.operands.input(index, 0).isThis
                && CacheStores.mayKeepView(site.owner.hierarchy, site.method, access.typeSymbol());
    }

    /** Whether the first operand has been nowhere but on the stack, or in one local variable, since it was made. */
    private boolean isNew(int index) {
        Operands.Value target = site.operands.input(index, 0);
        return site.locals.isPrivate(index, 0)
                || (!target.isLost()
                        && switch (site.listing.at(site.operands.producer(index, 0))) {
                            case NewPrimitiveArrayInstruction _,
                                    NewReferenceArrayInstruction _,
                                    NewObjectInstruction _ -> true;
                            case null, default -> false;
                        });
    }

    private boolean mayBePart(int index, int operand) {
        ClassDesc type = site.operands.input(index, operand).type;
        return type == null || !site.owner.hierarchy.isImmutable(type);
    }

    private void attachToField(int index, FieldInstruction access) {
        if (access.typeSymbol().isPrimitive() || !mayBePart(index, 1)) {
            return;
        }
        FieldInfo field = FieldSites.shareableField(site, index, access);
        if (field != null && field.isState()) {
            site.code.dup2().loadConstant(site.owner.hierarchy.mask(field));
            site.hook("attachingToField");
        }
        if (CHANGING.equals(hookOfStore(index)) && !attachesAndChanges(index, access)) {
            site.code.dup2();
            site.hook("attachingByStore");
        }
    }

    /** Whether one hook can do both for this store into a field. */
    private boolean attachesAndChanges(int index, FieldInstruction access) {
        return !access.typeSymbol().isPrimitive()
                && mayBePart(index, 1)
                && CHANGING.equals(hookOfStore(index))
                && !inLoops.containsKey(index)
                && !mayKeepView(index, access);
    }

    private void store(int index, TypeKind kind, boolean isElement) {
        String hook = hookOfStore(index);
        InLoop inLoop = inLoops.get(index);
        if (hook == null || (inLoop != null && inLoop.source >= 0 && !isElement)) {
            return;
        }
        // The value waits in a local if it is a number. A reference there could make the verifier load its class.
        int spare = kind == TypeKind.REFERENCE ? -1 : spares.computeIfAbsent(kind, site::newLocal);
        if (spare >= 0) {
            site.code.storeLocal(kind, spare);
        }
        if (isElement) {
            storeElement(inLoop, spare < 0);
        } else {
            storeField(hook, inLoop, spare < 0);
        }
        onStack = inLoop == null;
        if (spare >= 0) {
            site.code.loadLocal(kind, spare);
        }
    }

    /** The target is on the stack, under the value if that is a reference. */
    private void storeField(String hook, @Nullable InLoop inLoop, boolean underValue) {
        if (underValue) {
            site.code.swap();
        }
        if (inLoop != null) {
            whenTargetDiffers(inLoop);
            if (underValue) {
                site.code.swap();
            }
            return;
        }
        site.code.dup();
        site.hook(hook);
        site.code.swap();
        if (underValue) {
            site.code.dup2_x1().pop2();
        }
    }

    /** The array and the index are on the stack. In a loop they lie under the value, if that is a reference. */
    private void storeElement(@Nullable InLoop inLoop, boolean underValue) {
        if (inLoop == null) {
            site.code.dup2();
            site.hook("changingElement");
            site.code.dup_x2().pop();
            return;
        }
        if (underValue) {
            site.code.dup_x2().pop();
        }
        if (inLoop.source < 0) {
            site.code.swap();
            whenTargetDiffers(inLoop);
            site.code.swap();
        }
        // The branch is here, and not in a hook, so that the JIT prunes it for each loop that never takes it.
        Label unreported = site.code.newLabel();
        site.code.aload(inLoop.reports).ifnull(unreported).dup().aload(inLoop.reports);
        site.hook("reportIndex");
        site.code.labelBinding(unreported);
        if (underValue) {
            site.code.dup2_x1().pop2();
        }
    }

    /** The target is on top of the stack, and stays there. */
    private void whenTargetDiffers(InLoop inLoop) {
        Label same = site.code.newLabel();
        site.code.dup().aload(inLoop.last).if_acmpeq(same).dup().aload(inLoop.last);
        site.hook(inLoop.reports < 0 ? "changingInLoop" : "changingElementsInLoop");
        site.code.astore(inLoop.last);
        if (inLoop.reports >= 0) {
            site.code.dup();
            site.hook("indexReports");
            site.code.astore(inLoop.reports);
        }
        site.code.labelBinding(same);
    }

    private void planLoop(int head, int end) {
        List<InLoop> stores = new ArrayList<>();
        for (int i = head; i <= end; i++) {
            if (CHANGING.equals(hookOfStore(i)) && !site.isNamed(Names.CONSTRUCTOR)) {
                int source = site.operands.producer(i, 0);
                InLoop store = new InLoop(
                        nullLocal(),
                        isInvariant(source, head, end) ? source : -1,
                        site.listing.at(i) instanceof ArrayStoreInstruction ? nullLocal() : -1);
                inLoops.put(i, store);
                stores.add(store);
            }
        }
        if (stores.isEmpty()) {
            return;
        }
        loopEntries.put(head, stores);
        IntStream.rangeClosed(head, end)
                .flatMap(i -> site.listing.at(i) instanceof ReturnInstruction
                        ? IntStream.of(i)
                        : Listing.targets(site.listing.at(i)).stream()
                                .mapToInt((Label label) -> site.listing.position(label))
                                .filter(target -> target < head || target > end)
                                .map(site.listing::next))
                .distinct()
                .forEach(exit ->
                        loopExits.computeIfAbsent(exit, _ -> new ArrayList<>()).addAll(stores));
    }

    private int nullLocal() {
        int local = site.newLocal(TypeKind.REFERENCE);
        site.code.aconst_null().astore(local);
        return local;
    }

    /** Whether the instruction reads the same value in each round: a local, a field of this, or an element of such. */
    private boolean isInvariant(int index, int head, int end) {
        Stream<@Nullable CodeElement> loop = IntStream.rangeClosed(head, end).mapToObj(site.listing::at);
        return index > head
                && switch (site.listing.at(index)) {
                    case LoadInstruction load ->
                        loop.noneMatch(other -> (other instanceof StoreInstruction store && store.slot() == load.slot())
                                || (other instanceof IncrementInstruction step && step.slot() == load.slot()));
                    case FieldInstruction read ->
                        isPlain(field(read))
                                && site.operands.input(index, 0).isThis
                                && loop.noneMatch(other -> other instanceof FieldInstruction write
                                        && write.opcode() == Opcode.PUTFIELD
                                        && write.name().equals(read.name()));
                    case ArrayLoadInstruction load ->
                        load.typeKind() == TypeKind.REFERENCE
                                && loop.noneMatch(other -> other instanceof ArrayStoreInstruction store
                                        && store.typeKind() == load.typeKind())
                                && isInvariant(site.operands.producer(index, 0), head, end)
                                && isInvariant(site.operands.producer(index, 1), head, end);
                    case null, default -> false;
                };
    }

    private static boolean isPlain(@Nullable FieldInfo field) {
        return field != null && !field.is(ClassFile.ACC_VOLATILE);
    }

    /** Reads an invariant value ahead of its loop, which may run no round, so nothing may be thrown. */
    private void repeat(int index) {
        CodeElement read = site.listing.elements.get(index);
        if (read instanceof ArrayLoadInstruction) {
            repeat(site.operands.producer(index, 0));
            repeat(site.operands.producer(index, 1));
            site.hook("elementOrNull");
        } else {
            (read instanceof FieldInstruction ? site.code.aload(0) : site.code).with(read);
        }
    }

    // Calls

    private static List<Operand> operands(
            Hierarchy hierarchy, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        List<Operand> operands = new ArrayList<>(0);
        boolean isInstance = opcode != Opcode.INVOKESTATIC && !name.equals(Names.CONSTRUCTOR);
        String jdk = !hierarchy.isWoven(owner)
                ? owner
                : name.equals(Names.CONSTRUCTOR) ? null : hierarchy.unwovenOwner(owner, name);
        if (jdk == null || JdkEffects.invokes(jdk, name)) {
            return operands;
        }
        // A composed consumer would change its two halves later, where no woven call shows it.
        String consuming = name.equals("andThen") ? COMPOSING : "consuming";
        if (isInstance && (JdkEffects.mayBeStatistics(jdk) || (name.equals("andThen") && jdk.endsWith("Statistics")))) {
            operands.add(new Operand(-1, consuming));
        } else if (isInstance && JdkEffects.isChangeable(jdk)) {
            if (JdkEffects.changesReceiver(name)) {
                operands.add(new Operand(-1, BY_CALL));
            } else if (JdkEffects.changesSomeReceivers(jdk, name)) {
                operands.add(new Operand(-1, jdk.endsWith("Iterator") ? ADVANCING : READING));
            }
        }
        for (int i = 0; i < type.parameterCount(); i++) {
            if (JdkEffects.fillsLater(jdk, name, type.parameterType(i))) {
                operands.add(new Operand(i, LENDING));
            } else if (JdkEffects.changesArgument(jdk, name, type, i)) {
                operands.add(new Operand(i, JdkEffects.isAccessor(jdk) ? "changingByReflection" : ARGUMENT));
            } else if (type.parameterType(i).isClassOrInterface()
                    && JdkEffects.mayBeStatistics(Names.of(type.parameterType(i)))) {
                operands.add(new Operand(i, consuming));
            }
        }
        return operands;
    }

    /** Whether the call leaves woven code and the JDK's plain classes with something mutable, and not just to print it. */
    private boolean mayChangeUnseen(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        return reachesOutside(call)
                && !JdkEffects.isKnown(owner, name)
                && !HandOvers.onlyRunsTasks(site.owner.hierarchy, owner, name, call.typeSymbol())
                && !call.typeSymbol().parameterList().stream()
                        .allMatch(parameter -> parameter.isPrimitive() || site.owner.hierarchy.isImmutable(parameter));
    }

    /** Whether the operands go to native code, or into a method handle that unwoven code may run. */
    private boolean hidesItsOperands(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        return owner.startsWith("java/lang/invoke/MethodHandle")
                ? name.equals("bindTo") || name.equals("bind") || name.equals("insertArguments")
                : site.owner.purity.isNative(owner, name);
    }

    private boolean reachesOutside(InvokeInstruction call) {
        return site.owner.purity.exposes(
                call.owner().asInternalName(), call.name().stringValue(), call.typeSymbol());
    }

    private void call(int index, InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol();
        List<Operand> operands = operands(
                site.owner.hierarchy,
                call.opcode(),
                call.owner().asInternalName(),
                call.name().stringValue(),
                type);
        operands.removeIf(operand -> operand.index < 0 && (site.locals.isPrivate(index, 0) || isFreshBuilder(index)));
        if (operands.isEmpty()
                && call.opcode() == Opcode.INVOKEINTERFACE
                && site.owner.hierarchy.isWoven(call.owner().asInternalName())
                && JdkEffects.mayInherit(call.name().stringValue(), type) != null) {
            operands.add(new Operand(-1, "changingIfInherited"));
        }
        if (JdkEffects.fillsSupplied(call.owner().asInternalName(), type) || mayChangeUnseen(call)) {
            site.hook("changingUnseen");
        }
        if (mayChangeUnseen(call) && hidesItsOperands(call)) {
            site.hook("hidingParts");
        }
        if (type.parameterList().stream().anyMatch(ChangeSites::holdsPrimitives) && isNative(call)) {
            lendArrays(type, operands);
        }
        if (call.owner().name().equalsString("java/util/stream/Collectors")
                && type.parameterList().contains(SUPPLIER)) {
            reportSupplied(type);
        }
        if (type.parameterCount() == 1
                && JdkEffects.changesResult(
                        call.owner().asInternalName(), call.name().stringValue(), call.typeSymbol())) {
            site.hook("generating");
        }
        if (JdkEffects.invokes(call.owner().asInternalName(), call.name().stringValue())) {
            reportInvocation(call, call.name().equalsString("invokeWithArguments") ? "invokingWithAll" : "invoking");
        } else if (call.owner().name().equalsString("java/lang/invoke/VarHandle")
                && call.opcode() != Opcode.INVOKESTATIC
                && Use.isAccessorsStore(call.name().stringValue())) {
            reportInvocation(call, "storingByHandle");
        }
        changesUnknown = JdkEffects.changesUnknown(
                call.owner().asInternalName(), call.name().stringValue(), type);
        if (changesUnknown) {
            site.hook("changingUnknown");
        }
        if (call.opcode() != Opcode.INVOKESTATIC
                && type.parameterCount() == 0
                && JdkEffects.givesEntries(call.name().stringValue())) {
            site.code.dup();
            site.hook("listingEntries");
        }
        if (operands.isEmpty()) {
            return;
        }
        int[] slots = site.storeArguments(type);
        for (Operand operand : operands) {
            if (operand.index < 0) {
                site.code.dup();
            } else {
                site.code.aload(slots[operand.index]);
            }
            site.hook(withPlace(call, operand, hookOfCall(call, operand), slots));
            if (!ONLY_BEFORE.contains(operand.hook)) {
                inLocals.add(site.newLocal(TypeKind.REFERENCE));
                site.code.astore(inLocals.getLast());
            }
        }
        if (!inLocals.isEmpty()) {
            attachArguments(index, call, operands.getFirst().index, slots);
        }
        site.loadArguments(type, slots);
    }

    /** If the call tells where it changes the operand, this loads that, and gives the hook that takes it. */
    private String withPlace(InvokeInstruction call, Operand operand, String hook, int[] slots) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        Change change = hook.equals(BY_CALL) ? Change.of(owner, name, call.typeSymbol()) : Change.UNKNOWN;
        if (change == Change.INDEX) {
            site.code.iload(slots[0]);
            return "changingAtIndex";
        } else if (change != Change.UNKNOWN) {
            (slots.length == 0 ? site.code.aconst_null() : site.code.aload(slots[0])).loadConstant(change.ordinal());
            return "changingAs";
        } else if (!hook.equals(ARGUMENT)) {
            return hook;
        } else if (owner.equals("java/lang/System") && name.equals("arraycopy") && operand.index == 2) {
            site.code.iload(slots[3]).dup().iload(slots[4]).iadd();
            return "changingRange";
        } else if (owner.equals("java/util/Arrays") && Names.matches(name, "fill|sort") && slots.length > 2) {
            site.code.iload(slots[1]).iload(slots[2]);
            return "changingRange";
        }
        return hook;
    }

    /** Where the JDK may block between its stores, a save must know what it is filling. An inherited method may call an override. */
    private String hookOfCall(InvokeInstruction call, Operand operand) {
        boolean fills = operand.hook.equals(ARGUMENT)
                && (reachesOutside(call)
                        || TaskSites.forks(call)
                        || site.owner.hierarchy.isWoven(call.owner().asInternalName())
                        || call.type().stringValue().contains("Ljava/util/function/"));
        return fills ? "readingInto" : operand.hook;
    }

    private static boolean holdsPrimitives(ClassDesc type) {
        return type.isArray() && type.componentType().isPrimitive();
    }

    /** A method in Java may have the name of a native one, and may keep its argument. */
    private boolean isNative(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        if (!site.owner.purity.isNative(owner, call.name().stringValue())) {
            return false;
        }
        return site.owner.hierarchy.wovenChain(owner).stream()
                .map(info -> site.owner.hierarchy.wovenModel(info.name()))
                .filter(Objects::nonNull)
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString(call.name().stringValue())
                        && method.methodType().equalsString(call.type().stringValue()))
                .findFirst()
                .filter(method -> method.flags().has(AccessFlag.NATIVE))
                .isPresent();
    }

    /** For the arrays that the barrier takes for only read. That goes by the method's name, which promises nothing outside the JDK. */
    private void lendArrays(MethodTypeDesc type, List<Operand> reported) {
        int[] slots = site.storeArguments(type);
        for (int i = 0; i < slots.length; i++) {
            int place = i;
            if (holdsPrimitives(type.parameterType(i))
                    && reported.stream().noneMatch(operand -> operand.index == place)) {
                lentToNative.add(site.newLocal(TypeKind.REFERENCE));
                site.code.aload(slots[i]);
                site.hook("lendingToNative");
                site.code.dup().astore(lentToNative.getLast());
                site.hook("nativeArgument");
                site.code.checkcast(type.parameterType(i)).astore(slots[i]);
            }
        }
        site.loadArguments(type, slots);
    }

    private void reportSupplied(MethodTypeDesc type) {
        int[] slots = site.storeArguments(type);
        int supplier = slots[type.parameterList().indexOf(SUPPLIER)];
        site.code.aload(supplier);
        site.hook("supplying");
        site.code.astore(supplier);
        site.loadArguments(type, slots);
    }

    /** Only the method or the handle can tell what it changes, so it is shown with each argument, and once with none. */
    private void reportInvocation(InvokeInstruction call, String hook) {
        MethodTypeDesc type = call.typeSymbol();
        int[] slots = site.storeArguments(type);
        for (int i = -1; i < slots.length; i++) {
            if (i < 0 || !type.parameterType(i).isPrimitive()) {
                site.code.dup();
                (i < 0 ? site.code.aconst_null() : site.code.aload(slots[i])).loadConstant(i);
                site.hook(hook);
                inLocals.add(site.newLocal(TypeKind.REFERENCE));
                site.code.astore(inLocals.getLast());
            }
        }
        site.loadArguments(type, slots);
    }

    /** {@code target} is the operand that the call changes. A callback's result can be claimed only once it is stored. */
    private void attachArguments(int index, InvokeInstruction call, int target, int[] slots) {
        String name = call.name().stringValue();
        int operand = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
        for (int i = 0; i < slots.length; i++) {
            ClassDesc parameter = call.typeSymbol().parameterType(i);
            if (i != target
                    && !parameter.isPrimitive()
                    && mayBePart(index, operand)
                    && JdkEffects.keepsArgument(name, parameter)) {
                (target < 0 ? site.code.dup() : site.code.aload(slots[target])).aload(slots[i]);
                site.hook(JdkEffects.keepsElements(name, parameter) ? "attachingAll" : "attaching");
            }
            operand += TypeKind.from(parameter).slotSize();
        }
        keepsResult =
                JdkEffects.keepsResult(name) && !call.typeSymbol().returnType().isPrimitive();
    }

    /** Older compilers join strings by a chain of calls on a new builder, which the JIT must still recognise. */
    private boolean isFreshBuilder(int index) {
        int link = index;
        while (!isNew(link)) {
            link = site.operands.producer(link, 0);
            if (!(site.listing.at(link) instanceof InvokeInstruction call
                    && call.owner().name().equalsString("java/lang/StringBuilder")
                    && call.name().equalsString("append"))) {
                return false;
            }
        }
        return site.listing.at(index) instanceof InvokeInstruction call
                && call.owner().name().equalsString("java/lang/StringBuilder");
    }
}
