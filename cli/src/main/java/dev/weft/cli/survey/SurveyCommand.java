package dev.weft.cli.survey;

import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.survey.Coverage;
import dev.weft.survey.NoSuchThreadException;
import dev.weft.survey.Surveyor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that asks the members and prints a report.
 *
 * @param <R> the report, whose fields are its JSON
 */
public abstract class SurveyCommand<R> implements Callable<Integer> {
    /** The exit code when a member did not answer, or an interrupt or a kill has not taken full effect. */
    static final int PARTIAL = 3;

    private static final List<Thread> WARMERS = new ArrayList<>();

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Prints JSON.")
    boolean json;

    /** Loading classes takes most of such a command's time, so the network's load while the arguments are parsed. */
    public static void warmUp() {
        WARMERS.add(Thread.ofPlatform().daemon().start(Surveyor::loadNetwork));
        WARMERS.add(Thread.ofPlatform().daemon().start(Surveyor::loadCryptography));
    }

    /** An IllegalArgumentException is written for the user. */
    abstract R survey(Surveyor surveyor) throws InterruptedException;

    abstract Coverage coverage(R report);

    abstract void print(R report);

    boolean isWhole(R report) {
        return coverage(report).complete();
    }

    @Override
    public Integer call() throws InterruptedException {
        R report;
        ClusterConfig config = dir.config();
        for (Thread warmer : WARMERS) {
            warmer.join();
        }
        try (Surveyor surveyor = new Surveyor(config)) {
            report = survey(surveyor);
        } catch (IllegalArgumentException | NoSuchThreadException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
        if (json) {
            Console.printJson(Objects.requireNonNull(report));
        } else {
            print(report);
            Coverage coverage = coverage(report);
            coverage.missing()
                    .forEach(gap -> line("Partial answer: " + gap.member() + " is missing (" + gap.why() + ")."));
            coverage.down().forEach(gap -> line("Note: " + gap.member() + " is down (" + gap.why() + ")."));
        }
        return isWhole(report) ? 0 : PARTIAL;
    }

    /** Names and keys are users' text, and must not steer the terminal. */
    static void line(String text) {
        System.out.println(Console.plain(text));
    }

    static String label(String id, @Nullable String name) {
        return name == null ? id : id + " \"" + name + "\"";
    }

    static Object orDash(@Nullable Object value) {
        return value == null ? "-" : value;
    }

    static String time(@Nullable Long millis) {
        if (millis == null) {
            return "?";
        } else if (millis < 1_000) {
            return millis + " ms";
        } else if (millis < 120_000) {
            return String.format(Locale.ROOT, "%.1f s", millis / 1e3);
        }
        return millis < 7_200_000 ? millis / 60_000 + " min" : millis / 3_600_000 + " h";
    }
}
