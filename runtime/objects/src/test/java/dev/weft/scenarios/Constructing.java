package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import java.beans.PropertyChangeSupport;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Constructors that use transient fields. An object is refused if a load would not repeat what its constructor did to one. */
public final class Constructing {
    private Constructing() {}

    @Shared
    static class Holder {
        private Object held;

        synchronized void hold(Object value) {
            held = value;
        }

        synchronized void make() {
            held = new Appends();
        }

        Object held() {
            return held;
        }
    }

    static final class Indexed {
        final transient Map<String, Integer> index = new HashMap<>();

        Indexed(String stop) {
            index.put(stop, 0);
        }
    }

    static final class StoresAnElement {
        final transient int[] table = new int[2];

        StoresAnElement(int size) {
            table[size - 1] = Math.abs(size) * 2;
        }
    }

    static final class Settings {
        int limit;

        void setLimit(int limit) {
            this.limit = limit;
        }
    }

    static final class AssignsBelow {
        final transient Settings settings = new Settings();

        AssignsBelow() {
            settings.limit = 4;
        }
    }

    static final class CallsASetter {
        final transient Settings settings = new Settings();

        CallsASetter() {
            settings.setLimit(4);
        }
    }

    static final class HandsItOver {
        final transient List<String> stops = new ArrayList<>();

        HandsItOver() {
            load(stops);
        }

        private static void load(List<String> stops) {
            stops.add("Hull");
        }
    }

    static final class FillsInALambda {
        final transient Map<String, Integer> index = new HashMap<>();

        FillsInALambda(List<String> stops) {
            stops.forEach(stop -> index.put(stop, 0));
        }
    }

    static final class FillsByATask {
        final transient Map<String, Integer> index = new HashMap<>();

        FillsByATask() {
            CompletableFuture.runAsync(() -> index.put("Hull", 0), Thread::startVirtualThread)
                    .join();
        }
    }

    static final class FillsATransientBelow {
        final transient HasStops route = new HasStops();

        FillsATransientBelow() {
            route.stops.add("York");
        }
    }

    static final class Listens {
        final transient PropertyChangeSupport changes = new PropertyChangeSupport(this);

        Listens() {
            changes.addPropertyChangeListener(_ -> {});
        }
    }

    static final class Writes {
        final transient StringWriter text = new StringWriter();

        Writes() {
            text.write("Hull");
        }
    }

    static final class FillsByReference {
        final transient Set<String> index = new HashSet<>();

        FillsByReference(Stream<String> stops) {
            stops.forEach(index::add);
        }
    }

    static final class FillsIfAbsent {
        final transient Map<String, List<String>> rules = new HashMap<>();

        FillsIfAbsent() {
            rules.computeIfAbsent("night", _ -> new ArrayList<>()).add("no cranes");
        }
    }

    static final class ChecksAndFills {
        final transient Map<String, Integer> fees = new HashMap<>();

        ChecksAndFills() {
            register("Hull");
        }

        private void register(String port) {
            if (fees.containsKey(port)) {
                throw new IllegalArgumentException(port);
            }
            fees.put(port, 2);
        }
    }

    /** Scala reads a field by a getter, and Kotlin casts it and may keep it in a variable. */
    static final class FillsByDetours {
        final transient List<String> stops = new ArrayList<>();

        FillsByDetours() {
            Collection<String> same = stops();
            same.add("Hull");
        }

        List<String> stops() {
            return stops;
        }
    }

    static final class Appends {
        final transient StringBuilder heading = new StringBuilder();

        Appends() {
            heading.append("Hull");
        }
    }

    static final class WarmsUp {
        final transient Map<String, Integer> lengths = new HashMap<>();
        final transient StringBuilder scratch = new StringBuilder();
        final String label;

        WarmsUp() {
            lengths.computeIfAbsent("Hull", String::length);
            label = label("Leeds");
        }

        String label(String stop) {
            scratch.delete(0, scratch.length());
            return scratch.append(lengths.computeIfAbsent(stop, String::length)).toString();
        }
    }

    static final class SetsWithAWarning {
        final transient StringBuilder warnings = new StringBuilder();
        int limit;

        SetsWithAWarning() {
            setLimit(1);
        }

        void setLimit(int limit) {
            this.limit = limit;
            if (limit > 100) {
                warn();
            }
        }

        private void warn() {
            warnings.append("high");
        }
    }

    /** Its constructor only reads and wraps its transient fields. */
    static final class OnlyLooks {
        final transient List<String> cache = new ArrayList<>();
        final transient List<String> view = Collections.unmodifiableList(cache);
        final transient int[] scratch = new int[2];
        final List<String> saved = new ArrayList<>();
        final int[] sizes = new int[1];

        OnlyLooks() {
            saved.addAll(cache);
            sizes[0] = scratch.length;
        }
    }

    /** It looks like a cache, since any caller may use the method that looks up and fills. */
    static final class FillsByAPublicMethod {
        final transient Map<String, Integer> fees = new HashMap<>();

        FillsByAPublicMethod() {
            register("Hull");
        }

        public void register(String port) {
            fees.putIfAbsent(port, 2);
        }
    }

    static final class SetsThroughAGetter {
        final transient Settings settings = new Settings();

        SetsThroughAGetter() {
            settings().limit = 4;
        }

        Settings settings() {
            return settings;
        }
    }

    /** As Scala compiles a trait with a field: the class has the field, and the trait's methods reach it by a getter. */
    interface Routed {
        List<String> routes();

        default void route(String to) {
            routes().add(to);
        }
    }

    static final class FillsByItsTrait implements Routed {
        private final transient List<String> routes = new ArrayList<>();

        FillsByItsTrait() {
            route("Hull");
        }

        @Override
        public List<String> routes() {
            return routes;
        }
    }

    static class HasStops {
        final transient List<String> stops = new ArrayList<>(List.of("Hull"));
    }

    static final class EmptiesWhatItInherits extends HasStops {
        EmptiesWhatItInherits() {
            stops.clear();
        }
    }

    static final class Replaces {
        transient List<String> stops = new ArrayList<>();

        Replaces() {
            setStops(List.of("Hull"));
        }

        public void setStops(List<String> all) {
            stops = all;
        }
    }

    static final class Draws {
        final transient Random random = new Random(1);
        final int number = random.nextInt();
    }

    static final class FillsBetweenInitialisers {
        final transient List<String> stops = new ArrayList<>();

        {
            stops.add("Hull");
        }

        final transient List<String> view = Collections.unmodifiableList(stops);
    }

    /** One initialiser changes another field, which a load repeats. */
    static final class Registers {
        final transient Map<String, int[]> meters = new HashMap<>();
        final transient int[] calls = meter("calls");

        private int[] meter(String name) {
            return meters.computeIfAbsent(name, _ -> new int[1]);
        }
    }

    /** A map keeps its views, and a BigDecimal its text. */
    static final class LeavesOnlyCaches {
        final List<String> names = new ArrayList<>();
        final transient List<String> view = Collections.unmodifiableList(names);
        final transient Map<String, BigDecimal> fees = new HashMap<>(Map.of("Hull", new BigDecimal("2.50")));
        final transient StringBuilder scratch = new StringBuilder();

        LeavesOnlyCaches() {
            for (var fee : fees.entrySet()) {
                names.add(scratch.append(view.size()).append(fee).toString());
                scratch.setLength(0);
            }
        }
    }

    /** As Kotlin compiles {@code class Given(@Transient val label: String = "none")}. */
    static final class Given {
        final transient String label;

        Given(String label) {
            this.label = label;
        }

        Given() {
            this("none");
        }
    }

    @Shared
    static class Tariff {
        private final transient Map<String, Integer> fees = new HashMap<>();

        Tariff() {
            register("Hull");
        }

        public final int register(String port) {
            return fees.computeIfAbsent(port, _ -> fees.size());
        }
    }

    @Shared
    static class LoadedTariff {
        private final transient Map<String, Integer> fees = new HashMap<>();
        private int asked = fees.size();

        @OnLoad
        void fill() {
            fees.put("Hull", 2);
        }

        synchronized String ask() {
            return ++asked + " " + fees;
        }
    }

    @SuppressWarnings("unchecked")
    private static <T> T reloaded(T value) {
        Holder holder = Weft.get(Holder.class, "holder");
        holder.hold(value);
        return (T) holder.held();
    }

    private static void assertRefused(Object value, String field) {
        assertThatThrownBy(() -> reloaded(value), "%s", value.getClass())
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("transient field", field, "initialiser");
    }

    public static void anObjectWhoseConstructorHasChangedATransientFieldIsRefused() {
        assertRefused(new Indexed("Hull"), "Indexed.index");
        assertRefused(new StoresAnElement(2), "StoresAnElement.table");
        assertRefused(new AssignsBelow(), "AssignsBelow.settings");
        assertRefused(new CallsASetter(), "CallsASetter.settings");
        assertRefused(new HandsItOver(), "HandsItOver.stops");
        assertRefused(new FillsInALambda(List.of("Hull")), "FillsInALambda.index");
        assertRefused(new FillsByReference(Stream.of("Hull")), "FillsByReference.index");
        assertRefused(new FillsByATask(), "FillsByATask.index");
        assertRefused(new FillsATransientBelow(), "FillsATransientBelow.route");
        assertRefused(new Listens(), "Listens.changes");
        assertRefused(new Writes(), "Writes.text");
        assertRefused(new FillsIfAbsent(), "FillsIfAbsent.rules");
        assertRefused(new ChecksAndFills(), "ChecksAndFills.fees");
        assertRefused(new FillsByDetours(), "FillsByDetours.stops");
        assertRefused(new Appends(), "Appends.heading");
        assertRefused(new WarmsUp(), "WarmsUp.");
        assertRefused(new FillsByAPublicMethod(), "FillsByAPublicMethod.fees");
        assertRefused(new SetsThroughAGetter(), "SetsThroughAGetter.settings");
        assertRefused(new FillsByItsTrait(), "FillsByItsTrait.routes");
        assertRefused(new EmptiesWhatItInherits(), "HasStops.stops");
        assertRefused(new Replaces(), "Replaces.stops");
        assertRefused(new Draws(), "Draws.random");
        assertRefused(new FillsBetweenInitialisers(), "FillsBetweenInitialisers.stops");
    }

    public static void soIsAStateThatIsOrHoldsSuchAnObject() {
        assertThatThrownBy(() -> Weft.get(Tariff.class, "t").register("York"))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Tariff.fees", "@OnLoad");
        assertThatThrownBy(Weft.get(Holder.class, "maker")::make)
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Holder.held", "Appends.heading");
    }

    public static void aLoadHookMayFillATransientField() {
        LoadedTariff tariff = Weft.get(LoadedTariff.class, "t");
        assertThat(tariff.ask() + ", " + tariff.ask()).isEqualTo("1 {Hull=2}, 2 {Hull=2}");
    }

    public static void aConstructorMayCallAMethodThatFillsSomethingLater() {
        SetsWithAWarning original = new SetsWithAWarning();
        original.setLimit(101);
        assertThat(reloaded(original).limit).isEqualTo(101);
    }

    public static void aConstructorMayReadItsTransientFields() {
        OnlyLooks value = new OnlyLooks();
        value.cache.add("Hull");
        assertThat(reloaded(value).view).isEmpty();
        assertThat(reloaded(new LeavesOnlyCaches()).view).containsExactly("0Hull=2.50");
    }

    public static void anInitialiserMayChangeAnotherTransientField() {
        Registers copy = reloaded(new Registers());
        assertThat(copy.meters.get("calls")).isSameAs(copy.calls);
    }

    public static void aStoredArgumentLoadsAsNullEvenIfItHasADefault() {
        assertThat(reloaded(new Given()).label).isNull();
    }
}
