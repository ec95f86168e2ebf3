package dev.weft.weave.analysis;

import dev.weft.Atomic;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.PerProcess;
import dev.weft.objects.barrier.Statics;
import dev.weft.objects.shared.Use;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a shared class may not do, as far as its class file shows. {@link dev.weft.objects.barrier.Statics} checks the rest. */
public final class SharedRules {
    public static final List<Class<?>> HOOKS = List.of(OnLoad.class, OnTimer.class, Atomic.class);

    private SharedRules() {}

    /** For any class: the cause and the fix if it has a hook that Weft would never call, and otherwise null. */
    public static @Nullable String strayHook(Hierarchy hierarchy, ClassModel model) {
        for (MethodModel method : model.methods()) {
            if (ClassInfo.hasAnnotation(method, Atomic.class)
                    && (method.code().isEmpty()
                            || method.flags().has(AccessFlag.STATIC)
                            || !hierarchy.isShareable(model.thisClass().asInternalName()))) {
                return "its method " + method.methodName().stringValue()
                        + " has @Atomic, which works only on an instance method of a shared class, and is not inherited by an override. Move it there, or call Weft.atomically.";
            }
            for (Class<?> hook : HOOKS) {
                if (ClassInfo.hasAnnotation(method, hook)
                        && !hierarchy.isShareable(model.thisClass().asInternalName())) {
                    return "its method " + method.methodName().stringValue() + " has @" + hook.getSimpleName()
                            + ", which Weft calls only on shared objects, so it would never run. Move the annotation to a"
                            + " method of the @Shared class that keeps this object, and call this method from there.";
                }
            }
        }
        return null;
    }

    /** Declares the supertypes of a shareable type. Returns the cause and the fix if it is too late for one. */
    public static @Nullable String lateAncestor(Hierarchy hierarchy, String name) {
        String late = hierarchy.addAncestors(name);
        if (late == null) {
            return null;
        }
        return hierarchy.info(late).isInterface()
                ? "its interface " + Names.dotted(late) + " has default methods, and was in use before Weft saw that a"
                        + " shared class implements it. Put the compiled shared class on the JVM's class path."
                : "its superclass " + Names.dotted(late) + " was in use before Weft saw that a shared class extends it."
                        + " Annotate the superclass with @Shared, or put this class on the JVM's class path.";
    }

    /** For a shared class: the cause and the fix, or null if it is fine. */
    public static @Nullable String refusal(Hierarchy hierarchy, ClassModel model, Map<MethodModel, Listing> methods) {
        String name = model.thisClass().asInternalName();
        String late = lateAncestor(hierarchy, name);
        if (late != null) {
            return late;
        }
        String base =
                Objects.requireNonNull(hierarchy.wovenChain(name).getLast().superclass());
        if (hierarchy.info(base).isMissing()) {
            return "its superclass " + Names.dotted(base) + " has no class file that Weft could read."
                    + " Compile both classes first, and put them on the JVM's class path.";
        }
        if (!hierarchy.isStateless(base)) {
            return "it extends " + Names.dotted(base)
                    + ", whose fields and methods Weft cannot move to the object's node."
                    + " Keep one in a field instead.";
        }
        for (MethodModel method : model.methods()) {
            if ((method.flags().flagsMask() & (ClassFile.ACC_NATIVE | ClassFile.ACC_STATIC)) == ClassFile.ACC_NATIVE) {
                return "the native method " + method.methodName().stringValue()
                        + " would run on the caller's node. Make it static, and call it from a method.";
            }
        }
        if (ClassInfo.hasAnnotation(model, PerProcess.class)) {
            return null;
        }
        for (var entry : methods.entrySet()) {
            String refusal = refusal(hierarchy, model, entry.getKey(), entry.getValue());
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private static @Nullable String refusal(
            Hierarchy hierarchy, ClassModel model, MethodModel method, Listing listing) {
        String name = method.methodName().stringValue();
        if (name.equals(Names.INITIALISER) || ClassInfo.hasAnnotation(method, PerProcess.class)) {
            return null;
        }
        int classLock = ClassFile.ACC_STATIC | ClassFile.ACC_SYNCHRONIZED;
        boolean locksClass = (method.flags().flagsMask() & classLock) == classLock;
        for (int i = 0; i < listing.size(); i++) {
            locksClass |= listing.at(i) instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof ClassDesc
                    && listing.opensBlock(listing.next(i));
            if (listing.at(i) instanceof FieldInstruction access && isOwnTable(model, access)) {
                ClassDesc owner = model.thisClass().asSymbol();
                Operands operands = new Operands(owner, method, method.code().orElseThrow(), listing);
                Use use = new Uses(listing, operands).of(i);
                if (use == Use.ANY
                        || (use == Use.READ
                                && !hierarchy.isImmutable(access.typeSymbol().componentType()))) {
                    return Statics.mutable(access.name().stringValue());
                }
            }
        }
        return locksClass ? Statics.classLock(name) : null;
    }

    /** A static array counts as a constant while its class only reads it. */
    private static boolean isOwnTable(ClassModel model, FieldInstruction access) {
        return access.opcode() == Opcode.GETSTATIC
                && access.typeSymbol().isArray()
                && access.owner().asInternalName().equals(model.thisClass().asInternalName())
                && model.fields().stream()
                        .anyMatch(field ->
                                field.fieldName().equalsString(access.name().stringValue())
                                        && (field.flags().flagsMask() & ClassFile.ACC_SYNTHETIC) == 0
                                        && !ClassInfo.hasAnnotation(field, PerProcess.class));
    }
}
