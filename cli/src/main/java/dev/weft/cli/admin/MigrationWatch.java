package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.config.ClusterConfig;
import dev.weft.inspect.MigrationProgress.Skipped;
import dev.weft.local.UserError;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.survey.MigrationStatus;
import dev.weft.survey.Survey;
import dev.weft.survey.Surveyor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Follows the nodes' migration of earlier releases' objects, and puts it into words. */
public final class MigrationWatch implements AutoCloseable {
    /** How many skipped objects the commands name, other than {@code weft migrate}. */
    static final int FEW = 5;

    private static final Duration POLL = Duration.ofMillis(100);

    /** Long enough for a small cluster's whole migration. */
    private static final Duration MOMENT = Duration.ofSeconds(5);

    private final Surveyor surveyor;

    MigrationWatch(ClusterConfig config) {
        surveyor = new Surveyor(config);
    }

    /** For a cluster that has just started. Prints what there is to say, and throws if its application is refused. */
    public static void report(ClusterConfig config) throws InterruptedException {
        try (MigrationWatch watch = new MigrationWatch(config)) {
            MigrationStatus status = watch.awaitMoment();
            if (status.refusal() != null) {
                throw new UserError("the cluster runs, but refuses calls, because " + status.refusal());
            }
            lines(status, FEW).forEach(System.out::println);
        }
    }

    /** For a command that precedes a change of the application. */
    static void requireFinished(ClusterConfig config) throws InterruptedException {
        try (MigrationWatch watch = new MigrationWatch(config)) {
            MigrationStatus status = watch.awaitMoment();
            if (status.refusal() != null) {
                throw new UserError("nothing was changed, because " + status.refusal());
            }
            if (status.waiting() > 0) {
                throw new UserError("nothing was changed, because the nodes have yet to migrate "
                        + Console.count(status.waiting(), "object") + " of an earlier Weft; wait for `weft migrate`");
            }
        }
    }

    ClusterStatus cluster() {
        return surveyor.begin().status();
    }

    Survey survey(ClusterStatus cluster) {
        return new Survey(surveyor, cluster);
    }

    MigrationStatus look(ClusterStatus cluster) throws InterruptedException {
        return MigrationStatus.of(survey(cluster), false);
    }

    void acceptApp() throws InterruptedException {
        var _ = MigrationStatus.of(surveyor.begin(), true);
    }

    /** Returns early once it has finished, or cannot go on. */
    MigrationStatus awaitMoment() throws InterruptedException {
        long deadline = System.nanoTime() + MOMENT.toNanos();
        while (true) {
            MigrationStatus status = look(cluster());
            if (status.finished() || status.refusal() != null || System.nanoTime() - deadline > 0) {
                return status;
            }
            Thread.sleep(POLL);
        }
    }

    /** None if the nodes have met no object of an earlier release. */
    static List<String> lines(MigrationStatus status, int mostNamed) {
        List<String> lines = new ArrayList<>();
        if (status.waiting() > 0) {
            lines.add("Migrating the objects of an earlier Weft: " + status.migrated() + " done, " + status.waiting()
                    + " to go. Change the application only after `weft migrate` has returned.");
        } else if (status.migrated() > 0) {
            lines.add("Migrated " + Console.count(status.migrated(), "object") + " of an earlier Weft.");
        }
        if (status.skipped() > 0) {
            lines.add("The migration has left " + Console.count(status.skipped(), "object")
                    + " in an earlier Weft's format. That does not hold up a version that mends this.");
        }
        List<Skipped> named = status.skippedObjects().stream().limit(mostNamed).toList();
        named.forEach(object -> lines.add(Console.plain("  " + object.object() + ": " + object.reason())));
        if (named.size() < status.skipped()) {
            lines.add("  and " + (status.skipped() - named.size()) + " more"
                    + (named.size() < status.skippedObjects().size() ? "; see `weft migrate`" : ""));
        }
        return lines;
    }

    @Override
    public void close() {
        surveyor.close();
    }
}
