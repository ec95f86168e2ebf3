package dev.weft.values;

import dev.weft.Shared;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the initialiser of a field that is transient or was added, and nothing else of the constructor, which has had its
 * effect once already. javac copies an initialiser into each constructor as {@code this.field = expression}; that
 * expression is cut out into a method of its own.
 */
final class Initialisers {
    private Initialisers() {}

    /** Empty if the field has no initialiser, or gets its value from a constructor's arguments. */
    static Optional<Consumer<Node>> ofAdded(Field field) {
        return Optional.ofNullable(maybeExpression(field)).map(expression -> assignment(new Slot(field), expression));
    }

    /** A transient field whose initialiser cannot run alone keeps its default, as in Java's own serialisation. */
    static Optional<Consumer<Node>> ofTransient(Field field) {
        try {
            return ofAdded(field);
        } catch (Unfit e) {
            return Optional.empty();
        }
    }

    private static Consumer<Node> assignment(Slot slot, MethodHandle expression) {
        return node -> {
            try {
                slot.set(node.value, expression.invoke(node.self));
            } catch (Error e) {
                throw e;
            } catch (Throwable e) {
                throw new Unfit("the initialiser of " + Refusals.name(slot.field) + " threw " + e, e);
            }
        };
    }

    private static @Nullable MethodHandle maybeExpression(Field field) {
        Class<?> owner = field.getDeclaringClass();
        ClassModel model = Internals.isJdk(owner) || owner.isHidden() ? null : ClassFiles.maybeOf(owner);
        if (model == null) {
            return null;
        }
        List<CodeElement> common = null;
        for (MethodModel method : model.methods()) {
            List<CodeElement> code = ClassFiles.isConstructor(method) ? ClassFiles.code(method) : List.of();
            int end = 0;
            while (end < code.size() && !ClassFiles.assigns(code.get(end), field)) {
                end++;
            }
            if (end < code.size()) {
                List<CodeElement> statement = maybeStatement(code.subList(0, end), field);
                if (statement == null
                        || (common != null && Fingerprints.of(common, model) != Fingerprints.of(statement, model))) {
                    return null;
                }
                common = statement;
            }
        }
        return common == null ? null : define(common, field);
    }

    /** The shortest tail of the code that leaves {@code this} and a value on the stack, if it needs no arguments. */
    private static @Nullable List<CodeElement> maybeStatement(List<CodeElement> code, Field field) {
        for (int start = code.size() - 1; start >= 0; start--) {
            CodeElement first = code.get(start);
            if (first instanceof LoadInstruction load) {
                if (load.slot() != 0) {
                    return null;
                }
                List<CodeElement> tail = code.subList(start, code.size());
                if (maybeCompile(tail, field) != null) {
                    return tail;
                }
            }
        }
        return null;
    }

    private static byte @Nullable [] maybeCompile(List<CodeElement> statement, Field field) {
        Class<?> owner = field.getDeclaringClass();
        TypeKind result = TypeKind.from(field.getType()).asLoadable();
        MethodTypeDesc signature = signature(field).describeConstable().orElseThrow();
        var resolver = ClassHierarchyResolver.ofClassLoading(owner.getClassLoader());
        try {
            return ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver))
                    .build(
                            ClassDesc.of(owner.getName() + "$Initialiser"),
                            type -> type.withMethodBody("value", signature, ClassFile.ACC_STATIC, code -> {
                                statement.forEach(code::with);
                                code.storeLocal(result, 1)
                                        .pop()
                                        .loadLocal(result, 1)
                                        .return_(result);
                            }));
        } catch (IllegalArgumentException e) {
            // It starts in the middle of the expression: the stack underflows, or a label is missing.
            return null;
        }
    }

    private static MethodType signature(Field field) {
        return MethodType.methodType(field.getType(), field.getDeclaringClass());
    }

    private static MethodHandle define(List<CodeElement> statement, Field field) {
        if (statement.stream().anyMatch(element -> needsItsClass(element, field))) {
            throw cannotRunAlone(field, null);
        }
        try {
            MethodHandles.Lookup defined = Internals.LOOKUP
                    .in(field.getDeclaringClass())
                    .defineHiddenClass(
                            Objects.requireNonNull(maybeCompile(statement, field)),
                            true,
                            MethodHandles.Lookup.ClassOption.NESTMATE);
            return defined.findStatic(defined.lookupClass(), "value", signature(field));
        } catch (ReflectiveOperationException | VerifyError e) {
            throw cannotRunAlone(field, e);
        }
    }

    /** A lambda made elsewhere could not be saved, and a shared object cannot be called while it is being loaded. */
    private static boolean needsItsClass(CodeElement element, Field field) {
        Class<?> owner = field.getDeclaringClass();
        return switch (element) {
            case InvokeDynamicInstruction site ->
                !Modifier.isTransient(field.getModifiers())
                        && site.bootstrapMethod().owner().displayName().equals(LambdaMetafactory.class.getSimpleName());
            case InvokeInstruction call ->
                owner.isAnnotationPresent(Shared.class)
                        && call.opcode() != Opcode.INVOKESTATIC
                        && call.owner().asInternalName().equals(ClassFiles.internalName(owner));
            default -> false;
        };
    }

    private static Unfit cannotRunAlone(Field field, @Nullable Throwable cause) {
        return new Unfit(
                "the new field " + Refusals.name(field) + " has an initialiser that cannot run apart from the"
                        + " constructor, such as one with a lambda or a call on this. Move it into a static method",
                cause);
    }
}
