package dev.weft.objects.shared;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.naming.Captures;
import dev.weft.values.naming.FormerNames;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives a shared class's operations the names that they have in requests. A request from another version of the class must reach
 * what its sender meant, or nothing. Used once.
 *
 * <ul>
 *   <li>A member goes by its signature, so it may move between superclasses or be overridden.
 *   <li>It is also found with its class's name in front. An overridden one has only that name, and so have all members that share a
 *       signature with one that they do not override.
 *   <li>A lambda's body goes by its code, since an edit may give its number to another. Those with equal code go by their order too.
 * </ul>
 */
final class OperationNames {
    private record Named(String key, Member member, boolean writes) {}

    private final Class<?> type;
    private final Map<String, List<Named>> bySignature = new HashMap<>();
    private final Map<Class<?>, Map<String, String>> numbered = new HashMap<>();

    OperationNames(Class<?> type) {
        this.type = type;
    }

    /** Whatever overrides a method must come before it. */
    void add(String key, Member member, boolean writes, String signature) {
        String name =
                isNumbered(member) ? byCode(member.getDeclaringClass()).getOrDefault(signature, signature) : signature;
        bySignature.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Named(key, member, writes));
    }

    private static boolean isNumbered(Member member) {
        return member instanceof Method
                && Modifier.isPrivate(member.getModifiers())
                && WholeCode.isNumbered(member.getName());
    }

    /** The names of a class's numbered methods, by their signatures. No two are equal. */
    private Map<String, String> byCode(Class<?> owner) {
        return numbered.computeIfAbsent(owner, _ -> {
            Map<String, String> names = new HashMap<>();
            Map<String, Integer> twins = new HashMap<>();
            List<MethodModel> methods = Stream.ofNullable(ClassFiles.maybeOf(owner))
                    .flatMap(model -> model.methods().stream())
                    .filter(method -> WholeCode.isNumbered("" + method.methodName()))
                    .sorted(Comparator.comparing(method -> "" + method.methodName()))
                    .toList();
            for (MethodModel method : methods) {
                String code =
                        WholeCode.of(method, owner.getClassLoader()) + WholeCode.unnumbered("" + method.methodType());
                names.put(
                        "" + method.methodName() + method.methodType(),
                        code + twins.merge(code, 1, Integer::sum) + placeOfThis(method));
            }
            return names;
        });
    }

    /** Release 0.5.0 takes a static body's first parameter of its class for {@code this}. It must not find a body for which that is wrong. */
    private static String placeOfThis(MethodModel body) {
        int self = body.flags().has(AccessFlag.STATIC) ? Captures.parameterForThis(body) : -1;
        List<ClassDesc> parameters = body.methodTypeSymbol().parameterList();
        return self < 0 || parameters.indexOf(parameters.get(self)) == self ? "" : " this " + self;
    }

    void addTo(Map<String, Operation> byKey, Long2ObjectMap<Operation> byId) {
        bySignature.forEach((signature, members) -> {
            Named first = members.getFirst();
            boolean isClear = members.stream().skip(1).allMatch(other -> standsFor(first.member, other.member));
            for (Named named : members) {
                Class<?> owner = named.member.getDeclaringClass();
                String full = FormerNames.first(owner.getClassLoader(), owner.getName()) + "." + signature;
                Operation operation =
                        new Operation(type, named.member, named.writes, isClear && named == first ? signature : full);
                byKey.put(named.key.intern(), operation);
                byId.put(operation.id, operation);
                byId.put(Fingerprints.hash(full), operation);
            }
        });
    }

    /** Whether the first overrides the other. */
    private static boolean standsFor(Member first, Member other) {
        boolean isVisible = (other.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED)) != 0
                || (!Modifier.isPrivate(other.getModifiers())
                        && first.getDeclaringClass()
                                .getPackageName()
                                .equals(other.getDeclaringClass().getPackageName()));
        return other instanceof Method && isVisible && !Modifier.isPrivate(first.getModifiers());
    }
}
