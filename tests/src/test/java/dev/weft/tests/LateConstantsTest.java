package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.weft.RefusedError;
import dev.weft.tests.harness.NoSharedObjects;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.values.bytecode.CodeHashes;
import dev.weft.weave.AppLoader;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A constant can have another identity hash code in each process, if it is made outside the initialiser that stores it. Each class
 * loader here stands for a process, with statics of its own.
 */
class LateConstantsTest {
    private static final String APP = """
            import com.google.common.collect.*;
            import java.util.*;
            import java.util.function.*;

            final class Empty {}
            final class Named { final String name; Named(String name) { this.name = name; } }
            final class Resolved implements java.io.Serializable {
                final List<String> names;
                Resolved(String name) { names = List.of(name); }
                Object readResolve() { return Keys.RESOLVED; }
            }
            class Pool {
                static final Map<String, Object> MADE = new HashMap<>();
                static Object of(String name) {
                    return MADE.computeIfAbsent(
                            name, n -> n.equals("empty") ? new Empty() : n.equals("named") ? new Named(n) : new Resolved(n));
                }
            }
            class Keys { static final Object EMPTY = Pool.of("empty"), NAMED = Pool.of("named"), RESOLVED = Pool.of("resolved"); }
            class Aliases { static final Object A = Pool.of("empty"), B = Pool.of("named"), C = Pool.of("resolved"); }
            final class Wrapped {
                final Object key;
                final int hash;
                Wrapped(Object key) { this.key = key; hash = key.hashCode(); }
                public int hashCode() { return hash; }
                public boolean equals(Object other) { return other instanceof Wrapped that && key.equals(that.key); }
            }

            public class App implements Consumer<String>, Supplier<Boolean> {
                String name;
                Object table;

                Object key() { return name.equals("empty") ? Keys.EMPTY : name.equals("named") ? Keys.NAMED : Keys.RESOLVED; }

                public void accept(String step) {
                    switch (step) {
                        case "plain" -> Objects.requireNonNull(Keys.EMPTY);
                        case "hashed" -> List.of(Pool.of("empty"), Pool.of("named"), Pool.of("resolved")).hashCode();
                        case "aliased" -> Objects.requireNonNull(Aliases.A);
                        case "empty", "named", "resolved" -> name = step;
                        default -> fill(step);
                    }
                }

                void fill(String kind) {
                    List<Object> keys = new ArrayList<>(List.of(key()));
                    for (int i = 0; i < 500; i++) keys.add(i);
                    table = switch (kind) {
                        case "jdk" -> new HashSet<>(keys);
                        case "fixed" -> Set.copyOf(keys);
                        case "guava" -> ImmutableSet.copyOf(keys);
                        case "guava map" -> Maps.toMap(keys, _ -> 1);
                        case "fastutil" -> new it.unimi.dsi.fastutil.objects.ObjectOpenHashSet<>(keys);
                        case "vavr" -> io.vavr.collection.HashSet.ofAll(keys);
                        default -> new HashSet<>(Set.of(new Wrapped(key())));
                    };
                }

                public Boolean get() {
                    return switch (table) {
                        case Set<?> set -> set.contains(key()) || set.contains(new Wrapped(key()));
                        case Map<?, ?> map -> map.containsKey(key());
                        default -> ((io.vavr.collection.Set<Object>) table).contains(key());
                    };
                }
            }
            """;

    private static final List<String> KEYS = List.of("empty", "named", "resolved");
    private static final List<String> JDK = List.of("jdk", "fixed");
    private static final List<String> MENDABLE = List.of("guava", "guava map", "fastutil");
    private static final List<String> OTHERS = List.of("vavr", "stored hash");

    private static final List<Path> classPath = new ArrayList<>();

    @BeforeAll
    static void compile(@TempDir Path dir) throws Exception {
        classPath.add(TestCluster.locationOf(ImmutableMap.class));
        classPath.add(TestCluster.locationOf(ObjectOpenHashSet.class));
        classPath.add(TestCluster.locationOf(io.vavr.collection.HashSet.class));
        classPath.addFirst(Programs.compile(dir, "App", APP, classPath.toArray(Path[]::new)));
    }

    private static final class Member {
        final ClassLoader loader = AppLoader.weaving(ClassPath.ofApplication(classPath));
        final Values values = new ValueCodec(loader, NoSharedObjects.REFERENCES);

        Member(String firstStep) throws Exception {
            CodeHashes.declare(loader, "0123456789abcdef"); // or else every load would check its tables
            var _ = app(firstStep, "plain");
        }

        @SuppressWarnings("unchecked")
        Object app(String... steps) throws Exception {
            Object app = loader.loadClass("App").getConstructor().newInstance();
            List.of(steps).forEach((Consumer<String>) app);
            return app;
        }
    }

    private static void expect(String outcome, Member from, Member to, List<String> tables) throws Exception {
        for (String key : KEYS) {
            for (String table : tables) {
                Object app = from.app(key, table);
                Object loaded = to.app();
                String asState = outcomeOf(() -> {
                    to.values.load(loaded, from.values.save(app));
                    return loaded;
                });
                String inCall = outcomeOf(() -> {
                    Out call = new Out();
                    from.values.write(call, new Object[] {app}, "it");
                    return to.values.read(new In(call.toBytes()))[0];
                });
                assertThat(List.of(asState, inCall)).as(key + " in " + table).allMatch(one -> one.matches(outcome));
            }
        }
    }

    private static String outcomeOf(Supplier<Object> copy) {
        try {
            return "found " + ((Supplier<?>) copy.get()).get();
        } catch (RefusedError e) {
            return "refused: " + e.getMessage();
        }
    }

    @Test
    void everyTableFindsAConstantThatHashesAlike() throws Exception {
        Member from = new Member("plain");
        Member to = new Member("plain");
        for (List<String> tables : List.of(JDK, MENDABLE, OTHERS)) {
            expect("found true", from, to, tables);
        }
    }

    @Test
    void whereItHashesOtherwiseATableIsMendedOrRefused() throws Exception {
        Member plain = new Member("plain");
        Member aliased = new Member("aliased");
        for (List<Member> way :
                List.of(List.of(plain, new Member("hashed")), List.of(plain, aliased), List.of(aliased, plain))) {
            expect("found true", way.getFirst(), way.getLast(), JDK);
            expect("found true", way.getFirst(), way.getLast(), MENDABLE);
            expect("refused: .*(does not find its key|identity hash code).*", way.getFirst(), way.getLast(), OTHERS);
        }
    }

    @Test
    void whereItWasHashedEarlyOnlyTheJdksTablesAreWritten() throws Exception {
        Member from = new Member("hashed");
        Member to = new Member("plain");
        expect("found true", from, to, JDK);
        expect("refused: .*identity hash code.*", from, to, MENDABLE);
        expect("refused: .*identity hash code.*", from, to, OTHERS);
    }
}
