package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The agent knows Mockito by its package, so a class with its matcher's name and comparison stands in for it. */
class MockingTest {
    @Test
    void sameMatchesAnotherHandleOfOneObject(@TempDir Path classes) throws Exception {
        Programs.compile(classes, "Same", """
                package org.mockito.internal.matchers;

                public record Same(Object wanted) {
                    public boolean matches(Object actual) { return wanted == actual; }
                }
                """);
        Programs.compile(classes, "App", """
                import dev.weft.*;
                import org.mockito.internal.matchers.Same;

                public class App {
                    @Shared static class Dock {}

                    public static void main(String[] args) {
                        try (Session session = Weft.runInProcess()) {
                            Same same = new Same(Weft.get(Dock.class, "d"));
                            System.out.println("matches: " + same.matches(Weft.get(Dock.class, "d")));
                        }
                    }
                }
                """, classes);
        assertThat(Programs.runEmbedded(classes, "App")).contains("matches: true");
    }
}
