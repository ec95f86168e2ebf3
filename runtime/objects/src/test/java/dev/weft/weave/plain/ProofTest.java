package dev.weft.weave.plain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.plain.Verdict.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProofTest {
    @TempDir
    Path dir;

    private List<Verdict> verdicts(String sample) throws IOException {
        return Sources.load(Sources.compile(dir, sample, Sources.sample(sample)))
                .verdicts();
    }

    @Test
    void ordinaryJavaIsPlain() throws IOException {
        List<Verdict> verdicts = verdicts("Ordinary");

        assertThat(verdicts).hasSizeGreaterThanOrEqualTo(3);
        assertThat(verdicts).flatMap(Verdict::reasons).isEmpty();
    }

    @Test
    void itNamesEachLineThatStandsInTheWayAndNoOther() throws IOException {
        List<Verdict> verdicts = verdicts("Unfit");
        List<String> lines = Sources.sample("Unfit").lines().toList();

        SoftAssertions softly = new SoftAssertions();
        softly.assertThat(verdicts).isNotEmpty().noneMatch(Verdict::isPlain);
        for (int i = 0; i < lines.size(); i++) {
            int number = i + 1;
            String line = lines.get(i);
            List<String> reasons = verdicts.stream()
                    .flatMap(verdict -> verdict.reasons().stream())
                    .filter(reason -> reason.file().equals("Unfit.java") && reason.line() == number)
                    .map(Reason::why)
                    .toList();
            if (line.contains(" // ")) {
                String words = line.substring(line.indexOf(" // ") + 4);
                softly.assertThat(reasons).as(line).anyMatch(why -> why.contains(words));
            } else {
                softly.assertThat(reasons).as(line).isEmpty();
            }
        }
        softly.assertAll();
    }
}
