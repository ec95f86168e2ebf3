package dev.weft.cli.survey;

import dev.weft.cli.common.Console;
import dev.weft.inspect.ThreadState;
import dev.weft.survey.Coverage;
import dev.weft.survey.Surveyor;
import dev.weft.survey.ThreadList;
import dev.weft.survey.ThreadSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "threads", description = "Lists the cluster's live threads and submissions, oldest first.")
public final class ThreadsCommand extends SurveyCommand<ThreadList> {
    @Option(names = "--name", paramLabel = "TEXT", description = "Only those whose name contains this.")
    String name = "";

    @Option(
            names = "--older-than",
            paramLabel = "AGE",
            description = "Only those at least this old: 500ms, 30s, 5m, 2h.")
    String age = "0s";

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "Only those that are running, blocked, waiting, parked, stalled or dead.")
    @Nullable
    String state;

    @Option(
            names = "--object",
            paramLabel = "TEXT",
            description = "Only those that run in, hold or await an object whose Class[key] contains this.")
    String object = "";

    @Option(
            names = "--search",
            paramLabel = "TEXT",
            description = "Only those that --name or --object would find by this, or whose ID it is.")
    String search = "";

    @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: ${DEFAULT-VALUE}.")
    int limit = 50;

    @Override
    ThreadList survey(Surveyor surveyor) throws InterruptedException {
        ThreadList.Filter filter = new ThreadList.Filter(
                name, ageMillis(), state == null ? null : ThreadState.parse(state), object, search, limit);
        return ThreadList.of(surveyor.begin(), filter);
    }

    private long ageMillis() {
        if (!age.matches("[0-9]{1,9}(ms|s|m|h)")) {
            throw new IllegalArgumentException(
                    "--older-than takes an age such as 500ms, 30s, 5m or 2h, not \"" + age + "\"");
        }
        return age.endsWith("ms")
                ? Long.parseLong(age.replace("ms", ""))
                : Duration.parse("PT" + age).toMillis();
    }

    @Override
    Coverage coverage(ThreadList report) {
        return report.coverage();
    }

    @Override
    void print(ThreadList report) {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("ID", "NAME", "AGE", "STATE", "ON", "LOCKS", "OBJECT"));
        for (ThreadSummary thread : report.threads()) {
            rows.add(List.of(
                    thread.id(),
                    orDash(thread.name()),
                    time(thread.ageMillis()),
                    thread.state(),
                    orDash(thread.member()),
                    thread.holds().size(),
                    orDash(thread.waitsFor() != null ? thread.waitsFor() : thread.object())));
        }
        Console.printTable(rows);
        line(report.threads().size() + " shown of " + report.matching() + " that matched.");
    }
}
