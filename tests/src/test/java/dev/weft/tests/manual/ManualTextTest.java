package dev.weft.tests.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each Java example of the manual stands in this package's sources, but for comments, layout and the cluster's folder. */
class ManualTextTest {
    private static final Path ROOT = Path.of("..");
    private static final Path SOURCES = Path.of("src/test/java/dev/weft/tests/manual");

    private static final Path DEMO = ROOT.resolve("examples/kestrel/src/main/java/dev/weft/kestrel");

    /** An example with an ellipsis is only an outline. */
    private static final Pattern EXAMPLE = Pattern.compile("```java\n([^`…]*)```");

    /** An example may declare a class and then use it. */
    private static final Pattern AFTER_A_DECLARATION = Pattern.compile("(?<=\n}\n)\n");

    private static final Pattern LAYOUT = Pattern.compile("(?m)//.*|^(package|import) .*|static(?= class)|\\s");

    @Test
    void everyExampleIsTheCodeThatIsTested() throws IOException {
        String tested = essence(String.join("", read(SOURCES, ".java")) + String.join("", read(DEMO, ".java")));
        List<String> pages = read(ROOT.resolve("docs"), ".md");
        pages.add(Files.readString(ROOT.resolve("README.md")));

        assertThat(pages.stream()
                        .flatMap(page -> EXAMPLE.matcher(page).results())
                        .flatMap(example -> AFTER_A_DECLARATION.splitAsStream(example.group(1))))
                .isNotEmpty()
                .filteredOn(example -> !tested.contains(essence(example)))
                .as("examples to copy into %s, and to run in a test there", SOURCES)
                .isEmpty();
    }

    private static String essence(String code) {
        return LAYOUT.matcher(code).replaceAll("").replace("\"/etc/weft\"", "clusterDir");
    }

    /** Leaves out the page on Weft's own tests, which is not for its users. */
    private static List<String> read(Path folder, String ending) throws IOException {
        List<String> texts = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                if (file.toString().endsWith(ending) && !file.endsWith("testing.md")) {
                    texts.add(Files.readString(file));
                }
            }
        }
        return texts;
    }
}
