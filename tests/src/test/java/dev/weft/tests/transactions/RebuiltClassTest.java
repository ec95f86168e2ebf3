package dev.weft.tests.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A build may replace a class file while its program runs. Only the code that runs can say whether a call is the last. */
class RebuiltClassTest {
    private static final String SOURCE = """
            import dev.weft.*;

            public class Transfer {
                @Shared
                static class Account {
                    long balance;

                    synchronized void add(long amount) { balance += amount; }

                    synchronized long balance() { return balance; }
                }

                public static void main(String[] arguments) throws Exception {
                    try (var session = Weft.runInProcess()) {
                        Account from = Weft.get(Account.class, "from");
                        Account to = Weft.get(Account.class, "to");
                        System.out.println("running " + from.balance());
                        System.in.read();
                        try {
                            Weft.atomically(() -> {
                                from.add(-5);
                                %s
                                return null;
                            });
                        } catch (ThreadFailedError e) {
                            System.out.println(e);
                        }
                        System.out.println("balances " + from.balance() + " " + to.balance());
                    }
                }
            }
            """;

    @Test
    void aTransactionIsWholeThoughItsClassFileHasLostACall(@TempDir Path folder) throws Exception {
        Programs.compile(folder, "Transfer", SOURCE.formatted("to.add(5);"));
        try (Command program =
                Programs.java(List.of(Programs.agent(), "-cp", Programs.classPath(folder)), "Transfer")) {
            program.awaitLine("running");
            Programs.compile(folder, "Transfer", SOURCE.formatted("Account unused = to;"));
            program.send("");
            assertThat(program.awaitSuccess()).contains("balances -5 5");
        }
    }
}
