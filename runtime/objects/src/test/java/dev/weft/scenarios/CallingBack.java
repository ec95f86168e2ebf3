package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.values.naming.AppLambdas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Lambdas and inner objects that another object runs, and the copies that they meet. */
public final class CallingBack {
    private CallingBack() {}

    static final class Booking {
        String note = "new";
        private Integer length;

        int length() {
            if (length == null) {
                length = note.length();
            }
            return length;
        }

        @Override
        public String toString() {
            return note;
        }
    }

    @Shared
    static class Dock {
        private Booking booking = new Booking();

        void update(Consumer<Booking> change) {
            change.accept(booking);
        }

        void replace(UnaryOperator<Booking> change) {
            booking = change.apply(booking);
        }

        void handOver(Consumer<Booking> taker) {
            taker.accept(new Booking());
        }

        void walk(Consumer<Iterator<String>> walker) {
            walker.accept(List.of("a", "b").iterator());
        }

        void each(Consumer<String> action) {
            List.of("b1", "b1").forEach(action);
        }

        void adopt(Supplier<Booking> source) {
            booking = source.get();
            booking.note += " at the dock";
        }

        void put(Booking next) {
            booking = next;
        }

        void stamp() {
            booking.note += " stamped";
        }

        String show() {
            return booking.note;
        }
    }

    enum Way {
        PARAMETER,
        PARAMETER_BEFORE_A_THROW,
        CAPTURED_SET,
        ARGUMENT_OF_A_HELPER,
        RESULT_OF_A_HELPER,
        PART_INSIDE_A_RESULT,
        RESULT_OF_A_NESTED_LAMBDA,
        AFTER_A_LAZY_GETTER,
        INNER_CLASS,
        STATIC_BODY,
        RETURNS_ITS_PARAMETER,
        KEEPS_ITS_PARAMETER,
        LEAVES_ITS_SCRATCH_AS_IT_WAS,
        USES_UP_AN_ITERATOR,
        USES_LAZY_GETTERS,
        PASSES_SCRATCH,
        CHANGES_A_NEW_RESULT,
        CHANGES_WHAT_WAS_TAKEN_OUT,
        SORTS_A_NEW_LIST_OF_PARTS,
        GIVES_A_PART_AWAY,
        CHANGES_ANOTHERS_RESULT
    }

    @Shared
    static class Carrier {
        static final class Draft {
            boolean paid;

            void pay() {
                paid = true;
            }
        }

        private final Draft draft = new Draft();
        private String name = "Kestrel";
        private final Map<String, Booking> bookings = new HashMap<>(Map.of("b1", new Booking()));

        private Booking booking(String id) {
            return bookings.get(id);
        }

        private Optional<Booking> find(String id) {
            return Optional.of(bookings.get(id));
        }

        private List<Booking> all() {
            return new ArrayList<>(bookings.values());
        }

        Supplier<Draft> drafts() {
            return () -> draft;
        }

        private Booking made() {
            return new Booking();
        }

        private Booking take(String id) {
            return bookings.remove(id);
        }

        private void sign(Booking booking) {
            booking.note = name;
        }

        /** As Scala compiles a lambda. */
        private static void $anonfun$run$1(Carrier $this, String id) {
            $this.booking(id).note = "paid";
        }

        private static Consumer<String> payer(Carrier carrier) {
            return id -> $anonfun$run$1(carrier, id);
        }

        void run(Way way, Dock dock) {
            switch (way) {
                case PARAMETER -> dock.update(booking -> booking.note = name);
                case PARAMETER_BEFORE_A_THROW ->
                    dock.update(booking -> {
                        booking.note = name;
                        throw new IllegalStateException();
                    });
                case CAPTURED_SET -> {
                    Set<String> seen = new HashSet<>();
                    dock.each(id -> name += seen.add(id));
                }
                case ARGUMENT_OF_A_HELPER -> dock.update(booking -> sign(booking));
                case RESULT_OF_A_HELPER -> dock.each(id -> booking(id).note = "paid");
                case PART_INSIDE_A_RESULT -> dock.each(id -> find(id).orElseThrow().note = "paid");
                case RESULT_OF_A_NESTED_LAMBDA ->
                    dock.each(
                            id -> Optional.of(id).map(key -> bookings.get(key)).orElseThrow().note = "paid");
                case AFTER_A_LAZY_GETTER -> dock.update(booking -> booking.note = name + booking.length());
                case USES_LAZY_GETTERS -> {
                    dock.update(booking -> name += booking.length());
                    dock.each(id -> assertThat(booking(id).length()).isEqualTo(3));
                }
                case PASSES_SCRATCH -> dock.each(_ -> sign(new Booking()));
                case INNER_CLASS ->
                    dock.each(new Consumer<>() {
                        @Override
                        public void accept(String id) {
                            booking(id).note = "paid";
                        }
                    });
                case STATIC_BODY -> dock.each(payer(this));
                case RETURNS_ITS_PARAMETER ->
                    dock.replace(booking -> {
                        booking.note = name;
                        return booking;
                    });
                case KEEPS_ITS_PARAMETER ->
                    dock.handOver(booking -> {
                        booking.note = name;
                        bookings.put("b1", booking);
                        booking.note += "'s";
                    });
                case LEAVES_ITS_SCRATCH_AS_IT_WAS -> {
                    List<String> scratch = new ArrayList<>();
                    dock.each(id -> {
                        scratch.add(id);
                        name += scratch;
                        scratch.clear();
                    });
                }
                case USES_UP_AN_ITERATOR -> dock.walk(ids -> ids.forEachRemaining(id -> name += id));
                case CHANGES_A_NEW_RESULT ->
                    dock.adopt(() -> {
                        Booking fresh = made();
                        fresh.note = "made";
                        return fresh;
                    });
                case CHANGES_WHAT_WAS_TAKEN_OUT ->
                    dock.adopt(() -> {
                        assertThat(booking("b1")).isNotNull();
                        Booking taken = take("b1");
                        taken.note = "taken";
                        return taken;
                    });
                case SORTS_A_NEW_LIST_OF_PARTS -> dock.each(_ -> Collections.reverse(all()));
                case GIVES_A_PART_AWAY -> dock.adopt(() -> booking("b1"));
                case CHANGES_ANOTHERS_RESULT -> {
                    Carrier other = Weft.get(Carrier.class, "other");
                    dock.each(id -> {
                        Booking copy = other.booking(id);
                        copy.note = booking(id) + " copy";
                        dock.put(copy);
                    });
                }
            }
        }

        String show() {
            return name + " " + bookings.values();
        }
    }

    private static String run(Way way) {
        Dock dock = Weft.get(Dock.class, way.name());
        Carrier carrier = Weft.get(Carrier.class, way.name());
        carrier.run(way, dock);
        dock.stamp();
        return carrier.show() + ", " + dock.show();
    }

    public static void aChangeToAnArgumentOrACapturedValueReachesTheOriginal() {
        assertThat(run(Way.PARAMETER)).isEqualTo("Kestrel [new], Kestrel stamped");
        assertThat(run(Way.ARGUMENT_OF_A_HELPER)).isEqualTo("Kestrel [new], Kestrel stamped");
        assertThat(run(Way.AFTER_A_LAZY_GETTER)).isEqualTo("Kestrel [new], Kestrel3 stamped");
        assertThat(run(Way.CAPTURED_SET)).isEqualTo("Kestreltruefalse [new], new stamped");
    }

    public static void soDoesOneBeforeAThrow() {
        assertThatThrownBy(() -> run(Way.PARAMETER_BEFORE_A_THROW)).isInstanceOf(IllegalStateException.class);
        assertThat(Weft.get(Dock.class, Way.PARAMETER_BEFORE_A_THROW.name()).show())
                .isEqualTo("Kestrel");
    }

    public static void aCallbackThatGetsAPartOfItsObjectRunsThere() {
        assertThat(List.of(
                        Way.RESULT_OF_A_HELPER,
                        Way.PART_INSIDE_A_RESULT,
                        Way.RESULT_OF_A_NESTED_LAMBDA,
                        Way.INNER_CLASS,
                        Way.STATIC_BODY))
                .allSatisfy(way -> assertThat(run(way)).isEqualTo("Kestrel [paid], new stamped"));
    }

    public static void anArgumentMayBeReturnedKeptOrUsedUp() {
        assertThat(run(Way.RETURNS_ITS_PARAMETER)).isEqualTo("Kestrel [new], Kestrel stamped");
        assertThat(run(Way.KEEPS_ITS_PARAMETER)).isEqualTo("Kestrel [Kestrel's], new stamped");
        assertThat(run(Way.LEAVES_ITS_SCRATCH_AS_IT_WAS)).isEqualTo("Kestrel[b1][b1] [new], new stamped");
        assertThat(run(Way.USES_UP_AN_ITERATOR)).isEqualTo("Kestrelab [new], new stamped");
    }

    public static void cachesScratchAndTheRunnersOwnCopyMayChange() {
        assertThat(run(Way.USES_LAZY_GETTERS)).isEqualTo("Kestrel3 [new], new stamped");
        assertThat(run(Way.PASSES_SCRATCH)).isEqualTo("Kestrel [new], new stamped");
        Carrier.Draft mine = Weft.get(Carrier.class, "drafts").drafts().get();
        mine.pay();
        assertThat(mine.paid).isTrue();
    }

    public static void aResultMayBeChangedIfItIsNoPart() {
        assertThat(run(Way.CHANGES_A_NEW_RESULT)).isEqualTo("Kestrel [new], made at the dock stamped");
        assertThat(run(Way.CHANGES_WHAT_WAS_TAKEN_OUT)).isEqualTo("Kestrel [], taken at the dock stamped");
        assertThat(run(Way.SORTS_A_NEW_LIST_OF_PARTS)).isEqualTo("Kestrel [new], new stamped");
    }

    public static void aCopyThatCrossesToAnotherObjectIsThatObjects() {
        assertThat(run(Way.GIVES_A_PART_AWAY)).isEqualTo("Kestrel [new], new at the dock stamped");
        assertThat(run(Way.CHANGES_ANOTHERS_RESULT)).isEqualTo("Kestrel [new], new copy stamped");
    }

    interface Entity {
        long getId();
    }

    /** An earlier release would lack the bridge, and so could not read the value. */
    public static void aReferenceThatOnlySharesASubstitutesNameGetsNoBridge() {
        ToLongFunction<Entity> id = Entity::getId;
        assertThat(AppLambdas.targetName(id.getClass())).isEqualTo("getId");
    }

    @Shared
    static class Shop {
        @SuppressWarnings("ClassCanBeStatic")
        class Order {
            int cents = 100;
        }

        int quote(Shop clerk) {
            Order order = new Order();
            clerk.discount(order);
            return order.cents;
        }

        void discount(Order order) {
            order.cents -= 10;
        }
    }

    public static void anInnerObjectThatIsOnlyDataIsCopied() {
        assertThat(Weft.get(Shop.class, "shop").quote(Weft.get(Shop.class, "clerk")))
                .isEqualTo(100);
    }
}
