package dev.weft.cli.setup;

import dev.weft.cli.common.Console;
import dev.weft.local.StartCache;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
        name = "prepare",
        description = "Makes the cache from which processes start faster. Needed only where they cannot write to"
                + " Weft's folder.")
public final class PrepareCommand implements Callable<Integer> {
    @Override
    public Integer call() throws InterruptedException {
        StartCache.make(Console::say);
        return 0;
    }
}
