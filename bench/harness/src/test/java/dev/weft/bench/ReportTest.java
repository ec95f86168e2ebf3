package dev.weft.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.bench.load.Profile;
import dev.weft.bench.load.Results;
import dev.weft.bench.measure.Violations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    private static Report.Rate step(int rate, long millis) {
        Usage usage = new Usage();
        usage.addCpu("node node-1", 4);
        return new Report.Rate(rate, Results.steady(10 * rate, millis), usage);
    }

    private static Report report(int region, Report.Rate... steps) {
        return new Report(Report.FORMAT, Profile.PLAN, List.of(region), List.of(), List.of(steps), new Violations());
    }

    private int conclude(Report report) {
        return report.conclude(new PrintStream(output, true, StandardCharsets.UTF_8));
    }

    private String lastLine() {
        return output.toString(StandardCharsets.UTF_8).lines().toList().getLast();
    }

    @Test
    void theLastLineIsOfTheHighestRateHeld() {
        assertThat(conclude(report(0, step(100, 1), step(200, 2), step(300, 51))))
                .isZero();
        assertThat(lastLine())
                .isEqualTo("plans/s=200 p50_ms=2.00 p99_ms=2.00 p999_ms=2.00 cancel_max_ms=0.0 failure_max_ms=0"
                        + " live_threads=7 cpu_s_per_1000=2.000 violations=0");
    }

    @Test
    void lateIsTwoAndWrongIsOne() {
        assertThat(conclude(report(0, step(100, 51)))).isEqualTo(2);
        Report wrong = report(0, step(100, 1));
        wrong.counters().add(Violations.Kind.WRONG_COUNTER, "a write was lost");
        assertThat(conclude(wrong)).isOne();
        assertThat(lastLine()).endsWith(" violations=1");
    }

    @Test
    void aFloodOfOneKindOfViolationHidesNoOther(@TempDir Path dir) throws IOException {
        Report flooded = report(0, step(100, 1));
        for (int i = 0; i < 100; i++) {
            flooded.counters().add(Violations.Kind.LATE_INTERRUPT, "late");
        }
        flooded.counters().add(Violations.Kind.WRONG_COUNTER, "a write was lost");
        Report other = report(1, step(100, 1));
        other.counters().add(Violations.Kind.LATE_INTERRUPT, "late");
        ReportFile.write(dir.resolve("other"), other);
        conclude(flooded.plus(ReportFile.read(dir.resolve("other"))));
        assertThat(output.toString(StandardCharsets.UTF_8))
                .contains("violation: a write was lost", "wrong_counter=1 late_interrupt=101");
        assertThat(output.toString(StandardCharsets.UTF_8).lines().filter("violation: late"::equals))
                .hasSize(5);
    }

    @Test
    void regionsAddUpThroughFilesAndASharedNodeCountsOnce(@TempDir Path dir) throws IOException {
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        ReportFile.write(a, report(0, step(300, 1)));
        ReportFile.write(b, report(1, step(100, 2)));
        assertThat(conclude(ReportFile.read(a).plus(ReportFile.read(b)))).isZero();
        assertThat(lastLine())
                .startsWith("plans/s=400 p50_ms=1.00 p99_ms=2.00")
                .contains("live_threads=14 cpu_s_per_1000=1.000");

        assertThatThrownBy(() -> ReportFile.read(a).plus(ReportFile.read(a))).hasMessageContaining("given twice");
        Files.writeString(b, Files.readString(b).replace("\"rate\":100", "\"rate\":900"));
        assertThatThrownBy(() -> ReportFile.read(b)).hasMessageContaining("checksum");
    }
}
