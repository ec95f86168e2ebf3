package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.model.Address;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import dev.weft.thread.SavedStates;
import dev.weft.weave.AppCode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Backups and feeds on one node that keeps more than its memory holds. */
class ColdReadersTest {
    private static final int FOLDERS = 1_500;
    private static final int BYTES = 36_000;

    @Shared
    static class Folder {
        private String papers = "";

        synchronized int file(String word) {
            papers = word.repeat(BYTES / word.length());
            return papers.length();
        }
    }

    static class Clerk {
        public static void main(String[] args) throws Exception {
            AtomicInteger next = new AtomicInteger();
            joinAll(startMany(8, () -> {
                for (int number; (number = next.getAndIncrement()) < FOLDERS; ) {
                    Folder folder = Weft.get(Folder.class, "" + number);
                    var _ = retrying(() -> file(folder, args[0]));
                }
                return true;
            }));
        }

        /** A disk that stands still for a second can let the memory fill. */
        private static int file(Folder folder, String word) throws InterruptedException {
            while (true) {
                try {
                    return folder.file(word);
                } catch (RefusedError _) {
                    Thread.sleep(100);
                }
            }
        }
    }

    private static TestCluster start(String name) throws InterruptedException {
        return TestCluster.start(
                name,
                ClusterSpec.of(1, List.of(TestApps.of(ColdReadersTest.class))).withJvmOptions(List.of("-Xmx128m")));
    }

    private static void file(TestCluster cluster, String word) {
        try (Command clerk = cluster.run(Clerk.class, word)) {
            clerk.awaitSuccess();
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** The old states take two fifths of the heap. */
    @Test
    @ResourceLock("the one session of this JVM")
    void aBackupHasEachOldStateOnceThoughAllAreReplacedAfterItsFirstPage() throws Exception {
        try (TestCluster cluster = start("cold-backup");
                Member tool = Member.start(MemberOptions.client(
                        cluster.local().config(),
                        "backup",
                        "here",
                        new Address("127.0.0.1", 0),
                        new AppCode(getClass().getClassLoader(), "")))) {
            tool.awaitJoined(Command.PATIENCE);
            List<String> keys = new ArrayList<>();
            for (int tries = 1; ; tries++) {
                keys.clear();
                file(cluster, "before");
                try {
                    export(cluster, new SavedStates(tool.threads()), keys);
                    break;
                } catch (ThreadFailedError e) {
                    // A process that stands still for a second spoils the cut.
                    assertThat(e).hasMessageNotContaining("outgrown");
                    assertThat(tries).as("" + e).isLessThan(5);
                }
            }
            assertThat(keys).hasSize(FOLDERS).doesNotHaveDuplicates();
            Path spool = cluster.local().process("node-1").dataDir().resolve("spool");
            Await.until(() -> Files.exists(spool), exists -> !exists);
        }
    }

    private static void export(TestCluster cluster, SavedStates states, List<String> keys) {
        states.export(saved -> {
            if (saved.ref().type().equals(Folder.class.getName())) {
                if (keys.isEmpty()) {
                    file(cluster, "after");
                }
                assertThat(new String(saved.state(), ISO_8859_1)).contains("before".repeat(BYTES / 6));
                keys.add(saved.ref().key());
            }
        });
    }

    @Test
    void aFeedTellsOfAStateThatNoCopyCanRead() throws Exception {
        try (TestCluster cluster = start("cold-feed")) {
            file(cluster, "papers");
            cluster.local().stop("node-1");
            Path data = cluster.local().process("node-1").dataDir();
            try (DirectoryStream<Path> files = Files.newDirectoryStream(data, "cold-*")) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
            cluster.mend();
            try (Command follower = Command.weft("export", "Folder", "--follow", "--dir", cluster.dir())) {
                assertThat(follower.awaitExit()).isOne();
                assertThat(follower.output()).contains("weft: The feed cannot go on", "no copy of that can be read");
            }
        }
    }
}
