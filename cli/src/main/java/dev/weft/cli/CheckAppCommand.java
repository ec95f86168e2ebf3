package dev.weft.cli;

import dev.weft.local.UserError;
import dev.weft.objects.AppCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check-app",
        description = "Tries a new application on every saved object of a running cluster, and changes nothing.")
final class CheckAppCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    AppOption app = new AppOption();

    @Option(
            names = "--beside",
            paramLabel = "OLD.jar",
            description = "For a rolling restart: the running application, which must read what the new one saves."
                    + " Repeat it for each library.")
    List<Path> beside = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        List<AppCode> running = beside.isEmpty() ? List.of() : List.of(UserError.ifRefused(() -> AppCode.load(beside)));
        long objects = AppCheck.run(dir.config(), app.load(), running);
        System.out.println("The new code can take over all " + Console.count(objects, "object") + ".");
        return 0;
    }
}
