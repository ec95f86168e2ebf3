package dev.weft.scenarios;

import dev.weft.Shared;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** For {@code PortabilityTest}, which judges each method of {@link Leaves} and {@link Stays} from its first call of a {@link Far} on. */
@SuppressWarnings({
    "UnusedMethod",
    "UnusedVariable",
    "ReferenceEquality",
    "StringCaseLocaleUsage",
    "JavaTimeDefaultTimeZone"
})
final class PortableShapes {
    private static int perNode;

    private PortableShapes() {}

    enum Mode {
        AIR(1),
        SEA(2);

        final int fee;

        Mode(int fee) {
            this.fee = fee;
        }
    }

    record Offer(String carrier, int price) {
        Offer dearer() {
            return new Offer(carrier, price + 1);
        }
    }

    static class Registering {
        static {
            perNode++;
        }

        static int twice(int number) {
            return 2 * number;
        }
    }

    static final class BelowRegistering extends Registering {}

    enum Timed {
        ONLY;

        final long since = System.nanoTime();
    }

    static class Open {
        int count;

        int count() {
            return 1;
        }
    }

    static final class Singleton implements Serializable {
        private static final long serialVersionUID = 1;
        private static final Singleton ONLY = new Singleton();
        int uses;

        private Object readResolve() {
            return ONLY;
        }
    }

    static final class Cached {
        transient int cache;
    }

    static final class Counted extends RuntimeException {
        private static final long serialVersionUID = 1;

        @Override
        public synchronized Throwable fillInStackTrace() {
            perNode++;
            return this;
        }
    }

    @Shared
    static class Far {
        int fee;

        final class Cursor {
            int peek() {
                return fee;
            }
        }

        int price() {
            return fee;
        }

        <T> T get(T value) {
            return value;
        }
    }

    @Shared
    static class Leaves {
        int fee;

        int afterItsOwnField(Far far) {
            return fee + far.price();
        }

        Offer record(Far far) {
            return far.get(new Offer("a", 1)).dearer();
        }

        String text(Far far, BigDecimal rate) {
            return far.price() + " at " + rate.setScale(2, RoundingMode.HALF_UP) + Duration.ZERO.plusDays(1);
        }

        int loop(Far far) {
            int sum = 0;
            for (int each : far.get(new int[3])) {
                sum = Math.max(sum, twice(each));
            }
            return sum;
        }

        private static int twice(int number) {
            return number <= 0 ? 0 : 2 + twice(number - 1);
        }

        int mode(Far far) {
            Mode mode = far.get(Mode.AIR);
            return mode == Mode.SEA ? 1 : mode.ordinal();
        }

        int switched(Far far) {
            return switch (far.get(Mode.AIR)) {
                case AIR -> 1;
                default -> 2;
            };
        }

        Object containers(Far far) {
            int price = far.price();
            return Optional.of(List.of(price));
        }

        int handler(Far far) {
            try {
                return far.price();
            } catch (IllegalArgumentException e) {
                throw new IllegalStateException("no price", e);
            }
        }
    }

    @Shared
    static class Stays {
        int fee;

        int ownField(Far far) {
            return far.price() + fee;
        }

        synchronized int method(Far far) {
            return far.price();
        }

        int block(Far far) {
            synchronized (far) {
                return far.price();
            }
        }

        int secondCall(Far far) {
            return far.price() + far.price();
        }

        int anothersField(Far far) {
            return far.price() + far.fee;
        }

        int innerObject(Far far, Far.Cursor cursor) {
            return far.get(cursor).peek();
        }

        int aStatic(Far far) {
            return far.price() + perNode;
        }

        int aStaticInAHelper(Far far) {
            return far.price() + helper();
        }

        private static int helper() {
            return perNode++;
        }

        int aStaticInAHandler(Far far) {
            try {
                return far.price();
            } catch (RuntimeException e) {
                return perNode;
            }
        }

        void aStaticInAFinally(Far far) {
            try {
                far.price();
            } finally {
                perNode++;
            }
        }

        int initialiserOfAHelper(Far far) {
            return Registering.twice(far.price());
        }

        Object initialiserOfASuperclass(Far far) {
            far.price();
            return new BelowRegistering();
        }

        Object initialiserOfAnEnum(Far far) {
            far.price();
            return Timed.ONLY;
        }

        long clock(Far far) {
            return far.price() + System.nanoTime();
        }

        Object zone(Far far) {
            return far.price() > 0 ? LocalDate.now() : "";
        }

        String locale(Far far) {
            return far.get("I").toLowerCase();
        }

        double chance(Far far) {
            return far.price() * Math.random();
        }

        Integer property(Far far) {
            return Integer.getInteger(far.get("name"));
        }

        boolean identity(Far far, String text) {
            return far.get(text) == text;
        }

        int identityHash(Far far) {
            return far.get(Mode.AIR).hashCode();
        }

        String anyText(Far far, Object value) {
            return "is " + far.get(value);
        }

        int aList(Far far, List<String> list) {
            return far.get(list).size();
        }

        int overridable(Far far, Open open) {
            return far.get(open).count();
        }

        int fieldOfAnOpenClass(Far far, Open open) {
            return far.get(open).count;
        }

        int fieldOfAConstant(Far far) {
            return far.get(Mode.AIR).fee;
        }

        int fieldOfASingleton(Far far, Singleton only) {
            return far.get(only).uses++;
        }

        int transientField(Far far, Cached cached) {
            return far.price() + cached.cache;
        }

        IntSupplier lambda(Far far) {
            int price = far.price();
            return () -> price;
        }

        int message(Far far) {
            try {
                return far.price();
            } catch (RuntimeException e) {
                throw new IllegalStateException(e);
            }
        }

        Object ownStackTrace(Far far) {
            far.price();
            return new Counted();
        }
    }
}
