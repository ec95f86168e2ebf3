package dev.weft.cli.survey;

import dev.weft.cli.common.Console;
import dev.weft.survey.Coverage;
import dev.weft.survey.NodeTimes;
import dev.weft.survey.SlowCalls;
import dev.weft.survey.Surveyor;
import dev.weft.survey.TimeReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "slow",
        description =
                "Shows the methods and objects that took the most time lately, and the slowest calls; or how slow each node is.")
public final class SlowCommand extends SurveyCommand<TimeReport> {
    private static final List<Object> PARTS = List.of("OWN", "ONWARD", "LOCK", "WAIT", "TOTAL");

    @Option(
            names = "--by",
            paramLabel = "TIME",
            description =
                    "Ranks by own, lock, wait or total time, or lists the nodes with \"node\". Default: ${DEFAULT-VALUE}.")
    String by = "own";

    @Option(
            names = "--minutes",
            paramLabel = "N",
            description = "How far back to look, up to 15. Default: ${DEFAULT-VALUE}.")
    int minutes = 5;

    @Option(names = "--limit", paramLabel = "N", description = "Rows in each list. Default: ${DEFAULT-VALUE}.")
    int limit = 10;

    @Override
    TimeReport survey(Surveyor surveyor) throws InterruptedException {
        return TimeReport.of(surveyor, by, minutes, limit);
    }

    @Override
    Coverage coverage(TimeReport report) {
        return report.coverage();
    }

    @Override
    void print(TimeReport report) {
        String period = "the last " + Console.count(minutes, "minute");
        switch (report) {
            case SlowCalls calls -> printMethods(calls, period);
            case NodeTimes nodes -> printNodes(nodes, period);
        }
    }

    private static void printNodes(NodeTimes report, String period) {
        line("Nodes, by the mean time of a call as its caller sees it. Those that are relieved come first.");
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of(
                "NODE", "MACHINE", "SPEED", "SERVES", "CALLS", "SEEN", "UNREAD", "QUEUED", "CALL", "LONGEST", "STALLED",
                "DISK", "NETWORK"));
        for (NodeTimes.Node node : report.nodes()) {
            NodeTimes.Times times = node.times();
            rows.add(row(
                    List.of(node.name(), node.machine(), node.slow() ? "slow" : node.behind() ? "behind" : "usual"),
                    List.of(node.serves()),
                    times == null
                            ? Collections.nCopies(9, "?")
                            : List.of(
                                    times.calls(),
                                    fine(times.seenMillis()),
                                    fine(times.unreadMillis()),
                                    fine(times.queuedMillis()),
                                    fine(times.callMillis()),
                                    fine(times.longestDelayMillis()),
                                    times.stalledPercent() + "%",
                                    fine(times.diskMillis()),
                                    fine(times.networkMillis()))));
        }
        Console.printTable(rows);
        line("");
        line("SEEN is UNREAD (until the node reads a call), QUEUED (until it runs) and CALL (its own and lock time).");
        line("CALLS and CALL are of " + period
                + ". The rest are of the last 10 s, with the LONGEST delay and the time STALLED.");
        line("DISK is the time of a small commit, and NETWORK a round trip to the quickest controller.");
    }

    private void printMethods(SlowCalls report, String period) {
        if (report.methods().isEmpty()) {
            line("No call with any " + by + " time has ended in " + period
                    + ". `weft threads` lists those that have not ended.");
            return;
        }
        line("Methods, by their " + by + " time in " + period + ". Times are means.");
        List<List<Object>> rows = new ArrayList<>();
        rows.add(row(List.of("METHOD", "CALLS"), PARTS, List.of("LONGEST " + by.toUpperCase(Locale.ROOT), "IN KEY")));
        for (SlowCalls.Method method : report.methods()) {
            rows.add(row(
                    List.of(method.type() + "." + method.method(), method.calls()),
                    parts(method.meanMillis()),
                    List.of(fine(method.longestMillis()), method.longestKey())));
        }
        Console.printTable(rows);
        if (!report.busiest().isEmpty()) {
            line("");
            line("The objects with a large share of a method's " + by + " time. Times are means.");
            printBusiest(report.busiest());
        }
        if (!report.slowest().isEmpty()) {
            line("");
            line("The slowest calls, by " + by + " time.");
            printCalls(report.slowest());
        }
        line("");
        line(
                "OWN is what is left after ONWARD (calls of other objects, and joins), LOCK (queueing) and WAIT (in wait).");
    }

    private static void printBusiest(List<SlowCalls.Busy> objects) {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(row(List.of("OBJECT AND METHOD", "CALLS", "SHARE"), PARTS, List.of()));
        for (SlowCalls.Busy busy : objects) {
            rows.add(row(
                    List.of(busy.type() + "[" + busy.key() + "]." + busy.method(), busy.calls(), busy.percent() + "%"),
                    parts(busy.meanMillis()),
                    List.of()));
        }
        Console.printTable(rows);
    }

    private static void printCalls(List<SlowCalls.Call> calls) {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(row(List.of("CALL"), PARTS, List.of("ON", "THREAD", "ENDED")));
        for (SlowCalls.Call call : calls) {
            rows.add(row(
                    List.of(call.type() + "[" + call.key() + "]." + call.method()),
                    parts(call.millis()),
                    List.of(call.member(), call.thread(), time(call.agoMillis()) + " ago")));
        }
        Console.printTable(rows);
    }

    private static List<Object> row(List<Object> before, List<Object> parts, List<Object> after) {
        return Stream.of(before, parts, after).flatMap(List::stream).toList();
    }

    private static List<Object> parts(SlowCalls.Millis millis) {
        return Stream.of(millis.own(), millis.onward(), millis.lock(), millis.waiting(), millis.total())
                .<Object>map(SlowCommand::fine)
                .toList();
    }

    private static String fine(double millis) {
        return millis == 0
                ? "-"
                : millis < 10 ? String.format(Locale.ROOT, "%.2f ms", millis) : time(Math.round(millis));
    }
}
