package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.Shared;
import dev.weft.Weft;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Calls, through every way in which a shared object gets a method. */
public final class Calling {
    private Calling() {}

    interface Named {
        String name();

        default String greet(List<String> log) {
            log.add("greeted");
            return shout() + "!";
        }

        private String shout() {
            return name().toUpperCase(java.util.Locale.ROOT);
        }
    }

    static class Base<T> {
        private int hidden;
        protected T kept;

        final synchronized int bump() {
            return ++hidden;
        }

        void keep(T value) {
            kept = value;
        }

        String who() {
            return "base";
        }
    }

    @Shared
    static class Thing extends Base<String> implements Named {
        private int hidden = 100;
        private final List<Integer> items = new ArrayList<>();

        @Override
        public String name() {
            return Weft.keyOf(this);
        }

        @Override
        void keep(String value) {
            super.keep(value + hidden);
        }

        @Override
        String who() {
            return "thing of " + super.who();
        }

        String mix(boolean z, byte b, char c, short s, int i, long j, float f, double d, String... rest) {
            return "" + z + b + c + s + i + j + f + d + List.of(rest);
        }

        double half(long value) {
            return value / 2.0;
        }

        double half(int value) {
            return -value / 2.0;
        }

        List<Integer> fill(List<Integer> given) {
            add(given);
            Weft.get(Thing.class, name()).add(given);
            return given;
        }

        private void add(List<Integer> given) {
            given.add(given.size());
        }

        void fail(int depth) throws IOException {
            if (depth == 0) {
                throw new IOException("deep");
            }
            Weft.get(Thing.class, "d" + depth).fail(depth - 1);
        }

        void each(Consumer<Integer> action) {
            List.of(1, 2, 3).forEach(action);
        }

        void collectFrom(Thing other) {
            other.each(item -> items.add(item * hidden));
        }

        List<Integer> items() {
            return items;
        }
    }

    @Shared
    static class Eager {
        String seen;

        Eager() {
            this(7);
        }

        private Eager(int number) {
            String text = number > 0 ? "n" + number : "";
            super();
            seen = text;
            Weft.get(Echo.class, "e").callBack(this);
        }

        void heard() {
            seen += " heard";
        }
    }

    @Shared
    static class Echo {
        void callBack(Eager eager) {
            eager.heard();
        }
    }

    @Shared
    static class Bag extends java.util.AbstractCollection<Integer> {
        private final List<Integer> items = new ArrayList<>();

        @Override
        public boolean add(Integer item) {
            return items.add(item);
        }

        @Override
        public Iterator<Integer> iterator() {
            return new Iterator<>() {
                private int next;

                @Override
                public boolean hasNext() {
                    return next < items.size();
                }

                @Override
                public Integer next() {
                    return items.get(next++);
                }
            };
        }

        @Override
        public int size() {
            return items.size();
        }
    }

    public static void passesEveryPrimitiveAndPicksTheOverload() {
        Thing thing = Weft.get(Thing.class, "a");
        assertThat(thing.mix(true, (byte) 1, 'c', (short) 2, 3, 4, 5, 6, "x", "y"))
                .isEqualTo("true1c2345.06.0[x, y]");
        assertThat(thing.half(3L)).isEqualTo(1.5);
        assertThat(thing.half(3)).isEqualTo(-1.5);
    }

    public static void runsInheritedAndDefaultMethodsOnTheOwner() {
        Thing thing = Weft.get(Thing.class, "a");
        Base<String> base = thing;
        base.bump();
        assertThat(base.bump()).isEqualTo(2);
        base.keep("k");
        assertThat(base.kept).isEqualTo("k100");
        assertThat(base.who()).isEqualTo("thing of base");
        List<String> log = new ArrayList<>();
        assertThat(thing.greet(log)).isEqualTo("A!");
        assertThat(log).isEmpty();
    }

    public static void leavesPlainInstancesOfASuperclassAlone() {
        Base<List<String>> plain = new Base<>();
        List<String> list = new ArrayList<>();
        plain.keep(list);
        assertThat(plain.kept).isSameAs(list);
        assertThat(plain.bump()).isEqualTo(1);
        assertThat(plain).isNotEqualTo(new Base<>());
    }

    public static void copiesBetweenObjectsButNotInSelfCalls() {
        List<Integer> mine = new ArrayList<>();
        assertThat(Weft.get(Thing.class, "a").fill(mine)).containsExactly(0, 1);
        assertThat(mine).isEmpty();
    }

    public static void stitchesTheTraceOfACheckedException() {
        Throwable thrown = catchThrowable(() -> Weft.get(Thing.class, "a").fail(2));
        assertThat(thrown).isInstanceOf(IOException.class).hasMessage("deep");
        assertThat(Stream.of(thrown.getStackTrace()).limit(4).map(StackTraceElement::getMethodName))
                .containsExactly("fail", "fail", "fail", "lambda$stitchesTheTraceOfACheckedException$0");
    }

    static class Wrapper {
        Wrapper next(int hops) {
            return new Wrapper();
        }

        void wrap(int hops, Throwable given) {
            if (hops == 0) {
                RuntimeException first = new IllegalStateException("first", new IOException("its cause", given));
                first.addSuppressed(new IOException("suppressed", new IOException("cause of the suppressed", first)));
                throw first;
            }
            try {
                next(hops).wrap(hops - 1, given);
            } catch (IllegalStateException e) {
                throw new IllegalStateException("hop " + hops, e);
            }
        }
    }

    @Shared
    static class SharedWrapper extends Wrapper {
        @Override
        Wrapper next(int hops) {
            return Weft.get(SharedWrapper.class, "hop " + hops);
        }
    }

    public static void stitchesTheTracesOfCausesAndSuppressedExceptions() {
        Throwable given = new IOException("made by the caller");
        List<List<String>> lines = new ArrayList<>();
        for (Wrapper first : List.of(new Wrapper(), Weft.get(SharedWrapper.class, "first"))) {
            lines.add(new ArrayList<>());
            describe(catchThrowable(() -> first.wrap(3, given)), lines.getLast());
        }
        assertThat(lines.getLast()).contains("cause of the suppressed").isEqualTo(lines.getFirst());
    }

    /** Adds the messages and traces of the throwable and all that it encloses, but for frames in the runtime's package. */
    private static void describe(Throwable thrown, List<String> lines) {
        if (thrown != null && !lines.contains(thrown.getMessage())) {
            lines.add(thrown.getMessage());
            Stream.of(thrown.getStackTrace())
                    .map(String::valueOf)
                    .filter(line -> !line.contains("dev.weft.objects."))
                    .forEach(lines::add);
            describe(thrown.getCause(), lines);
            Stream.of(thrown.getSuppressed()).forEach(suppressed -> describe(suppressed, lines));
        }
    }

    public static void boundsTheTracesOfALongChainOfCauses() {
        Throwable thrown =
                catchThrowable(() -> Weft.get(SharedWrapper.class, "first").wrap(100, null));
        assertThat(Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                        .mapToInt(cause -> cause.getStackTrace().length)
                        .sum())
                .isBetween(3_500, 4_096);
    }

    public static void runsALambdaThatUsesFieldsOnItsOwnObject() {
        Thing thing = Weft.get(Thing.class, "a");
        thing.collectFrom(Weft.get(Thing.class, "b"));
        assertThat(thing.items()).containsExactly(100, 200, 300);
    }

    public static void letsAConstructorBeCalledBack() {
        assertThat(Weft.get(Eager.class, "x").seen).isEqualTo("n7 heard");
    }

    public static void readsThroughAnEscapedInnerObject() {
        Bag bag = Weft.get(Bag.class, "b");
        bag.addAll(List.of(1, 2));
        assertThat(bag.toString()).isEqualTo("[1, 2]");
    }
}
