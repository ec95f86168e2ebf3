package dev.weft.values.naming;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.Jumps;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import java.io.Serializable;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Names the class of an application's lambda, and makes such a class again from the name. The weaver makes every lambda
 * serializable, which is how its class can be asked what it was made from. Its captured values are ordinary fields.
 *
 * <p>Compilers number lambda bodies, so an edit can give a saved name to another lambda. A body is therefore found by its
 * fingerprint. An edited one is accepted only if it cannot be mistaken: it is its method's only lambda of that
 * signature, before and after, and no two captured values could have swapped places.
 */
public final class AppLambdas {
    private static final int WORDS = 15;

    private AppLambdas() {}

    /**
     * Hashes of a body, each zero if it is unknown. Format 1 has no {@link WholeCode}, and only javac's bodies have a
     * fingerprint and a hash of their {@link Jumps}.
     */
    private record Code(long fingerprint, long jumps, long whole) {
        static final Code NONE = new Code(0, 0, 0);

        static Code of(MethodModel body, ClassLoader loader) {
            long whole = WholeCode.of(body, loader);
            return isOfJavac(body.methodName().stringValue())
                    ? new Code(
                            Fingerprints.of(ClassFiles.code(body), body.parent().orElseThrow()),
                            Fingerprints.hash(Jumps.of(body, loader)),
                            whole)
                    : new Code(0, 0, whole);
        }

        /** They may differ in their handlers, and in the anonymous classes inside them. */
        boolean isLike(Code today) {
            return fingerprint == today.fingerprint && (jumps == 0 || jumps == today.jumps);
        }

        boolean matches(Code today) {
            return whole == 0 ? isLike(today) : whole == today.whole;
        }
    }

    /**
     * The words of a layout's origin.
     *
     * @param twins how many of the class's bodies have this code
     */
    private record LambdaSite(
            String factory,
            String method,
            String erased,
            String instantiated,
            String markers,
            String bridges,
            int bodyKind,
            String bodyOwner,
            String bodyName,
            String bodyType,
            Code code,
            boolean unmistakable,
            int twins) {

        static LambdaSite parse(String origin) {
            String[] w = origin.split("\n", -1);
            if (w.length != WORDS
                    && w.length != TypeLayout.FORMAT_1_LAMBDA_WORDS
                    && w.length != TypeLayout.FIRST_LAMBDA_WORDS) {
                throw new IllegalArgumentException("malformed input: a lambda of " + w.length + " words");
            }
            return new LambdaSite(
                    w[0],
                    w[1],
                    w[2],
                    w[3],
                    w[4],
                    w[5],
                    Integer.parseInt(w[6]),
                    w[7],
                    w[8],
                    w[9],
                    new Code(
                            Long.parseLong(w[10]),
                            w.length > 12 ? Long.parseLong(w[12]) : 0,
                            w.length > 14 ? Long.parseLong(w[14]) : 0),
                    Boolean.parseBoolean(w[11]),
                    w.length > 13 ? Integer.parseInt(w[13]) : 1);
        }

        String origin() {
            return String.join(
                    "\n",
                    factory,
                    method,
                    erased,
                    instantiated,
                    markers,
                    bridges,
                    Integer.toString(bodyKind),
                    bodyOwner,
                    bodyName,
                    bodyType,
                    Long.toString(code.fingerprint),
                    Boolean.toString(unmistakable),
                    Long.toString(code.jumps),
                    Integer.toString(twins),
                    Long.toString(code.whole));
        }
    }

    public static TypeLayout layout(Class<?> type, AppClasses classes) {
        SerializedLambda lambda = describe(type);
        Class<?> host = classes.classNamed(lambda.getCapturingClass().replace('/', '.'));
        if (!classes.isApplication(host)) {
            throw UnsupportedTypes.of(type);
        }
        Class<?> face = classes.classNamed(lambda.getFunctionalInterfaceClass().replace('/', '.'));
        List<Class<?>> captured =
                Fields.of(type).stream().<Class<?>>map(Field::getType).toList();
        String method = lambda.getFunctionalInterfaceMethodName();
        String erased = lambda.getFunctionalInterfaceMethodSignature();
        String markers = Arrays.stream(type.getInterfaces())
                .filter(marker -> marker != face && marker != Serializable.class)
                .map(Class::getName)
                .collect(Collectors.joining(" "));
        String bridges = Arrays.stream(type.getDeclaredMethods())
                .filter(declared -> declared.getName().equals(method))
                .map(declared -> MethodType.methodType(declared.getReturnType(), declared.getParameterTypes())
                        .descriptorString())
                .filter(signature -> !signature.equals(erased))
                .sorted()
                .collect(Collectors.joining(" "));
        String name = lambda.getImplMethodName();
        Map<String, Code> bodies = bodies(host, name, lambda.getImplMethodSignature());
        Code code = bodies.getOrDefault(name, Code.NONE);
        LambdaSite site = new LambdaSite(
                MethodType.methodType(face, captured).descriptorString(),
                method,
                erased,
                lambda.getInstantiatedMethodType(),
                markers,
                bridges,
                lambda.getImplMethodKind(),
                lambda.getImplClass().replace('/', '.'),
                name,
                lambda.getImplMethodSignature(),
                code,
                siblings(bodies, name).size() == 1
                        && !NumberedClass.hasLookalike(host)
                        && Set.copyOf(captured).size() == captured.size(),
                (int) bodies.values().stream()
                        .filter(code.fingerprint == 0 ? code::equals : code::isLike)
                        .count());
        return new TypeLayout(TypeLayout.Form.LAMBDA, host.getName(), site.origin(), "", List.of());
    }

    /** The class in whose code the lambda was written. Null if the type is no lambda of the application's. */
    public static @Nullable Class<?> maybeHost(Class<?> type) {
        if (!type.isHidden() || Classes.isJdk(type)) {
            return null;
        }
        try {
            return Class.forName(describe(type).getCapturingClass().replace('/', '.'), false, type.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Whether the lambda has a body, and its first captured value is the object whose code has made it. */
    public static boolean capturesThis(Class<?> type) {
        SerializedLambda lambda = describe(type);
        return lambda.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic
                && WholeCode.isNumbered(lambda.getImplMethodName());
    }

    /** The name of the method that the lambda runs. */
    public static String targetName(Class<?> type) {
        return describe(type).getImplMethodName();
    }

    public static SerializedLambda describe(Class<?> type) {
        try {
            MethodHandle replace =
                    JdkAccess.LOOKUP.findVirtual(type, "writeReplace", MethodType.methodType(Object.class));
            return (SerializedLambda) replace.invoke(RawMemory.blank(type));
        } catch (NoSuchMethodException e) {
            throw UnsupportedTypes.of(type);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** The code of the host's lambda bodies of that signature; none for a method reference. */
    private static Map<String, Code> bodies(Class<?> host, String name, String signature) {
        Map<String, Code> bodies = new TreeMap<>();
        ClassModel model = WholeCode.isNumbered(name) ? ClassFiles.maybeOf(host) : null;
        if (model != null) {
            for (MethodModel method : model.methods()) {
                String candidate = method.methodName().stringValue();
                if (WholeCode.isNumbered(candidate)
                        && isOfJavac(candidate) == isOfJavac(name)
                        && method.methodType().equalsString(signature)) {
                    bodies.put(candidate, Code.of(method, host.getClassLoader()));
                }
            }
        }
        return bodies;
    }

    private static boolean isOfJavac(String body) {
        return body.startsWith(Fingerprints.LAMBDA_PREFIX);
    }

    /** The bodies that were written in the same method as this one. */
    private static List<String> siblings(Map<String, Code> bodies, String name) {
        return bodies.keySet().stream()
                .filter(other -> methodOf(other).equals(methodOf(name)))
                .toList();
    }

    /** Kotlin has {@code method$lambda$0}, and Scala {@code method$$anonfun$1} or {@code $anonfun$method$1}. */
    private static String methodOf(String body) {
        return isOfJavac(body)
                ? body.substring(0, body.indexOf('$', Fingerprints.LAMBDA_PREFIX.length()) + 1)
                : WholeCode.unnumbered(body).replaceAll("\\$(lambda|anonfun|adapted)|\\$(?=\\$)", "");
    }

    /** Null unless it is clear which of the bodies that fit is the saved one. */
    private static @Nullable String maybeAmong(Map<String, Code> bodies, LambdaSite site, Predicate<Code> fits) {
        List<String> same = bodies.keySet().stream()
                .filter(name -> fits.test(bodies.getOrDefault(name, Code.NONE)))
                .toList();
        // If it was alone in its method, any other that fits there is new, and may have taken its number.
        if (same.contains(site.bodyName) && !site.unmistakable) {
            return site.bodyName;
        }
        List<String> near =
                same.stream().filter(siblings(bodies, site.bodyName)::contains).toList();
        // If fewer have this code than had it, one that is found elsewhere is not this lambda, moved.
        List<String> found = near.isEmpty() && same.size() >= site.twins ? same : near;
        return found.stream().map(bodies::get).distinct().count() == 1 ? found.getFirst() : null;
    }

    private static String bodyName(Class<?> host, LambdaSite site) {
        if (site.code.equals(Code.NONE)) {
            return site.bodyName;
        }
        Map<String, Code> bodies = bodies(host, site.bodyName, site.bodyType);
        String found = maybeAmong(bodies, site, site.code::matches);
        if (found == null
                && site.code.fingerprint != 0
                && site.twins == 1
                && bodies.values().stream().filter(site.code::isLike).count() == 1) {
            found = maybeAmong(bodies, site, site.code::isLike);
        }
        if (found != null) {
            return found;
        }
        List<String> siblings = siblings(bodies, site.bodyName);
        if (site.unmistakable && siblings.size() == 1 && !NumberedClass.hasLookalike(host)) {
            return siblings.getFirst();
        }
        throw changed(host, site, null);
    }

    /** Whether the two layouts are of lambdas with the same code. */
    public static boolean haveSameCode(TypeLayout one, TypeLayout other) {
        return LambdaSite.parse(one.origin()).code.matches(LambdaSite.parse(other.origin()).code);
    }

    public static Class<?> link(TypeLayout saved, AppClasses classes) {
        LambdaSite site = LambdaSite.parse(saved.origin());
        Class<?> host = classes.classNamed(saved.name());
        if (!classes.isApplication(host)) {
            throw changed(host, site, null);
        }
        try {
            MethodHandles.Lookup lookup = JdkAccess.LOOKUP.in(host);
            List<Object> arguments = new ArrayList<>(List.of(
                    signature(site.erased, host),
                    body(lookup, site, classes),
                    signature(site.instantiated, host),
                    LambdaMetafactory.FLAG_SERIALIZABLE
                            | LambdaMetafactory.FLAG_MARKERS
                            | LambdaMetafactory.FLAG_BRIDGES));
            addCounted(arguments, site.markers, classes::classNamed);
            addCounted(arguments, site.bridges, bridge -> signature(bridge, host));
            MethodHandle factory = LambdaMetafactory.altMetafactory(
                            lookup, site.method, signature(site.factory, host), arguments.toArray())
                    .getTarget();
            for (Class<?> captured : factory.type().parameterList()) {
                factory = MethodHandles.collectArguments(factory, 0, MethodHandles.zero(captured));
            }
            return factory.invoke().getClass();
        } catch (ReflectiveOperationException
                | java.lang.invoke.LambdaConversionException
                | TypeNotPresentException e) {
            throw changed(host, site, e);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static void addCounted(List<Object> arguments, String words, Function<String, Object> meaning) {
        List<Object> values = words.isEmpty()
                ? List.of()
                : Arrays.stream(words.split(" ")).map(meaning).toList();
        arguments.add(values.size());
        arguments.addAll(values);
    }

    private static MethodType signature(String descriptor, Class<?> host) {
        return MethodType.fromMethodDescriptorString(descriptor, host.getClassLoader());
    }

    private static MethodHandle body(MethodHandles.Lookup lookup, LambdaSite site, AppClasses classes)
            throws ReflectiveOperationException {
        Class<?> host = lookup.lookupClass();
        Class<?> owner = classes.classNamed(site.bodyOwner);
        if (!classes.isApplication(owner)) {
            owner = referencedOwner(host, owner, site, classes);
        }
        String name = bodyName(host, site);
        MethodType type = signature(site.bodyType, host);
        return switch (site.bodyKind) {
            case MethodHandleInfo.REF_invokeStatic -> lookup.findStatic(owner, name, type);
            case MethodHandleInfo.REF_invokeSpecial -> lookup.findSpecial(owner, name, type, host);
            case MethodHandleInfo.REF_newInvokeSpecial -> lookup.findConstructor(owner, type);
            default -> lookup.findVirtual(owner, name, type);
        };
    }

    /** Bytes may name a JDK method only if the application's own code has a method reference to it. */
    private static Class<?> referencedOwner(Class<?> host, Class<?> declaring, LambdaSite site, AppClasses classes) {
        ClassModel model = ClassFiles.maybeOf(host);
        if (model != null) {
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof MethodHandleEntry handle
                        && handle.reference().name().equalsString(site.bodyName)
                        && handle.reference().type().equalsString(site.bodyType)) {
                    Class<?> owner = classes.classNamed(
                            handle.reference().owner().asInternalName().replace('/', '.'));
                    if (declaring.isAssignableFrom(owner)) {
                        return owner;
                    }
                }
            }
        }
        throw changed(host, site, null);
    }

    private static ValueException changed(Class<?> host, LambdaSite site, @Nullable Throwable cause) {
        return new ValueException(
                "it holds a lambda (" + site.bodyName + ") that " + host.getName() + " no longer has, or has in a form"
                        + " that could be another's. Put the lambda back as it was; in state, prefer a named class or"
                        + " a method reference",
                cause);
    }
}
