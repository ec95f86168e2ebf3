package dev.weft.weave.rewrite;

import dev.weft.objects.hooks.WeakHandles;
import dev.weft.objects.shared.IdentityMap;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.weave.code.Boxing;
import dev.weft.weave.code.Names;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;
import java.util.Set;

/** Weaves the places where the JDK would go by a handle's own identity, and no method of Substitutes can stand in. */
final class IdentitySites {
    /** The classes that are made, and extended, in place of the JDK's. */
    static final Map<String, ClassDesc> STAND_INS = Map.of(
            "java/util/IdentityHashMap",
            Names.desc(IdentityMap.class),
            "java/util/WeakHashMap",
            Names.desc(WeakHandles.WeakMap.class));

    private static final Set<String> REFERENCES =
            Names.words("java/lang/ref/WeakReference java/lang/ref/SoftReference java/lang/ref/PhantomReference");

    private IdentitySites() {}

    /** Writes a call of a constructor. */
    static void construct(WovenMethod site, int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        ClassDesc standIn = STAND_INS.get(owner);
        if (standIn != null) {
            site.code.invokespecial(standIn, Names.CONSTRUCTOR, call.typeSymbol());
        } else if (REFERENCES.contains(owner) && site.mayBeShared(index, 1)) {
            int[] slots = site.storeArguments(call.typeSymbol());
            site.code.dup();
            site.loadArguments(call.typeSymbol(), slots);
            site.code.with(call).aload(slots[0]);
            site.hook("referring");
            site.code.aconst_null().astore(slots[0]); // or the local would keep the referent
        } else {
            site.code.with(call);
        }
        if (owner.equals("java/lang/Enum")) {
            site.code.aload(0);
            site.hook("enumConstant");
        }
    }

    /** Called for each class before it is woven, and so before it can hash anything. Returns whether it had a hash to fix. */
    static boolean prepare(ClassModel model) {
        boolean any = false;
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof ClassEntry type && type.name().equalsString("java/util/Currency")) {
                IdentityHashes.fixCurrencies();
                any = true;
            } else if (entry instanceof MemberRefEntry member && givesOwnType(member)) {
                any |= fixIfEnum(member.owner().asInternalName());
            }
        }
        return any;
    }

    /** As a JDK enum's constants, {@code values} and {@code valueOf} do. */
    private static boolean givesOwnType(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        return owner.startsWith("java/")
                && (member instanceof FieldRefEntry
                        || member.name().stringValue().startsWith("value"))
                && member.type().stringValue().endsWith("L" + owner + ";");
    }

    private static boolean fixIfEnum(String name) {
        try {
            Class<?> type = Class.forName(Names.dotted(name), false, ClassLoader.getPlatformClassLoader());
            if (type.isEnum()) {
                IdentityHashes.fixJdkEnum(type);
            }
            return type.isEnum();
        } catch (ClassNotFoundException _) {
            return false; // whoever uses the class is told
        }
    }

    static boolean comparesByVarHandle(WovenMethod site, InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol();
        return call.owner().name().equalsString("java/lang/invoke/VarHandle")
                && call.name().stringValue().matches("(weakC|c)ompareAnd.*")
                && type.parameterCount() >= 2
                && site.owner.hierarchy.mayBeShared(type.parameterType(type.parameterCount() - 2));
    }

    /** {@code isHandle(expected) ? exchange(variable, arguments) : the call itself} */
    static void compare(WovenMethod site, InvokeInstruction call) {
        CodeBuilder code = site.code;
        MethodTypeDesc type = call.typeSymbol();
        Label plain = code.newLabel();
        Label done = code.newLabel();
        int[] slots = site.storeArguments(type);
        code.aload(slots[slots.length - 2]);
        site.hook("isHandle");
        code.ifeq(plain).loadConstant(slots.length).anewarray(ConstantDescs.CD_Object);
        for (int i = 0; i < slots.length; i++) {
            code.dup().loadConstant(i).loadLocal(TypeKind.from(type.parameterType(i)), slots[i]);
            Boxing.box(code, type.parameterType(i));
            code.aastore();
        }
        code.loadConstant(call.name().stringValue().contains("Set") ? 1 : 0);
        site.hook("exchange");
        Boxing.unbox(code, type.returnType());
        code.goto_(done).labelBinding(plain);
        site.loadArguments(type, slots);
        code.with(call).labelBinding(done);
    }
}
