package dev.weft.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.weft.RefusedError;
import dev.weft.objects.shared.Identity;
import dev.weft.weave.code.Names;
import dev.weft.weave.code.Targets;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * For the classes of a loader that cannot see the runtime, and so cannot be woven. They refuse to lock a shared object or to use
 * its fields, which would act on one local handle. The check goes through a class in {@code java.lang}, which every loader sees.
 */
final class Guard {
    private static final ClassDesc BRIDGE = ClassDesc.of("java.lang.WeftGuard");
    private static final ClassDesc CONSUMER = Names.desc(Consumer.class);
    private static final MethodTypeDesc SHAPE = MethodTypeDesc.of(CD_void, CD_Object);
    private static final String CHECK = "check";

    private Guard() {}

    /** Once in a JVM, and before any class is guarded. */
    static void install() {
        byte[] bridge = ClassFile.of()
                .build(
                        BRIDGE,
                        type -> type.withField(CHECK, CONSUMER, ClassFile.ACC_STATIC)
                                .withMethodBody(
                                        CHECK,
                                        SHAPE,
                                        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                                        code -> code.getstatic(BRIDGE, CHECK, CONSUMER)
                                                .aload(0)
                                                .invokeinterface(CONSUMER, "accept", SHAPE)
                                                .return_()));
        Consumer<@Nullable Object> check = Guard::check;
        try {
            MethodHandles.Lookup jdk = MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup());
            jdk.findStaticVarHandle(jdk.defineClass(bridge), CHECK, Consumer.class)
                    .set(check);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void check(@Nullable Object target) {
        Identity identity = Identity.of(target);
        if (identity != null) {
            throw new RefusedError(
                    "A class whose loader cannot see Weft locks " + identity.ref + " or uses a field of it,"
                            + " which would act on this process alone. Give that class loader the application's as its parent.");
        }
    }

    /** Adds no jump, so the stack maps stay as they are, and no other class needs to be read. */
    static byte[] add(byte[] original) {
        ClassFile files = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
        ClassModel model = files.parse(original);
        String home = model.thisClass().asSymbol().packageName();
        Predicate<MethodModel> due = method ->
                method.code().stream().flatMap(CodeModel::elementStream).anyMatch(element -> isGuarded(element, home));
        if (model.methods().stream().noneMatch(due)) {
            return original;
        }
        return files.transformClass(model, ClassTransform.transformingMethods(due, (method, element) -> {
            if (element instanceof CodeModel body) {
                method.withCode(code -> copy(body, code, home));
            } else {
                method.with(element);
            }
        }));
    }

    private static boolean isGuarded(CodeElement element, String home) {
        return switch (element) {
            case MonitorInstruction monitor -> monitor.opcode() == Opcode.MONITORENTER;
            case FieldInstruction access ->
                (access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.PUTFIELD)
                        && !access.owner().asSymbol().packageName().equals(home);
            default -> false;
        };
    }

    private static void copy(CodeModel body, CodeBuilder code, String home) {
        for (CodeElement element : body) {
            if (isGuarded(element, home)) {
                Targets.copy(code, element);
                code.invokestatic(BRIDGE, CHECK, SHAPE);
            }
            if (!(element instanceof StackMapTableAttribute)) {
                code.with(element);
            }
        }
        body.findAttribute(Attributes.stackMapTable())
                .ifPresent(maps -> code.with(StackMapTableAttribute.of(maps.entries())));
    }
}
