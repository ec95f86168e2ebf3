package dev.weft.cli.admin;

import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.weave.AppCode;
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
public final class CheckAppCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    AppOption app = new AppOption();

    @Mixin
    UncheckedOption unchecked = new UncheckedOption();

    @Option(
            names = "--beside",
            paramLabel = "OLD.jar",
            description = "For a rolling restart: the running application, which must read what the new one saves."
                    + " Repeat it for each library.")
    List<Path> beside = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        List<AppCode> running = beside.isEmpty() ? List.of() : List.of(UserError.ifRefused(() -> AppCode.load(beside)));
        AppCode next = app.load();
        HoldWarnings.print(next);
        AppCheck.run(dir.config(), next, running, unchecked.isAccepted).forEach(System.out::println);
        return 0;
    }
}
