package dev.weft.weave.rewrite;

import dev.weft.objects.task.StreamPieces;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.weave.analysis.Polls;
import dev.weft.weave.analysis.SharedRules;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Superclass;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.ConstantPoolBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Weaves one class at a time. Safe for many threads.
 *
 * <p>Every class gets new code for monitors ({@link MonitorSites}), fields of shared objects and statics ({@link
 * FieldSites}), calls of unwoven code ({@link CallSites}), lambdas ({@link LambdaSites}), reference comparisons and {@link
 * Polls}. A shareable class also gets an {@link Identity}, a constructor for blank instances, and {@link Prologues}.
 */
public final class Weaver {
    /** The method that a class gets if it cannot be woven. */
    public static final String REFUSAL = "weft$refuse";

    private static final MethodTypeDesc BLANK = MethodTypeDesc.of(ConstantDescs.CD_void, Names.IDENTITY);
    private static final MethodTypeDesc EQUALS = MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object);
    private static final MethodTypeDesc HASH_CODE = MethodTypeDesc.of(ConstantDescs.CD_int);
    private static final MethodTypeDesc WRITE_REPLACE = MethodTypeDesc.of(ConstantDescs.CD_Object);
    private static final int ADDED = ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC;

    private final Hierarchy hierarchy;
    private final ClassFile classFile;
    private final Set<String> fixedHashesFor = ConcurrentHashMap.newKeySet();
    private final Set<String> failed = ConcurrentHashMap.newKeySet();

    public Weaver(Hierarchy hierarchy) {
        IdentityHashes.prepare();
        StreamPieces.prepare();
        this.hierarchy = hierarchy;
        this.classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    }

    /**
     * A class that cannot be woven comes back as one that refuses to initialise: it must never run unwoven. A proxy only
     * passes calls on, and its statics would break the rules for shared classes.
     */
    public byte[] weave(byte[] original) {
        ClassModel model = classFile.parse(original);
        try {
            if (hierarchy.isProxy(hierarchy.define(model))) {
                return original;
            }
            String strayHook = SharedRules.strayHook(hierarchy, model);
            if (strayHook != null) {
                return refusing(model, strayHook);
            }
            if (IdentitySites.prepare(model)) {
                fixedHashesFor.add(model.thisClass().asInternalName());
            }
            return build(model, false);
        } catch (RuntimeException e) {
            failed.add(model.thisClass().asInternalName());
            return refusing(
                    model,
                    "Weft could not adapt it (" + e + "). If a method is near the JVM's limit of 64 KB, split it.");
        }
    }

    /** Whether weaving that class had to {@linkplain IdentitySites#prepare prepare} this JVM for it. */
    boolean hasFixedHashesFor(String name) {
        return fixedHashesFor.contains(name);
    }

    /** The cause may have been a passing one, such as a failed read. */
    boolean hasFailedOn(String name) {
        return failed.contains(name);
    }

    private byte[] build(ClassModel model, boolean castsAtMerges) {
        WovenClass owner = new WovenClass(hierarchy, model, castsAtMerges);
        if (owner.refusal != null && hierarchy.info(owner.superclass()).isMissing()) {
            return refusing(model, owner.refusal); // Its members could clash with those that the superclass will get.
        }
        List<ClassDesc> merged = new ArrayList<>();
        byte[] woven = classFile
                .withOptions(ClassFile.ClassHierarchyResolverOption.of(type -> {
                    merged.add(type);
                    return hierarchy.getClassInfo(type);
                }))
                .build(model.thisClass(), ConstantPoolBuilder.of(model), builder -> {
                    model.forEach(element -> copy(owner, builder, element));
                    addMembers(owner, builder);
                });
        if (merged.stream().anyMatch(type -> hierarchy.info(Names.of(type)).isMissing())) {
            return castsAtMerges ? woven : build(model, true);
        }
        return owner.mayUnwind && !castsAtMerges ? UnwindSites.weave(classFile, hierarchy, woven) : woven;
    }

    private static void copy(WovenClass owner, ClassBuilder builder, ClassElement element) {
        if (element instanceof MethodModel method && method.code().isPresent()) {
            MethodWeaver.weave(owner, builder, method, Objects.requireNonNull(owner.listings.get(method)));
        } else if (element instanceof Superclass && IdentitySites.STAND_INS.containsKey(owner.superclass())) {
            builder.withSuperclass(IdentitySites.STAND_INS.get(owner.superclass()));
        } else {
            builder.with(element);
        }
    }

    private static void addMembers(WovenClass owner, ClassBuilder builder) {
        // Weaving one bridge may add another.
        for (int woven = 0; woven < owner.lambdas.bridgeCount(); ) {
            List<MethodModel> bridges = owner.lambdas.bridges();
            for (MethodModel bridge : bridges.subList(woven, bridges.size())) {
                MethodWeaver.weave(
                        owner, builder, bridge, new Listing(bridge.code().orElseThrow()));
            }
            woven = bridges.size();
        }
        if (owner.shareable && !owner.info.isInterface()) {
            builder.withMethodBody(
                    Names.CONSTRUCTOR,
                    BLANK,
                    ClassFile.ACC_PROTECTED | ClassFile.ACC_SYNTHETIC,
                    code -> blank(owner, code));
        }
        if (owner.root) {
            addIdentity(owner, builder);
        }
        if (owner.shared
                && owner.hierarchy.isSubtype(owner.info.name(), "java/io/Serializable")
                && !declares(owner, "writeReplace", WRITE_REPLACE)) {
            builder.withMethodBody(
                    "writeReplace", WRITE_REPLACE, ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC, code -> {
                        Names.hook(code.aload(0), "serialising");
                        code.aload(0).areturn();
                    });
        }
        if (owner.shared && !declares(owner, Names.INITIALISER, ConstantDescs.MTD_void)) {
            builder.withMethodBody(Names.INITIALISER, ConstantDescs.MTD_void, ClassFile.ACC_STATIC, code -> {
                MethodWeaver.checkClass(owner, code);
                code.return_();
            });
        }
    }

    /** The constructor of handles and of bodies about to be loaded. It runs no application code. */
    private static void blank(WovenClass owner, CodeBuilder code) {
        ClassDesc superclass = ClassDesc.ofInternalName(owner.superclass());
        if (owner.root) {
            code.aload(0).invokespecial(superclass, Names.CONSTRUCTOR, ConstantDescs.MTD_void);
            code.aload(0).aload(1).putfield(owner.desc, Names.IDENTITY_MEMBER, Names.IDENTITY);
        } else {
            code.aload(0).aload(1).invokespecial(superclass, Names.CONSTRUCTOR, BLANK);
        }
        code.return_();
    }

    private static void addIdentity(WovenClass owner, ClassBuilder builder) {
        List<ClassEntry> interfaces = new ArrayList<>(owner.model.interfaces());
        interfaces.add(builder.constantPool().classEntry(Names.SHARED_OBJECT));
        builder.withInterfaces(interfaces);
        builder.withField(
                Names.IDENTITY_MEMBER,
                Names.IDENTITY,
                ClassFile.ACC_PROTECTED | ClassFile.ACC_TRANSIENT | ClassFile.ACC_SYNTHETIC);
        builder.withMethodBody(
                Names.IDENTITY_MEMBER,
                MethodTypeDesc.of(Names.IDENTITY),
                ADDED | ClassFile.ACC_FINAL,
                code -> code.aload(0)
                        .getfield(owner.desc, Names.IDENTITY_MEMBER, Names.IDENTITY)
                        .areturn());
        if (!declares(owner, "equals", EQUALS) && CallSites.isObjects(owner.superclass(), "equals")) {
            builder.withMethodBody("equals", EQUALS, ADDED, code -> {
                Names.hook(code.aload(0).aload(1), "same");
                code.ireturn();
            });
        }
        if (!declares(owner, "hashCode", HASH_CODE) && CallSites.isObjects(owner.superclass(), "hashCode")) {
            builder.withMethodBody("hashCode", HASH_CODE, ADDED, code -> {
                Names.hook(code.aload(0), "identityHash");
                code.ireturn();
            });
        }
    }

    private static boolean declares(WovenClass owner, String name, MethodTypeDesc type) {
        return owner.model.methods().stream()
                .anyMatch(method -> method.methodName().equalsString(name)
                        && method.methodTypeSymbol().equals(type));
    }

    private byte[] refusing(ClassModel model, String cause) {
        String name = model.thisClass().asInternalName();
        ClassTransform drop = ClassTransform.dropping(element ->
                element instanceof MethodModel method && method.methodName().equalsString(Names.INITIALISER));
        ClassTransform add = ClassTransform.endHandler(builder -> builder.withMethodBody(
                        REFUSAL, ConstantDescs.MTD_void, ClassFile.ACC_STATIC | ADDED, code -> {
                            if (hierarchy.isShared(name)) {
                                Names.hook(code.ldc(model.thisClass()).loadConstant(cause), "initialised");
                            } else {
                                Names.hook(code.loadConstant(Names.dotted(name) + " is refused: " + cause), "refuse");
                            }
                            code.return_();
                        })
                .withMethodBody(
                        Names.INITIALISER,
                        ConstantDescs.MTD_void,
                        ClassFile.ACC_STATIC,
                        code -> code.invokestatic(
                                        model.thisClass().asSymbol(),
                                        REFUSAL,
                                        ConstantDescs.MTD_void,
                                        (model.flags().flagsMask() & ClassFile.ACC_INTERFACE) != 0)
                                .return_()));
        return classFile.transformClass(model, drop.andThen(add));
    }
}
