package dev.weft.bench;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code weft bench-sum}. */
@Command(
        name = "bench-sum",
        description = "Adds up runs of `weft bench --out` that ran side by side. Last line and exit code are bench's.",
        exitCodeOnInvalidInput = 1)
public final class BenchSumCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "One for each region or part.")
    List<Path> files = new ArrayList<>();

    @Override
    public Integer call() {
        Report sum = files.stream().map(ReportFile::read).reduce(Report::plus).orElseThrow();
        sum.steps().forEach(step -> Report.print(step, sum.faultSeconds(), System.out));
        return sum.conclude(System.out);
    }
}
