package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.PerProcess;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Code that would silently differ from one process is refused, and its harmless neighbours are not. */
@SuppressWarnings({"unused"})
public final class Refusing {
    private Refusing() {}

    @Shared
    static class StaticCounter {
        static int count;
    }

    @Shared
    static class StaticCache {
        static final Map<String, String> CACHE = new HashMap<>();
    }

    static final class AuditLogger {
        int lines;
    }

    @Shared
    static class StaticAudit {
        static final AuditLogger AUDIT = new AuditLogger();
    }

    record Trail(String prefix, Logger log) {}

    @Shared
    static class StaticTable {
        private static final int[] TABLE = {0};

        void bump() {
            TABLE[0]++;
        }
    }

    @Shared
    static class Local {
        static final ThreadLocal<String> USER = new ThreadLocal<>();
    }

    @Shared
    static class ClassLock {
        static synchronized void run() {}
    }

    @Shared
    static class NeedsArgument {
        NeedsArgument(int size) {}
    }

    @Shared
    static class Listing extends ArrayList<String> {
        private static final long serialVersionUID = 1;
    }

    @Shared
    static class StaticView {
        static final List<String> NAMES = Arrays.asList("a");
    }

    @Shared
    static class Stored implements java.io.Serializable {
        private static final long serialVersionUID = 1;
    }

    record Point(int x, int y) {}

    @Shared
    static class Fine implements Cloneable {
        private static final Logger LOG = LoggerFactory.getLogger(Fine.class);
        private static final Trail TRAIL = new Trail("fine", LOG);
        private static final List<Point> CORNERS = List.of(new Point(0, 0));
        private static final Comparator<Point> ORDER =
                Comparator.comparingInt(Point::x).thenComparingInt(Point::y);
        private static final int[] PRIMES = {2, 3, 5};

        @PerProcess
        static int calls;

        final Object lock = new Object();
        List<Point> points = new ArrayList<>(CORNERS);
        List<StringBuilder> drafts = new ArrayList<>(List.of(new StringBuilder("d")));
        int[] counts = {1, 2};
        java.util.Optional<Point> home = java.util.Optional.of(new Point(3, 4));

        @PerProcess
        static synchronized void count() {
            calls++;
        }

        int sum() {
            int sum = 0;
            for (int prime : PRIMES) {
                sum += prime;
            }
            return sum;
        }

        List<Point> pointsOf(Fine other) {
            return other.points;
        }

        Object copy() throws CloneNotSupportedException {
            return super.clone();
        }
    }

    private static void refused(ThrowingCallable code, String... words) {
        assertThatThrownBy(code).isInstanceOf(RefusedError.class).hasMessageContainingAll(words);
    }

    public static void refusesClassesEachTime() {
        for (int i = 0; i < 2; i++) {
            refused(() -> Weft.get(StaticCounter.class, "k"), "StaticCounter", "count", "@PerProcess");
            refused(() -> Weft.get(StaticCache.class, "k"), "CACHE");
            refused(() -> Weft.get(StaticAudit.class, "k").toString(), "AUDIT");
            refused(() -> Weft.get(StaticTable.class, "k"), "TABLE");
            refused(() -> Weft.get(StaticView.class, "k"), "NAMES");
            refused(() -> Weft.get(Local.class, "k"), "thread-local USER");
            refused(() -> Weft.get(ClassLock.class, "k"), "static synchronized");
            refused(() -> Weft.get(NeedsArgument.class, "k"), "no-argument constructor");
            refused(() -> Weft.get(Listing.class, "k"), "java.util.ArrayList");
            refused(() -> Weft.get(Point.class, "k"), "@Shared");
        }
    }

    public static void refusesStaticMembersEachTime() {
        for (int i = 0; i < 2; i++) {
            refused(() -> StaticCounter.count++, "StaticCounter", "count", "@PerProcess");
            refused(() -> Local.USER.set("u"), "thread-local USER");
            refused(() -> ClassLock.run(), "static synchronized");
            refused(() -> new StaticTable().bump(), "TABLE");
        }
    }

    public static void allowsConstantsLoggersAndPerProcess() {
        Fine.count();
        assertThat(Weft.get(Fine.class, "k").sum()).isEqualTo(10);
    }

    public static void refusesObjectsWithoutAKey() {
        refused(
                () -> new java.io.ObjectOutputStream(java.io.OutputStream.nullOutputStream())
                        .writeObject(Weft.get(Stored.class, "k")),
                "serialisation");
        refused(Fine::new, "Fine", "Weft.get");
        refused(Weft.get(Fine.class, "k")::copy, "clone");
    }

    public static void refusesAMethodThatTheOwnerLacks() {
        ForgetfulThreads.OTHER_VERSION.set(true);
        refused(Weft.get(Fine.class, "k")::sum, "Fine.sum()", "same version");
    }

    public static void readsAnotherObjectsFields() {
        Fine fine = Weft.get(Fine.class, "k");
        int sum = fine.counts[1] + fine.drafts.size() + fine.drafts.get(0).length();
        for (Point point : fine.points) {
            sum += point.x() + 10;
        }
        assertThat(sum).isEqualTo(14);
        assertThat(fine.home).contains(new Point(3, 4));
        assertThat(fine.points).containsExactly(new Point(0, 0));
        assertThat(Weft.get(Fine.class, "other").pointsOf(fine)).hasSize(1);
    }

    public static void refusesChangesThroughAnotherObjectsField() {
        Fine fine = Weft.get(Fine.class, "k");
        refused(() -> fine.points.add(new Point(1, 1)), "Fine.points", "method");
        refused(() -> Collections.sort(fine.points, Fine.ORDER), "Fine.points");
        refused(() -> fine.points.iterator().remove(), "Fine.points");
        refused(() -> fine.drafts.get(0).append("x"), "Fine.drafts");
        refused(() -> fine.counts[0]++, "Fine.counts");
        refused(() -> Arrays.fill(fine.counts, 0), "Fine.counts");
        refused(() -> Fine.class.getDeclaredField("counts").get(fine), "Reflection");
        refused(
                () -> {
                    synchronized (fine.lock) {
                        fine.sum();
                    }
                },
                "Fine.lock");
    }

    interface Berth {
        int next();
    }

    /** Nothing uses this class. */
    @Shared
    static class Quay implements Berth {
        @Override
        public int next() {
            return 1;
        }
    }

    public static void refusesTheLockOfAProxyBeforeItsSharedClassIsUsed() {
        Object lazy =
                Proxy.newProxyInstance(Berth.class.getClassLoader(), new Class<?>[] {Berth.class}, (_, _, _) -> 1);
        assertThatThrownBy(() -> {
                    synchronized (lazy) {
                        ((Berth) lazy).next();
                    }
                })
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("is a proxy for a shared object");
    }
}
