package dev.weft.weave.analysis;

import dev.weft.objects.shared.Use;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.values.naming.Captures;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a callback may get a part of its own object: as a method's result, from a field, or through a lambda that it
 * makes. It follows the object through casts, locals, branches, helpers, and the constructors of nested classes.
 */
public final class PartsOfSelf {
    private final Hierarchy hierarchy;
    private final Listing listing;
    private final Operands operands;
    private final boolean isResultDropped;
    private final boolean followsHelpers;
    private final BitSet followed = new BitSet();

    /** The parameters of other methods into which the object has been followed. */
    private final Set<String> entered;

    private PartsOfSelf(
            Hierarchy hierarchy,
            Listing listing,
            Operands operands,
            boolean isResultDropped,
            boolean followsHelpers,
            Set<String> entered) {
        this.followsHelpers = followsHelpers;
        this.hierarchy = hierarchy;
        this.listing = listing;
        this.operands = operands;
        this.isResultDropped = isResultDropped;
        this.entered = entered;
    }

    /** For a method that has its object, or an inner object of that, in this parameter's slot. */
    public static boolean mayGetOne(Hierarchy hierarchy, Listing listing, Operands operands, int slot) {
        PartsOfSelf parts = new PartsOfSelf(hierarchy, listing, operands, false, true, new HashSet<>());
        return parts.viaLocal(-1, slot) || parts.viaOuterObject();
    }

    /** As {@link #mayGetOne}, if the application's helpers do not count. */
    public static boolean mayGetOneItself(Hierarchy hierarchy, Listing listing, Operands operands, int slot) {
        PartsOfSelf parts = new PartsOfSelf(hierarchy, listing, operands, false, false, new HashSet<>());
        return parts.viaLocal(-1, slot) || parts.viaOuterObject();
    }

    /** For those instructions of a method that has its object in its first slot. */
    public static boolean mayGetOneBetween(Hierarchy hierarchy, Listing listing, Operands operands, int from, int to) {
        PartsOfSelf parts = new PartsOfSelf(hierarchy, listing, operands, false, true, new HashSet<>());
        return listing.loadsAfter(-1, 0).stream().anyMatch(load -> from <= load && load < to && parts.viaValueOf(load));
    }

    private boolean viaOuterObject() {
        return IntStream.range(0, listing.size())
                .anyMatch(i -> (CallsToSelf.givesOuter(listing, i) || givesRenamedThis(i)) && viaValueOf(i));
    }

    /** Kotlin gives {@code this} another name in inlined code. */
    private boolean givesRenamedThis(int index) {
        return listing.at(index) instanceof FieldInstruction read
                && Captures.isThis(read.name().stringValue())
                && read.typeSymbol().isClassOrInterface()
                && hierarchy.isShareable(Names.of(read.typeSymbol()));
    }

    private boolean viaLocal(int store, int slot) {
        return listing.loadsAfter(store, slot).stream().anyMatch(this::viaValueOf);
    }

    private boolean viaValueOf(int producer) {
        Operands.Value value = operands.output(producer);
        if (value == null || followed.get(producer)) {
            return false;
        }
        followed.set(producer);
        return viaUsesOf(value);
    }

    private boolean viaUsesOf(Operands.Value value) {
        return value.consumers.stream().anyMatch(consumer -> viaUse(consumer, value))
                || value.merges().stream().anyMatch(this::viaUsesOf);
    }

    private boolean viaUse(int index, Operands.Value self) {
        int place = operands.inputs(index).indexOf(self);
        return switch (listing.at(index)) {
            case InvokeDynamicInstruction site ->
                site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory");
            case TypeCheckInstruction cast -> cast.opcode() == Opcode.CHECKCAST && isShared(self) && viaValueOf(index);
            case StoreInstruction store -> isShared(self) && viaLocal(index, store.slot());
            case FieldInstruction read ->
                read.opcode() == Opcode.GETFIELD
                        && hierarchy.isShareable(read.owner().asInternalName())
                        && !hierarchy.isImmutable(read.typeSymbol())
                        && new Uses(listing, operands).of(index) != Use.PEEK;
            case InvokeInstruction call
            when call.name().equalsString(Names.CONSTRUCTOR) ->
                call.owner().asInternalName().contains("$") && viaParameter(call, place, true);
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC || place > 0 ->
                isHelper(call, place, self) && viaParameter(call, place, isDropped(index));
            case InvokeInstruction call ->
                !call.name().equalsString("getClass")
                        && !hierarchy.isImmutable(call.typeSymbol().returnType())
                        && !isDropped(index)
                        && (isShared(self)
                                || (call.owner().asSymbol().equals(self.type) && viaParameter(call, 0, false)));
            case null, default -> false;
        };
    }

    /**
     * Whether the method runs where it is called, and is a compiler's own or knows what it gets in that slot. One that takes any
     * object, as a logger does, is not followed.
     */
    private boolean isHelper(InvokeInstruction call, int slot, Operands.Value self) {
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        ClassDesc type = typeInSlot(call.typeSymbol(), isStatic ? slot : slot - 1);
        if (!isStatic && hierarchy.isShareable(call.owner().asInternalName())) {
            return false;
        }
        if (!isShared(self)) {
            return type.equals(self.type);
        }
        return (isStatic && call.name().stringValue().contains("$"))
                || (followsHelpers && type.isClassOrInterface() && hierarchy.isShareable(Names.of(type)));
    }

    private static ClassDesc typeInSlot(MethodTypeDesc method, int slot) {
        int parameter = 0;
        for (int next = 0; next < slot; parameter++) {
            next += TypeKind.from(method.parameterType(parameter)).slotSize();
        }
        return method.parameterType(parameter);
    }

    /** False for an inner object. Its own methods each have a prologue, so only what they return counts. */
    private boolean isShared(Operands.Value self) {
        return hierarchy.mayBeShared(self.type);
    }

    private boolean isDropped(int call) {
        int next = listing.next(call);
        return listing.is(next, Opcode.POP) || (isResultDropped && listing.is(next, Opcode.ARETURN));
    }

    private boolean viaParameter(InvokeInstruction call, int slot, boolean dropsResult) {
        String owner = call.owner().asInternalName();
        String signature = call.name().stringValue() + call.type().stringValue();
        MethodModel method =
                entered.add(owner + "." + signature + slot + dropsResult) ? resolve(owner, signature) : null;
        if (method == null) {
            return false;
        }
        if (method.code().isEmpty()) {
            return true; // unknown code may get one
        }
        ClassDesc declarer = method.parent().orElseThrow().thisClass().asSymbol();
        Listing code = new Listing(method.code().get());
        Operands inputs = new Operands(declarer, method, method.code().get(), code);
        PartsOfSelf callee = new PartsOfSelf(hierarchy, code, inputs, dropsResult, followsHelpers, entered);
        return callee.viaLocal(-1, slot) || callee.viaOuterObject();
    }

    /** The woven method that a call means. It may be inherited, and a superclass comes before any interface. */
    private @Nullable MethodModel resolve(String owner, String signature) {
        List<ClassInfo> chain = hierarchy.wovenChain(owner);
        for (ClassInfo info : chain) {
            ClassModel model = hierarchy.wovenModel(info.name());
            for (MethodModel method : model == null ? List.<MethodModel>of() : model.methods()) {
                if (Polls.signature(method).equals(signature)) {
                    return method;
                }
            }
        }
        for (ClassInfo info : chain) {
            for (String face : info.interfaces()) {
                MethodModel method = resolve(face, signature);
                if (method != null) {
                    return method;
                }
            }
        }
        return null;
    }
}
