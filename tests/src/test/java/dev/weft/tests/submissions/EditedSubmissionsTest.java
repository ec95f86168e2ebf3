package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Submissions that wait while their classes are edited, their cluster restarts, and its backup is restored. */
@Tag("long")
class EditedSubmissionsTest {
    private static final String APP = """
            import dev.weft.*;
            import java.util.concurrent.Callable;

            public class App {
                @Shared static class Gate {
                    int quotes;
                    boolean open;
                    LogicalThread<?> first;
                    synchronized int quote() { notifyAll(); return ++quotes; }
                    synchronized void pass() throws InterruptedException { while (!open) wait(); }
                    synchronized void open() { open = true; notifyAll(); }
                    synchronized void keep(String id) { first = Weft.submit(id, new Plan(0)); }
                }

                record Quote(int price) {}

                record Plan(int padding) implements Callable<String> {
                    public String call() throws Exception {
                        Gate gate = Weft.get(Gate.class, "gate");
                        Weft.step("papers", () -> new byte[padding]);
                        Quote quote = Weft.step("quote", () -> { gate.quote(); return new Quote(7); });
                        Weft.step("more papers", () -> new byte[padding]);
                        gate.quote();
                        gate.pass();
                        return "price " + quote.price();
                    }
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        Gate gate = Weft.get(Gate.class, "gate");
                        if (args[1].equals("submit")) {
                            gate.keep("plan/0");
                            for (int i = 1; i < 20; i++) Weft.submit("plan/" + i, new Plan(i * 200));
                            synchronized (gate) { while (gate.quotes < 40) gate.wait(); }
                        } else if (args[1].equals("finish")) {
                            gate.open();
                            System.out.println("kept " + gate.first.join());
                            for (int i = 1; i < 19; i++) System.out.println(Weft.submit("plan/" + i, new Plan(0)).join());
                            System.out.println(gate.quotes + " quotes");
                        } else if (args[1].equals("cancel")) {
                            Weft.thread("plan/19").cancel();
                            try { Weft.thread("plan/19").join(); } catch (Exception e) { System.out.println(e); }
                        } else {
                            System.out.println(gate.quotes + " quotes");
                        }
                    }
                }
            }
            """;

    @TempDir
    Path dir;

    private Path compile(String source) throws Exception {
        return Programs.compile(Files.createTempDirectory(dir, "app"), "App", source);
    }

    private static String run(TestCluster cluster, Path app, String order) throws InterruptedException {
        return Programs.runEmbedded(app, "App", cluster.dir().toString(), order);
    }

    private static String refusalOf(Object... arguments) throws InterruptedException {
        Command command = Command.weft(arguments);
        assertThat(command.awaitExit()).isEqualTo(1);
        return command.output();
    }

    @Test
    void theyWaitForCodeThatReadsThemAndOutlastARestore() throws Exception {
        Path first = compile(APP);
        Path lacksQuote = compile(APP.replace("Quote", "Offer"));
        Path renamed = compile(APP.replace("Plan", "Trip")
                .replace("record Trip", "@RenamedFrom(\"App$Plan\") record Trip")
                .replace("int price", "long price"));
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start("edited-submissions", ClusterSpec.of(3, List.of(first)))) {
            run(cluster, first, "submit");
            Command.weft("backup", backup, "--dir", cluster.dir()).awaitSuccess();
            assertThat(Command.weft("check-app", "--dir", cluster.dir(), "--app", renamed)
                            .awaitSuccess())
                    .contains("all 20 submissions");
            assertThat(refusalOf("check-app", "--dir", cluster.dir(), "--app", renamed, "--beside", first))
                    .contains("the running code could not read the submission plan/");
            assertThat(refusalOf("check-app", "--dir", cluster.dir(), "--app", lacksQuote))
                    .contains("cannot take over the submission plan/", "the step \"quote\"", "App$Quote");

            cluster.restart(List.of(lacksQuote));
            eventually(() -> Command.weft("threads", "--dir", cluster.dir(), "--search", "plan/7")
                    .awaitSuccess()
                    .matches("(?s).*plan/7 .*waits for a node that can read it.*App.Quote.*"));
            assertThat(run(cluster, lacksQuote, "count")).contains("40 quotes");
            assertThat(run(cluster, lacksQuote, "cancel")).contains("InterruptedException");

            cluster.local().installApp(List.of(renamed));
            cluster.local().addNodes(1);
            assertThat(run(cluster, renamed, "finish")).contains("kept price 7", "price 7\n".repeat(18), "59 quotes");
        }
        try (TestCluster cluster = TestCluster.start("restored-submissions", ClusterSpec.of(1, List.of(first)))) {
            Command.weft("restore", backup, "--dir", cluster.dir()).awaitSuccess();
            eventually(() -> run(cluster, first, "count").contains("60 quotes"));
            assertThat(run(cluster, first, "finish")).contains("kept price 7", "price 7\n".repeat(18), "60 quotes");
        }
    }
}
