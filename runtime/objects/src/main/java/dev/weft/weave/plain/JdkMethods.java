package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Effect.Gives;
import dev.weft.weave.plain.Effect.Trait;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.BaseStream;
import org.jspecify.annotations.Nullable;

/** What is known of the methods and types of the JDK and of Weft's API. Types go by their internal names. */
public final class JdkMethods {
    private static final String THROWABLE = "java/lang/Throwable";

    /** Any method may change an argument of these types. Summary statistics are consumers of numbers. */
    private static final Set<String> CONSUMED = Names.words("""
            java/lang/Appendable java/lang/StringBuilder java/lang/StringBuffer java/util/Random
            java/util/random/RandomGenerator java/util/function/IntConsumer java/util/function/LongConsumer
            java/util/function/DoubleConsumer""");

    private static final Set<String> FUNCTIONS = Names.words("""
            java/util/Comparator java/util/stream/Collector java/util/stream/Gatherer java/lang/Runnable java/util/concurrent/Callable
            dev/weft/Action""");

    /** The JDK may call these on any object that it holds. */
    static final Set<String> IMPLICIT = Names.words("""
            equals hashCode toString compareTo compare getMessage getLocalizedMessage getCause fillInStackTrace
            removeEldestEntry""");

    /** It calls these only on an operand that it iterates. */
    static final Set<String> ITERATING = Names.words("iterator hasNext next");

    /** It never calls these on the application's objects, in any listed method. */
    private static final Set<String> UNCALLED = Names.words("clone close remove finalize");

    private static final List<Class<?>> DISJOINT =
            List.of(Collection.class, Map.class, Map.Entry.class, Iterator.class, BaseStream.class, Optional.class);

    private static final Map<String, Optional<Class<?>>> CLASSES = new ConcurrentHashMap<>();

    private JdkMethods() {}

    /** Null unless the method is listed. The owner is the type that the call names. */
    public static @Nullable Effect maybeOf(String owner, String name, MethodTypeDesc type, boolean isStatic) {
        Effect listed = maybeListed(owner, name, type);
        if (listed == null) {
            return null;
        }
        boolean isUnnamed = listed(owner, name, type.parameterCount()) == null
                && isValue(owner)
                && !Names.matches(name, "equals|compareTo|wait|notify.*");
        Set<Integer> changed = new HashSet<>(listed.changed());
        List<String> operands = new Target(isStatic, owner, name, type).operandTypes();
        for (int i = 0; i < operands.size(); i++) {
            String operand = operands.get(i);
            if (listed.gives() != Gives.OUTSIDE && (isUnnamed ? !isHarmless(operand) : isPositioned(operand))) {
                return null;
            }
            boolean isReceiver = i == 0 && !isStatic;
            if (isReceiver
                    ? CONSUMED.contains(operand) && isFunction(operand)
                    : CONSUMED.contains(operand) || (isUnnamed && Types.isArray(operand))) {
                changed.add(i);
            }
        }
        if (listed.has(Trait.FILLS)
                && type.parameterCount() == 1
                && type.parameterType(0).isArray()) {
            return new Effect(Gives.NEW, Set.of(1), Set.of(Trait.STORES, Trait.FILLS));
        }
        return new Effect(listed.gives(), changed, listed.traits());
    }

    /** Whether a method of a value, which no line names, can do nothing unlisted with an operand of this type. */
    private static boolean isHarmless(String type) {
        return type.equals(Types.PRIMITIVE)
                || isValue(type)
                || isElement(type)
                || Types.isArray(type)
                || type.equals("java/lang/CharSequence")
                || (CONSUMED.contains(type) && !isFunction(type));
    }

    /** Reading one of these moves it on. */
    private static boolean isPositioned(String type) {
        return Names.matches(type, "java/nio/\\w*Buffer|java/text/\\w*Position");
    }

    /** Whether a function of this type may be summary statistics, which change when they are called. */
    static boolean mayBeStatistics(String type) {
        return Names.matches(type, "java/util/(function/(Int|Long|Double)Consumer|\\w*SummaryStatistics)");
    }

    private static @Nullable Effect maybeListed(String owner, String name, MethodTypeDesc type) {
        String family = Types.isArray(owner) ? Names.OBJECT : isA(owner, Throwable.class) ? THROWABLE : owner;
        Optional<Effect> effect = listed(family, name, type.parameterCount());
        if (effect == null) {
            effect = listed(family, JdkTable.ANY, 0);
        }
        boolean isOfEveryObject = !name.equals(Names.CONSTRUCTOR)
                && (!Program.jdkMethod(isA(owner, Enum.class) ? "java/lang/Enum" : Names.OBJECT, name, type)
                                .isEmpty()
                        || (isA(owner, Number.class) && name.endsWith("Value"))
                        || (isA(owner, Comparable.class) && name.equals("compareTo")));
        if (isOfEveryObject && (effect == null || name.startsWith("wait") || name.startsWith("notify"))) {
            effect = listed(Names.OBJECT, name, type.parameterCount());
        }
        return effect == null ? null : effect.orElse(null);
    }

    /** Null if no line names the method. */
    @SuppressWarnings("NullableOptional")
    private static @Nullable Optional<Effect> listed(String owner, String name, int parameters) {
        for (var block : JdkTable.of(owner).effects()) {
            Optional<Effect> effect = block.getOrDefault(name + "/" + parameters, block.get(name));
            if (effect != null) {
                return effect;
            }
        }
        return null;
    }

    /** Why a call of a method that is not listed stands in the way. */
    static Obstacle obstacleOf(Target target) {
        String method = target.owner() + "." + target.name();
        if (Names.matches(method, """
                java/util/concurrent/(locks/|Semaphore|CountDownLatch|CyclicBarrier|Phaser|Exchanger|\\w*(Blocking|Transfer|Synchronous|Delay)).*""")) {
            return Obstacle.PRIVATE_LOCK;
        }
        if (Names.matches(method, """
                java/lang/Thread.*|java/util/Timer.*|java/util/concurrent/\\w*(Executor|Future|Completion|ForkJoin|Task|Flow|Publisher).*|\
                dev/weft/Weft\\.(start|fork|firstOf)|.*\\.(parallel\\w*|sendAsync)""")) {
            return Obstacle.TASK;
        }
        return Names.matches(method, "java/lang/(reflect/|invoke/|foreign/|Class).*|.*(Updater|Unsafe)\\..*")
                ? Obstacle.REFLECTION
                : Obstacle.UNKNOWN;
    }

    /** Whether the proof follows every call that a listed method may make of this one, on an object of the application's. */
    static boolean mayOverride(java.lang.reflect.Method method) {
        Class<?> owner = method.getDeclaringClass();
        String name = method.getName();
        if (IMPLICIT.contains(name) || Modifier.isStatic(method.getModifiers())) {
            return true;
        }
        if (isFunction(Names.of(Names.desc(owner)))) {
            return Modifier.isAbstract(method.getModifiers())
                    && !owner.getPackageName().equals("java.util.stream");
        }
        return (ITERATING.contains(name) || UNCALLED.contains(name))
                && List.of("Object", "Iterable", "Iterator", "AutoCloseable", "Closeable")
                        .contains(owner.getSimpleName());
    }

    /** Whether its objects cannot change, and lead to none of the application's. */
    public static boolean isValue(String type) {
        return (JdkTable.of(type).isValue() && !isThrowable(type))
                || (type.startsWith("java/") && isA(type, Enum.class) && !type.equals("java/lang/Enum"));
    }

    /** Whether its objects lead to none that can change. */
    static boolean isLeaf(String type) {
        return Types.isArray(type)
                ? Types.component(type).equals(Types.PRIMITIVE)
                : JdkTable.of(type).isLeaf() && !isThrowable(type);
    }

    /** Whether a new object of this class belongs to the process, as a file's stream does. */
    static boolean isOutside(String type) {
        return Effect.OUTSIDE.equals(maybeListed(type, JdkTable.ANY, MethodTypeDesc.ofDescriptor("()V")));
    }

    /** Whether the statics of this class are immutable. */
    static boolean holdsValues(String type) {
        return isValue(type) || type.equals("java/util/Collections");
    }

    static boolean isFunction(String type) {
        return type.startsWith("java/util/function/") || FUNCTIONS.contains(type);
    }

    /** Whether it is the name of the abstract method of one of the JDK's functions. */
    static boolean isCalledAsFunction(String method) {
        return Names.matches(method, "(apply|get)(As\\w+)?|accept|test|compare|run|call");
    }

    static boolean isStream(String type) {
        return isA(type, BaseStream.class);
    }

    /** Whether a method keeps an operand of this type as it is, and takes nothing out of it. */
    static boolean isElement(String type) {
        return type.equals(Names.OBJECT)
                || type.equals("java/lang/Comparable")
                || type.equals("java/lang/Enum")
                || type.equals("java/lang/Record");
    }

    static boolean isThrowable(String type) {
        return isA(type, Throwable.class);
    }

    /** Whether it is a collection, a map, a stream or the like. */
    static boolean isContainer(String type) {
        return DISJOINT.stream().anyMatch(family -> isA(type, family));
    }

    /** No listed method makes an object that is two kinds of container. */
    static boolean mayHaveBoth(String one, String other) {
        return !isContainer(one)
                || (!isFunction(other)
                        && (!isContainer(other)
                                || DISJOINT.stream().anyMatch(family -> isA(one, family) && isA(other, family))));
    }

    private static boolean isA(String type, Class<?> ancestor) {
        Class<?> known = maybeClass(type);
        return known != null && ancestor.isAssignableFrom(known);
    }

    /** Null unless it is a class of the JDK's or of Weft's. It is not initialised. */
    static @Nullable Class<?> maybeClass(String type) {
        return CLASSES.computeIfAbsent(type, _ -> {
                    ClassLoader loader = Names.isWeft(type)
                            ? JdkMethods.class.getClassLoader()
                            : ClassLoader.getPlatformClassLoader();
                    try {
                        return Optional.of(Class.forName(Names.dotted(type), false, loader));
                    } catch (ClassNotFoundException _) {
                        return Optional.empty();
                    }
                })
                .orElse(null);
    }
}
