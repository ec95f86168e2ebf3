package dev.weft.kestrel;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.Weft;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Keeps a table in PostgreSQL 15 or later in step with the shipments. Its argument is a JDBC URL. The rows and the cursor are committed
 * together, so it can be killed at any moment. While the database is down no writer waits, and nothing piles up.
 */
public final class ShipmentsTable {
    /** The database needs these first. */
    public static final String SCHEMA = """
            CREATE TABLE shipments (key text PRIMARY KEY, visits bigint NOT NULL);
            CREATE TABLE shipments_cursor AS SELECT NULL::text AS cursor""";

    /** The lock makes a second reader wait until the first has gone. Without FOR UPDATE, it would get the cursor from before its wait. */
    private static final String READ_CURSOR =
            "SELECT cursor FROM shipments_cursor c, pg_advisory_lock(1) FOR UPDATE OF c";

    /** One statement moves the cursor, and applies each key's last change. A deletion has no value. */
    private static final String APPLY = """
            WITH moved AS (UPDATE shipments_cursor SET cursor = ?)
            MERGE INTO shipments s USING (
                SELECT DISTINCT ON (key) * FROM unnest(?, ?) WITH ORDINALITY c (key, visits, n) ORDER BY key, n DESC
            ) c ON s.key = c.key
            WHEN MATCHED AND c.visits IS NULL THEN DELETE
            WHEN MATCHED THEN UPDATE SET visits = c.visits
            WHEN NOT MATCHED AND c.visits IS NOT NULL THEN INSERT VALUES (c.key, c.visits)""";

    private ShipmentsTable() {}

    public static void main(String[] args) throws InterruptedException {
        for (; ; Thread.sleep(1_000)) {
            try (Connection db = DriverManager.getConnection(args[0]);
                    ResultSet row = db.createStatement().executeQuery(READ_CURSOR);
                    PreparedStatement apply = db.prepareStatement(APPLY);
                    Feed<Long> feed = Weft.changes(Shipment.class, Stop::visits, row.next() ? row.getString(1) : "")) {
                while (true) {
                    List<Change<Long>> changes = feed.poll(Duration.ofSeconds(10));
                    apply.setString(1, feed.cursor());
                    apply.setObject(2, changes.stream().map(Change::key).toArray(String[]::new));
                    apply.setObject(3, changes.stream().map(Change::value).toArray(Long[]::new));
                    apply.execute();
                }
            } catch (SQLException e) {
                System.err.println("Trying again: " + e.getMessage());
            }
        }
    }
}
