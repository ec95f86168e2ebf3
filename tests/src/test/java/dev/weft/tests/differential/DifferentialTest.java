package dev.weft.tests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.differential.programs.KotlinCallbacks;
import dev.weft.tests.differential.programs.KotlinInlining;
import dev.weft.tests.differential.programs.ScalaCallbacks;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.ExpectedFailure;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares every program's outcomes in one JVM with those on a cluster that fails over and restarts. */
class DifferentialTest {
    private static final String FILTER = System.getProperty("programs", ".*");
    private static final Pattern OUTCOME = Pattern.compile(Rounds.MARK + "(\\w+\\.\\w+ \\d+) ([^\\n]*)");
    private static final List<String> ROUNDS = List.of("on a new cluster", "after a failover", "after a restart");

    /** The programs, and one class from each jar of their libraries. */
    private static final List<Path> APP = Stream.of(
                    Rounds.class,
                    com.zaxxer.hikari.HikariDataSource.class,
                    org.h2.Driver.class,
                    org.joda.time.DateTime.class,
                    org.slf4j.Logger.class,
                    com.google.common.collect.ImmutableSet.class,
                    io.vavr.control.Option.class,
                    org.eclipse.collections.api.RichIterable.class,
                    org.eclipse.collections.impl.set.mutable.UnifiedSet.class)
            .map(TestCluster::locationOf)
            .toList();

    @TestFactory
    Stream<DynamicTest> outcomesAgree(@TempDir Path compiled) throws IOException, InterruptedException {
        List<Path> app = new ArrayList<>(APP);
        Compilers compilers = new Compilers(compiled);
        if (isPicked(KotlinCallbacks.class)) {
            compilers.kotlin("differential/Callbacks.kt");
            compilers.kotlin("differential/Interfaces.kt", "-jvm-default=disable");
        }
        if (isPicked(KotlinInlining.class)) {
            compilers.kotlin("differential/Inlined.kt");
        }
        if (isPicked(ScalaCallbacks.class)) {
            compilers.scala("differential/Callbacks.scala");
        }
        app.addAll(compilers.await());
        String plain;
        String clustered;
        try (Command single = TestCluster.runSingle(app, Rounds.class, FILTER, "0", "1", "2");
                TestCluster cluster = TestCluster.start("differential", ClusterSpec.of(3, app))) {
            Command first = cluster.run(Rounds.class, FILTER, "0");
            clustered = first.awaitSuccess();
            cluster.local().kill(first.awaitLine(Rounds.HOME).substring(Rounds.HOME.length()));
            clustered += "\n" + cluster.run(Rounds.class, FILTER, "1").awaitSuccess();
            cluster.restart(app);
            clustered += "\n" + cluster.run(Rounds.class, FILTER, "2").awaitSuccess();
            plain = single.awaitSuccess();
        }
        Map<String, String> expected = outcomes(plain);
        Map<String, String> actual = outcomes(clustered);
        return Rounds.programs(FILTER).entrySet().stream()
                .map(program -> DynamicTest.dynamicTest(
                        program.getKey(),
                        () -> ExpectedFailure.run(
                                program.getValue().getAnnotation(KnownBug.class),
                                () -> compareRounds(program.getKey(), program.getValue(), expected, actual))));
    }

    private static boolean isPicked(Class<?> chapter) {
        return Rounds.programs(FILTER).values().stream().anyMatch(one -> one.getDeclaringClass() == chapter);
    }

    private static void compareRounds(
            String name, Method program, Map<String, String> expected, Map<String, String> actual) {
        for (int round = 0; round < ROUNDS.size(); round++) {
            compare(
                    name + " " + ROUNDS.get(round),
                    program.getAnnotation(Differs.class),
                    expected.get(name + " " + round),
                    actual.get(name + " " + round));
        }
    }

    private static void compare(String what, Differs differs, String plain, String clustered) {
        assertThat(plain).as(what + ", in one JVM").doesNotStartWith(Rounds.THREW);
        if (differs == null) {
            assertThat(clustered).as(what).isEqualTo(plain);
        } else {
            assertThat(clustered).as(what).contains(differs.value()).isNotEqualTo(plain);
        }
    }

    /** By program and round. The JVM writes its warnings in pieces, so an outcome may start in the middle of a line. */
    private static Map<String, String> outcomes(String output) {
        return OUTCOME.matcher(output)
                .results()
                .collect(Collectors.toMap(found -> found.group(1), found -> found.group(2)));
    }
}
