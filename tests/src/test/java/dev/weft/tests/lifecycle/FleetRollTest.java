package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.membership.client.Admin;
import dev.weft.placement.Layout;
import dev.weft.tests.harness.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys a new version with {@code weft roll}, under threads that wait all the while. The test plays the operator's tools. */
@Tag("long")
class FleetRollTest {
    private static final String ACCOUNT = """
            import dev.weft.*;
            import java.util.*;

            @Shared
            public class Account {
                boolean open;
                int waiting;

                String relay(Account next) throws InterruptedException {
                    List<String> notes = new ArrayList<>();
                    try {
                        notes.add(next.kept());
                    } finally {
                        notes.add(version());
                    }
                    return notes.toString();
                }

                synchronized String edited() throws InterruptedException {
                    waiting++;
                    while (!open) {
                        wait();
                    }
                    return "%1$s";
                }
                %2$s
                synchronized String kept() throws InterruptedException {
                    waiting++;
                    while (!open) {
                        wait();
                    }
                    return version();
                }

                String version() {
                    return "%1$s";
                }

                synchronized int waiting() {
                    return waiting;
                }

                synchronized void open() {
                    open = true;
                    notifyAll();
                }

                public static void main(String[] args) throws Exception {
                    List<Account> accounts = new ArrayList<>();
                    List<LogicalThread<String>> threads = new ArrayList<>();
                    for (int key = 0; key <= 40; key++) {
                        Account account = Weft.get(Account.class, "" + key);
                        Account relay = Weft.get(Account.class, "relay " + key);
                        accounts.add(account);
                        threads.add(key == 40 ? Weft.start(() -> account.edited())
                                : key %% 2 == 0 ? Weft.start(() -> account.kept())
                                : Weft.start(() -> relay.relay(account)));
                        while (account.waiting() == 0) {
                            Thread.sleep(1);
                        }
                    }
                    System.out.println("parked");
                    IO.readln();
                    accounts.forEach(account -> account.open());
                    Map<String, Integer> ends = new TreeMap<>();
                    for (LogicalThread<String> thread : threads) {
                        try {
                            ends.merge(thread.join(), 1, Integer::sum);
                        } catch (java.util.concurrent.ExecutionException e) {
                            ends.merge(e.getCause().getClass().getSimpleName(), 1, Integer::sum);
                        }
                    }
                    System.out.println(ends);
                }
            }
            """;

    @TempDir
    Path folder;

    private final List<String> restarted = new ArrayList<>();

    @Test
    void onlyAThreadInAnEditedMethodFailsAndARollThatHasStoppedGoesOn() throws Exception {
        Versions versions = new Versions(folder);
        Path first = versions.compile("first", ACCOUNT.formatted("first", ""));
        Path second = versions.compile("second", ACCOUNT.formatted("second", "\n\nvoid added() {}\n"));
        withApp(first, "cluster", "up", "--nodes", 4).awaitSuccess();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Command load = withApp(first, "run", "Account")) {
            load.awaitLine("parked");
            List<Path> old = Versions.app(first);
            assertThat(withApp(second, "check-app", "--beside", old.getFirst(), "--beside", old.getLast())
                            .awaitSuccess())
                    .contains("Account.edited()")
                    .doesNotContain("Account.kept", "Account.relay");
            Set<String> machines = new TreeSet<>(
                    cluster.processes().stream().map(LocalProcess::machine).toList());
            cluster.installApp(Versions.app(second));

            Command stopped = roll(cluster, 1);
            assertThat(stopped.awaitExit()).as(stopped::output).isOne();
            assertThat(stopped.output()).contains("after 1 of ", "is left out, since its command exited with 3");

            Command resumed = roll(cluster, Integer.MAX_VALUE);
            assertThat(resumed.awaitSuccess()).contains("going on with an earlier roll");
            assertThat(restarted).containsExactlyInAnyOrderElementsOf(machines);
            assertThat(stopped.output() + resumed.output()).containsPattern("in Account.40. cannot move .* edited");
            assertThat(Command.weft("status", "--dir", cluster.dir(), "--wait", 60, "--machine", restarted.getLast())
                            .awaitSuccess())
                    .contains("Ready.");
            assertThat(Command.weft("status", "--dir", cluster.dir(), "--wait", 60)
                            .awaitSuccess())
                    .doesNotContain("drain");

            load.send("go");
            assertThat(load.awaitSuccess()).contains("{ThreadFailedError=1, [second, second]=20, second=20}");
        }
    }

    @Test
    void aRollThatIsKilledWithSeveralMachinesAwayGoesOnAndLeavesEachShardWhereItWas() throws Exception {
        Path app = new Versions(folder).compile("first", ACCOUNT.formatted("first", ""));
        withApp(app, "cluster", "up", "--nodes", 6).awaitSuccess();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Admin admin = Admin.connect(cluster.config());
                Command load = withApp(app, "run", "Account")) {
            load.awaitLine("parked");
            List<Set<Integer>> before = voters(admin);
            Set<String> machines = new TreeSet<>(
                    cluster.processes().stream().map(LocalProcess::machine).toList());

            try (Command killed = beginRoll(cluster, 3)) {
                await(() -> machines.stream()
                                .filter(machine -> Files.exists(folder.resolve(machine + ".asked")))
                                .count()
                        == 3);
                List<ProcessHandle> commands = killed.process().descendants().toList();
                killed.process().destroyForcibly().waitFor();
                commands.forEach(ProcessHandle::destroyForcibly);
            }
            for (String machine : machines) {
                Files.deleteIfExists(folder.resolve(machine + ".asked"));
            }
            assertThat(serve(beginRoll(cluster, 3), cluster, Integer.MAX_VALUE).awaitSuccess())
                    .contains("going on with an earlier roll")
                    .doesNotContain("deadline");

            assertThat(restarted).containsExactlyInAnyOrderElementsOf(machines);
            await(() -> voters(admin).equals(before));
            load.send("go");
            assertThat(load.awaitSuccess()).contains("{[first, first]=20, first=21}");
        }
    }

    private static List<Set<Integer>> voters(Admin admin) {
        Layout layout = admin.view(Command.PATIENCE).shards();
        return IntStream.range(0, layout.count())
                .mapToObj(shard -> Set.<Integer>copyOf(layout.entry(shard).voters()))
                .toList();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        for (long start = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(50)) {
            assertThat(System.nanoTime() - start).isLessThan(Command.PATIENCE.toNanos());
        }
    }

    private Command beginRoll(LocalCluster cluster, int atOnce) {
        return Command.weft("roll", "--dir", cluster.dir(), "--deadline", 20, "--at-once", atOnce, "--exec", asking());
    }

    /** Returns when the roll has ended. Its command fails once that many machines have been restarted. */
    private Command roll(LocalCluster cluster, int most) throws IOException, InterruptedException {
        return serve(beginRoll(cluster, 1), cluster, most);
    }

    private Command serve(Command roll, LocalCluster cluster, int most) throws IOException, InterruptedException {
        for (; roll.process().isAlive(); Thread.sleep(50)) {
            for (LocalProcess process : cluster.processes()) {
                String machine = process.machine();
                if (Files.deleteIfExists(folder.resolve(machine + ".asked"))) {
                    boolean works = restarted.size() < most;
                    if (works) {
                        restart(cluster, machine);
                    }
                    Files.writeString(folder.resolve(machine + ".code"), works ? "0" : "3");
                }
            }
        }
        return roll;
    }

    /** Asks for the machine's restart, and ends with the code that it is given. */
    private String asking() {
        return """
                cd '%s'
                touch "$WEFT_MACHINE.asked"
                until [ -s "$WEFT_MACHINE.code" ]; do sleep 0.1; done
                code=$(cat "$WEFT_MACHINE.code")
                rm "$WEFT_MACHINE.code"
                exit "$code"
                """.formatted(folder);
    }

    private void restart(LocalCluster cluster, String machine) throws InterruptedException {
        restarted.add(machine);
        for (LocalProcess process : cluster.processes()) {
            if (process.machine().equals(machine)) {
                cluster.stop(process.name());
                cluster.start(process.name());
            }
        }
    }

    private Command withApp(Path version, Object... words) {
        List<Object> all = new ArrayList<>(List.of(words));
        int options = all.getFirst().equals("cluster") ? 2 : 1;
        all.addAll(options, List.of("--dir", folder.resolve("cluster")));
        Versions.app(version).forEach(jar -> all.addAll(options, List.of("--app", jar)));
        return Command.weft(all.toArray());
    }
}
