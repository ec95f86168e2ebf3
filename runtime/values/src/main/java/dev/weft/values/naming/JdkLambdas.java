package dev.weft.values.naming;

import dev.weft.values.format.TypeLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The lambdas that the JDK's combinators return, under names of our own, since theirs change between releases. */
public final class JdkLambdas {
    public static final String PREFIX = "::";
    private static final Map<String, Class<?>> CLASSES = classes();

    private JdkLambdas() {}

    private static Map<String, Class<?>> classes() {
        Comparator<String> order = Comparator.naturalOrder();
        Function<String, String> same = Function.identity();
        Predicate<String> test = String::isEmpty;
        BinaryOperator<String> first = BinaryOperator.minBy(order);
        BiPredicate<String, String> equal = String::equals;
        Consumer<String> sink = text -> {};
        Map<String, Class<?>> classes = new HashMap<>();
        BiConsumer<String, Object> add = (name, sample) -> classes.put(PREFIX + name, sample.getClass());
        add.accept("comparing", Comparator.comparing(same));
        add.accept("comparingWith", Comparator.comparing(same, order));
        add.accept("comparingInt", Comparator.comparingInt(String::length));
        add.accept("comparingLong", Comparator.comparingLong(String::length));
        add.accept("comparingDouble", Comparator.comparingDouble(String::length));
        add.accept("thenComparing", order.thenComparing(order));
        add.accept("comparingByKey", Map.Entry.<String, String>comparingByKey());
        add.accept("comparingByKeyWith", Map.Entry.comparingByKey(order));
        add.accept("comparingByValue", Map.Entry.<String, String>comparingByValue());
        add.accept("comparingByValueWith", Map.Entry.comparingByValue(order));
        add.accept("identity", same);
        add.accept("unaryIdentity", UnaryOperator.identity());
        add.accept("andThen", same.andThen(same));
        add.accept("compose", same.compose(same));
        add.accept("and", test.and(test));
        add.accept("or", test.or(test));
        add.accept("negate", test.negate());
        add.accept("isEqual", Predicate.isEqual(""));
        add.accept("consumerAndThen", sink.andThen(sink));
        add.accept("biAndThen", first.andThen(same));
        add.accept("biAnd", equal.and(equal));
        add.accept("biOr", equal.or(equal));
        add.accept("biNegate", equal.negate());
        add.accept("biConsumerAndThen", add.andThen(add));
        add.accept("minBy", first);
        add.accept("maxBy", BinaryOperator.maxBy(order));
        return Map.copyOf(classes);
    }

    public static TypeLayout layout(Class<?> type) {
        for (var known : CLASSES.entrySet()) {
            if (known.getValue() == type) {
                return new TypeLayout(TypeLayout.Form.OBJECT, known.getKey());
            }
        }
        throw UnsupportedTypes.of(type);
    }

    public static Class<?> classNamed(String name) {
        Class<?> type = CLASSES.get(name);
        if (type == null) {
            throw new IllegalArgumentException("malformed input: a lambda named " + name);
        }
        return type;
    }
}
