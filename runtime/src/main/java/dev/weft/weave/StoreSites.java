package dev.weft.weave;

import dev.weft.weave.ClassInfo.FieldInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Weaves the writes that may leave a value as it was, which matter if a monitor's holder has put it there and is undone.
 *
 * <p>Writes to collections and atomics, to volatile fields and under a private lock count in all code. Other plain stores
 * race with the holder's. They count in the application's own packages, but not in the loops where it computes.
 */
final class StoreSites {
    private static final Pattern CONTAINER =
            Pattern.compile("java/util/[\\w/$]*(Map|Set|KeySetView|Collection|List|Queue|Deque|Vector|Hashtable)");
    private static final Pattern ATOMIC =
            Pattern.compile("java/util/concurrent/atomic/Atomic(Boolean|Integer|Long|Reference)(Array)?");

    /** With the number of their parameters. The others of these names write only on a condition, or are a queue's. */
    private static final Set<String> BY_KEY = Names.words("put2 remove1 replace2 compute2 computeIfPresent2 merge3");

    private static final Set<String> BY_KEYS = Names.words("putAll removeAll");
    private static final Set<String> SETTERS = Names.words("set lazySet setRelease getAndSet");

    private final MethodWeaver site;
    private final boolean woven;
    private final boolean locks;
    private final boolean own;
    private final BitSet loops = new BitSet();
    private final Set<Operands.Value> made = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Operands.Value> fetched = Collections.newSetFromMap(new IdentityHashMap<>());

    /** {@code locks} says that the method takes a private lock. */
    StoreSites(MethodWeaver site, boolean locks) {
        this.site = site;
        this.locks = locks;
        this.woven = !MonitorSites.locksShareable(site.owner, site.method);
        this.own = site.owner.hierarchy.isBesideShared(site.owner.info.name());
        for (int i = 0; woven && (own || locks) && i < site.listing.size(); i++) {
            switch (site.listing.at(i)) {
                case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
                    made.add(site.operands.output(i));
                case FieldInstruction _, ArrayLoadInstruction _ -> fetched.add(site.operands.output(i));
                case null, default -> {}
            }
            for (Label target : Listing.targets(site.listing.at(i))) {
                loops.set(Math.min(site.listing.position(target), i), i);
            }
        }
    }

    /** Before a store into a field that is not a shared object's own. */
    void field(int index, FieldInfo field) {
        if (woven && (field.is(ClassFile.ACC_VOLATILE) || counts(index, true))) {
            TypeKind kind = TypeKind.from(field.type());
            int value = site.newLocal(kind);
            site.code.storeLocal(kind, value).dup().loadConstant(field.name());
            site.hook("writingField");
            site.code.loadLocal(kind, value);
        }
    }

    void element(int index, ArrayStoreInstruction store) {
        Operands.Value array = site.operands.input(index, 0);
        if (woven && !made.contains(array) && counts(index, fetched.contains(array))) {
            TypeKind kind = store.typeKind().asLoadable();
            int value = site.newLocal(kind);
            site.code.storeLocal(kind, value).dup2();
            site.hook("writingAt");
            site.code.loadLocal(kind, value);
        }
    }

    private boolean counts(int index, boolean mayBeState) {
        return locks || (own && (!loops.get(index) || (mayBeState && site.frameSlot >= 0)));
    }

    void call(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        if (!woven || !owner.startsWith("java/")) {
            return;
        }
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        if (call.opcode() == Opcode.INVOKESTATIC) {
            if (own || locks) {
                fill(owner + "." + name, type);
            }
        } else if (CONTAINER.matcher(owner).matches()) {
            container(owner, name, type);
        } else if (SETTERS.contains(name) && ATOMIC.matcher(owner).matches()) {
            tell(owner.endsWith("Array") ? "writingAt" : "writingAll", type, type.parameterCount() - 1);
        }
    }

    private void container(String owner, String name, MethodTypeDesc type) {
        int count = type.parameterCount();
        boolean takesObject = count > 0 && !type.parameterType(0).isPrimitive();
        boolean takesIndex = count > 0 && type.parameterType(0).equals(ConstantDescs.CD_int);
        boolean mayBeSet = owner.endsWith("Set") || owner.endsWith("KeySetView") || owner.endsWith("Collection");
        if (name.equals("clear") && count == 0) {
            tell("writingAll", type, 0);
        } else if (takesIndex && (name.equals("set") || name.equals("clear"))) {
            tell("writingAt", type, 1);
        } else if (takesObject && (BY_KEY.contains(name + count) || (mayBeSet && name.equals("add")))) {
            tell("writingKey", type, 1);
        } else if (takesObject && (BY_KEYS.contains(name) || (mayBeSet && name.equals("addAll")))) {
            tell("writingKeys", type, 1);
        }
    }

    /** Gives the hook the call's receiver, and so many of its arguments. */
    private void tell(String hook, MethodTypeDesc type, int arguments) {
        int[] slots = site.storeArguments(type);
        site.code.dup();
        if (arguments > 0) {
            site.code.loadLocal(TypeKind.from(type.parameterType(0)), slots[0]);
        }
        site.hook(hook);
        site.loadArguments(type, slots);
    }

    private void fill(String method, MethodTypeDesc type) {
        boolean copies = method.equals("java/lang/System.arraycopy");
        if (!copies && !method.matches("java/util/(Arrays|Collections)\\.(fill|setAll)")) {
            return;
        }
        int[] slots = site.storeArguments(type);
        if (copies) {
            site.code.aload(slots[2]).iload(slots[3]).dup().iload(slots[4]).iadd();
        } else if (slots.length == 4) {
            site.code.aload(slots[0]).iload(slots[1]).iload(slots[2]);
        } else {
            site.code.aload(slots[0]);
        }
        site.hook(slots.length > 2 ? "writingRange" : "writingAll");
        site.loadArguments(type, slots);
    }
}
