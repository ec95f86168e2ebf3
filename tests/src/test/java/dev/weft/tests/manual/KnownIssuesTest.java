package dev.weft.tests.manual;

import dev.weft.tests.harness.Command;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
    @Test
    void theListsTheFilesAndTheMarksAgree() throws InterruptedException {
        Command.start(new ProcessBuilder("../bin/known-issues", "--check")).awaitSuccess();
    }
}
