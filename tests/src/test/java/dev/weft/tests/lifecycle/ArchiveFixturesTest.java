package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must open the {@link Archive} as each one from 0.7.0 on has left it, when all its processes were killed under load. */
class ArchiveFixturesTest {
    private static final Path FIXTURES = TestCluster.APP.resolve("fixtures");

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = "0.7.0")
    void opensTheFolderOfACluster(String release) throws Exception {
        unpack("cluster-" + release, dir);
        try (LocalCluster cluster = up(3)) {
            run(cluster, Archive.Check.class, "own");
            List<List<Integer>> teams = run(cluster, Runner.Print.class)
                    .lines()
                    .map(team ->
                            Stream.of(team.split(" ", -1)).map(Integer::valueOf).toList())
                    .toList();
            assertThat(teams)
                    .hasSize(6)
                    .allSatisfy(laps -> assertThat(laps).isSortedAccordingTo(Comparator.reverseOrder()));
            assertThat(teams.getFirst().getFirst()).as("what the writer saw").isGreaterThanOrEqualTo(4);
            ArchiveWriter.movePorter(cluster, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = "0.7.0")
    void restoresABackup(String release, @TempDir Path beside) throws Exception {
        unpack("backup-" + release, beside);
        try (LocalCluster cluster = up(1)) {
            Command.weft("restore", beside.resolve("backup"), "--dir", dir).awaitSuccess();
            run(cluster, Archive.Check.class, "restored");
        }
    }

    private static void unpack(String name, Path into) throws InterruptedException {
        String archive = FIXTURES.resolve(name + "-archive.tar.gz").toString();
        Command.start(new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", into.toString()))
                .awaitSuccess();
    }

    private LocalCluster up(int nodes) throws InterruptedException {
        ClusterSpec spec = ClusterSpec.of(nodes, List.of(TestApps.of(ArchiveFixturesTest.class)));
        return LocalCluster.up(dir, spec, Lifetime.OWNED, _ -> {});
    }

    private static String run(LocalCluster cluster, Class<?> main, String... args) throws InterruptedException {
        return Command.start(cluster.client(main.getSimpleName(), main.getName(), args))
                .awaitSuccess();
    }
}
