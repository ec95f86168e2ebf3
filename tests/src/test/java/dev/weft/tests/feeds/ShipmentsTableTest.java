package dev.weft.tests.feeds;

import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.Weft;
import dev.weft.kestrel.Plan;
import dev.weft.kestrel.Shipment;
import dev.weft.kestrel.ShipmentsTable;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

/** The example keeps a real PostgreSQL's table in step. */
class ShipmentsTableTest {
    private static final Path KESTREL = TestCluster.locationOf(Shipment.class);

    private final Map<String, Long> expected = new HashMap<>();

    /** For each line of two numbers, it visits the shipments between them, and deletes the last. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] args) {
            Plan plan = new Plan(1, 0, new int[0], false, false, Plan.NO_QUOTE);
            for (String line; (line = IO.readln()) != null; IO.println("done " + line)) {
                String[] ends = line.split(" ", -1);
                IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]))
                        .parallel()
                        .forEach(number -> Shipment.numbered(number).confirm(plan));
                Weft.delete(Shipment.class, "S-" + ends[1]);
            }
        }
    }

    @Test
    void throughAnOutageOfTheDatabaseAndAKillOfTheReader() throws Exception {
        assumeTrue(Postgres.programs().isPresent(), "PostgreSQL is not installed");
        List<Path> app = List.of(KESTREL, TestCluster.locationOf(Driver.class), TestApps.of(Writer.class));
        try (Postgres postgres = new Postgres(Postgres.programs().orElseThrow());
                TestCluster cluster = TestCluster.start("ShipmentsTableTest", ClusterSpec.of(1, app));
                Command writer = cluster.run(Writer.class)) {
            postgres.start();
            try (Connection db = DriverManager.getConnection(postgres.url());
                    Statement sql = db.createStatement()) {
                sql.execute(ShipmentsTable.SCHEMA);
            }
            write(writer, 0, 500);
            try (Command reader = startReader(cluster, postgres)) {
                awaitInStep(postgres, reader);
                postgres.crash();
                write(writer, 100, 300);
                reader.awaitLine("Trying again");
                postgres.start();
                awaitInStep(postgres, reader);
                write(writer, 0, 50);
            }
            write(writer, 250, 450);
            takeOverFromAnotherReader(cluster, postgres);
        }
    }

    /** The test plays the other, which has the lock and commits its first cursor only while this one waits. */
    private void takeOverFromAnotherReader(TestCluster cluster, Postgres postgres) throws Exception {
        try (Connection db = DriverManager.getConnection(postgres.url());
                Statement sql = db.createStatement()) {
            sql.execute("SELECT pg_advisory_lock(1)");
            sql.execute("CREATE TABLE last AS TABLE shipments_cursor; UPDATE shipments_cursor SET cursor = NULL");
            try (Command reader = startReader(cluster, postgres)) {
                for (long start = System.nanoTime(); !isLockAwaited(sql); Thread.sleep(100)) {
                    assertThat(since(start)).as(reader.output()).isLessThan(Command.PATIENCE);
                }
                sql.execute("UPDATE shipments_cursor SET cursor = (TABLE last)");
                sql.execute("SELECT pg_advisory_unlock(1)");
                awaitInStep(postgres, reader);
            }
        }
    }

    private static boolean isLockAwaited(Statement sql) throws SQLException {
        try (ResultSet row = sql.executeQuery("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")) {
            return row.next();
        }
    }

    private static Command startReader(TestCluster cluster, Postgres postgres) {
        return cluster.run(ShipmentsTable.class, postgres.url());
    }

    private void write(Command writer, int first, int last) throws InterruptedException {
        writer.send(first + " " + last);
        writer.awaitLine("done " + first + " " + last);
        IntStream.range(first, last).forEach(number -> expected.merge("S-" + number, 1L, Long::sum));
        expected.remove("S-" + last);
    }

    private void awaitInStep(Postgres postgres, Command reader) throws SQLException, InterruptedException {
        long start = System.nanoTime();
        while (!rows(postgres).equals(expected)
                && reader.process().isAlive()
                && since(start).toMinutes() < 2) {
            Thread.sleep(100);
        }
        assertThat(rows(postgres)).as(reader.output()).isEqualTo(expected);
    }

    private static Map<String, Long> rows(Postgres postgres) throws SQLException {
        Map<String, Long> rows = new HashMap<>();
        try (Connection db = DriverManager.getConnection(postgres.url());
                Statement sql = db.createStatement();
                ResultSet row = sql.executeQuery("SELECT key, visits FROM shipments")) {
            while (row.next()) {
                rows.put(row.getString(1), row.getLong(2));
            }
        }
        return rows;
    }
}
