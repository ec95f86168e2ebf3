package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.Departure;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Half of the nodes are frozen for longer than a lease, and all join again at once. */
@Tag("long")
@Timeout(600)
class MassRejoinTest {
    private static final int NODES = 12;

    @Test
    void theyKeepTheirConnectionsAndNobodyElseIsEvicted() throws Exception {
        ClusterSpec spec = ClusterSpec.of(NODES, List.of(TestCluster.APP)).withJvmOptions(List.of("-Xmx256m"));
        List<String> frozen =
                IntStream.rangeClosed(1, NODES / 2).mapToObj(n -> "node-" + n).toList();
        try (TestCluster cluster = TestCluster.start("MassRejoinTest", spec);
                Admin admin = Admin.connect(cluster.local().config())) {
            cluster.awaitBalance(NODES);
            long pid = cluster.local().process(frozen.getFirst()).pid();
            Set<Path> before = sockets(pid);
            int earlier = admin.status(Command.PATIENCE).evictions().size();

            frozen.forEach(cluster.local()::pause);
            while (admin.status(Command.PATIENCE).evictions().size() < earlier + frozen.size()) {
                Thread.sleep(100);
            }
            frozen.forEach(cluster.local()::resume);
            cluster.awaitBalance(NODES);

            before.retainAll(sockets(pid));
            assertThat(before).hasSizeGreaterThanOrEqualTo(NODES);
            List<Departure> evictions = admin.status(Command.PATIENCE).evictions();
            assertThat(evictions).hasSize(earlier + frozen.size());
        }
    }

    /** Each is named by its inode. */
    private static Set<Path> sockets(long pid) throws IOException {
        Set<Path> sockets = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    sockets.add(Files.readSymbolicLink(descriptor));
                } catch (NoSuchFileException _) {
                    // It has just been closed.
                }
            }
        }
        sockets.removeIf(target -> !target.toString().startsWith("socket:"));
        return sockets;
    }
}
