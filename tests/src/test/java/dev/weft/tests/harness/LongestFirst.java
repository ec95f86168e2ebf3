package dev.weft.tests.harness;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/**
 * Starts long classes first, so that none runs alone at the end. {@code bin/test-times} records how long each takes.
 * One that is not on record may be long, so it comes before all others.
 */
public final class LongestFirst implements ClassOrderer {
    private final Map<String, Integer> seconds;

    public LongestFirst() throws IOException {
        try (Stream<String> lines = Files.lines(TestCluster.APP.resolve("class-times.txt"))) {
            seconds = lines.map(line -> line.split(" ", -1))
                    .collect(toMap(words -> words[0], words -> Integer.valueOf(words[1])));
        }
    }

    @Override
    public void orderClasses(ClassOrdererContext context) {
        context.getClassDescriptors().sort(Comparator.comparingInt(type -> -secondsOf(type)));
    }

    private int secondsOf(ClassDescriptor type) {
        return seconds.getOrDefault(type.getTestClass().getName(), Integer.MAX_VALUE);
    }
}
