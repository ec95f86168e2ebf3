package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transactions across an edit. As after a roll, the cluster has the new version, and a client still has the old one. */
class EditedTransactionsTest {
    private static final String APP = """
            import dev.weft.*;

            public class App {
                record Receipt(long remaining) {}

                @Shared static class Account {
                    long balance = 100;
                    synchronized long add(long amount) { return balance += amount; }
                    @Atomic long pay(Account to, long amount) { to.add(amount); return add(-amount); }
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        Account from = Weft.get(Account.class, args[1]), to = Weft.get(Account.class, "to");
                        try {
                            System.out.println("left " + (args[1].equals("method") ? from.pay(to, 30)
                                    : Weft.atomically("payment", () -> { to.add(30); return new Receipt(from.add(-30)); }).remaining()));
                        } catch (RefusedError | IllegalStateException e) {
                            System.out.println(e);
                        }
                        System.out.println("balance " + from.add(0));
                    }
                }
            }
            """;

    @TempDir
    static Path dir;

    @AutoClose
    private static TestCluster cluster;

    private static Path older;
    private static Path newer;

    @BeforeAll
    static void startCluster() throws Exception {
        older = Programs.compile(
                dir.resolve("older"), "App", APP.replace("@Atomic", "").replace("remaining", "rest"));
        newer = Programs.compile(dir.resolve("newer"), "App", APP);
        cluster = TestCluster.start("edited-transactions", ClusterSpec.of(1, List.of(newer)));
    }

    private static String pay(Path version, String way) throws InterruptedException {
        return Programs.runEmbedded(version, "App", cluster.dir().toString(), way);
    }

    /** A refusal would say that the transaction was undone. */
    @Test
    void theRepeatOfACommittedTransactionIsNotRefusedThoughItsResultIsUnreadable() throws Exception {
        assertThat(pay(older, "id")).contains("left 70");
        assertThat(pay(newer, "id"))
                .contains("balance 70")
                .containsAnyOf("left 70", "has committed")
                .doesNotContain("RefusedError");
    }

    @Test
    @KnownBug(value = "added-atomic", failsWith = "RefusedError: .*cannot begin inside a call")
    void anOlderClientMayCallAMethodThatHasBecomeAtomic() throws Exception {
        assertThat(pay(older, "method")).contains("left 70", "balance 70");
    }
}
