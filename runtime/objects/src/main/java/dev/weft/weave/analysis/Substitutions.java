package dev.weft.weave.analysis;

import dev.weft.objects.hooks.AtomicSubstitutes;
import dev.weft.objects.hooks.LookupSubstitutes;
import dev.weft.objects.hooks.Substitutes;
import dev.weft.objects.hooks.ThreadSubstitutes;
import dev.weft.objects.hooks.WaitSubstitutes;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds the method of {@link Substitutes} or its kin that stands in for a JDK method. */
public final class Substitutions {
    private static final Map<String, List<Substitution>> BY_SIGNATURE = new HashMap<>();

    /** Stands in for the method of {@code owner} and its subtypes. */
    public record Substitution(ClassDesc holder, String owner, String name, MethodTypeDesc type) {
        public void call(CodeBuilder code) {
            code.invokestatic(holder, name, type);
        }
    }

    static {
        addAll(Substitutes.class);
        addAll(ThreadSubstitutes.class);
        addAll(LookupSubstitutes.class);
        addAll(WaitSubstitutes.class);
        addAll(AtomicSubstitutes.class);
        addWeakerForms(AtomicReference.class);
        addWeakerForms(AtomicReferenceArray.class);
    }

    private static void addAll(Class<?> substitutes) {
        ClassDesc holder = Names.desc(substitutes);
        for (Method method : substitutes.getDeclaredMethods()) {
            if (Modifier.isPublic(method.getModifiers())) {
                String name = method.getName();
                MethodTypeDesc type = Names.type(method);
                switch (name) {
                    case "holdsLock", "currentThread", "interrupted" ->
                        add(name, type, new Substitution(holder, "java/lang/Thread", name, type));
                    case "identityHashCode" ->
                        add(name, type, new Substitution(holder, "java/lang/System", name, type));
                    case "toIdentityString" ->
                        add(name, type, new Substitution(holder, "java/util/Objects", name, type));
                    case "asInterfaceInstance", "wrapperInstanceTarget" ->
                        add(name, type, new Substitution(holder, "java/lang/invoke/MethodHandleProxies", name, type));
                    case "reflectAs" ->
                        add(name, type, new Substitution(holder, "java/lang/invoke/MethodHandles", name, type));
                    case "park", "parkNanos", "parkUntil", "unpark" ->
                        add(name, type, new Substitution(holder, "java/util/concurrent/locks/LockSupport", name, type));
                    default ->
                        add(
                                name,
                                type.dropParameterTypes(0, 1),
                                new Substitution(holder, Names.of(type.parameterType(0)), name, type));
                }
            }
        }
    }

    private static void addWeakerForms(Class<?> atomic) {
        ClassDesc receiver = Names.desc(atomic);
        for (Method weaker : atomic.getDeclaredMethods()) {
            String name = weaker.getName();
            if (Names.matches(name, "weakCompareAndSet.*|compareAndExchange.+")) {
                MethodTypeDesc type = Names.type(weaker);
                String strongest = name.startsWith("weak") ? "compareAndSet" : "compareAndExchange";
                add(
                        name,
                        type,
                        new Substitution(
                                Names.desc(AtomicSubstitutes.class),
                                Names.of(receiver),
                                strongest,
                                type.insertParameterTypes(0, receiver)));
            }
        }
    }

    private Substitutions() {}

    private static void add(String name, MethodTypeDesc original, Substitution substitution) {
        BY_SIGNATURE
                .computeIfAbsent(name + original.descriptorString(), _ -> new ArrayList<>())
                .add(substitution);
    }

    /** The types whose instance method of that name and type has a substitute. */
    public static List<String> receiversOf(String name, MethodTypeDesc type) {
        return BY_SIGNATURE.getOrDefault(name + type.descriptorString(), List.of()).stream()
                .filter(candidate -> candidate.type().parameterCount() > type.parameterCount())
                .map(Substitution::owner)
                .toList();
    }

    public static @Nullable Substitution find(
            Hierarchy hierarchy, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        int operands = type.parameterCount() + (opcode == Opcode.INVOKESTATIC ? 0 : 1);
        for (Substitution candidate : BY_SIGNATURE.getOrDefault(name + type.descriptorString(), List.of())) {
            // A super call must stay one, or an override would call itself; Object's methods here are final.
            boolean applies = candidate.owner().equals(Names.OBJECT)
                    || (opcode != Opcode.INVOKESPECIAL && hierarchy.isSubtype(owner, candidate.owner()));
            if (applies && candidate.type().parameterCount() == operands) {
                return candidate;
            }
        }
        return null;
    }
}
