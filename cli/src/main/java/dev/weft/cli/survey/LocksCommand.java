package dev.weft.cli.survey;

import dev.weft.cli.common.Console;
import dev.weft.survey.Coverage;
import dev.weft.survey.LockList;
import dev.weft.survey.Surveyor;
import dev.weft.survey.ThreadSummary;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "locks",
        description = "Shows the most wanted locks with their holders, queues and waiters, and the hottest objects.")
public final class LocksCommand extends SurveyCommand<LockList> {
    private static final int NAMED = 3;

    @Option(names = "--object", paramLabel = "TEXT", description = "Only objects whose Class[key] contains this.")
    String object = "";

    @Option(names = "--limit", paramLabel = "N", description = "How many of each to show. Default: ${DEFAULT-VALUE}.")
    int limit = 20;

    @Override
    LockList survey(Surveyor surveyor) throws InterruptedException {
        return LockList.of(surveyor.begin(), object, limit);
    }

    @Override
    Coverage coverage(LockList report) {
        return report.coverage();
    }

    @Override
    void print(LockList report) {
        printLocks(report.locks());
        if (!report.hottest().isEmpty()) {
            List<List<Object>> rows = new ArrayList<>();
            rows.add(List.of("HOTTEST", "ON", "CALLS/S", "QUEUED/S"));
            report.hottest()
                    .forEach(hot ->
                            rows.add(List.of(hot.object(), hot.member(), hot.callsPerSecond(), hot.queuedPerSecond())));
            line("");
            Console.printTable(rows);
        }
        if (report.moreLocks() || report.moreHottest()) {
            line("There are more; raise --limit, or narrow the lists with --object.");
        }
        for (ThreadSummary thread : report.stuck()) {
            line("");
            line("Thread " + label(thread.id(), thread.name()) + " is dead, but stuck in library code; `weft stack "
                    + thread.id() + "` shows where.");
            thread.holds().forEach(hold -> line("  It keeps " + hold.object() + " on " + hold.member() + "."));
        }
    }

    private static void printLocks(List<LockList.Lock> locks) {
        if (locks.isEmpty()) {
            line("No lock is held or waited on.");
            return;
        }
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("OBJECT", "ON", "HOLDER", "QUEUE", "LONGEST", "WAITERS"));
        for (LockList.Lock lock : locks) {
            rows.add(List.of(
                    lock.object(),
                    lock.member(),
                    orDash(lock.holder())
                            + (lock.holderDead() ? " (dead)" : lock.inTransaction() ? " (transaction)" : ""),
                    some(lock.queue(), lock.queued()),
                    lock.queued() == 0 ? "-" : time(lock.queuedMillis()),
                    some(lock.waiters(), lock.waiting())));
        }
        Console.printTable(rows);
    }

    private static String some(List<String> threads, int count) {
        String named = String.join(" ", threads.subList(0, Math.min(NAMED, count)));
        return count == 0 ? "-" : count > NAMED ? named + " +" + (count - NAMED) : named;
    }
}
