package dev.weft.cli.admin;

import dev.weft.cli.common.AppOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "check-app",
        description = "Tries a new application on every saved object of a running cluster, and changes nothing.")
public final class CheckAppCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder.")
    @Nullable
    Path dir;

    @Option(
            names = "--plain",
            description = "Says instead which shared classes are plain, and what stands in the way of the others."
                    + " It needs no cluster, and fails unless all are.")
    boolean plain;

    @Option(names = "--json", description = "With --plain: prints JSON.")
    boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    CommandSpec spec;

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
        if (plain) {
            return checkPlain();
        }
        if (dir == null || json) {
            throw new ParameterException(
                    spec.commandLine(), json ? "--json goes with --plain" : "Missing required option: '--dir=DIR'");
        }
        List<AppCode> running = beside.isEmpty() ? List.of() : List.of(UserError.ifRefused(() -> AppCode.load(beside)));
        AppCode next = app.load();
        new PlainReport(next).warn();
        AppCheck.run(ClusterConfig.load(dir), next, running, unchecked.isAccepted)
                .forEach(System.out::println);
        EditedMethods.between(running, next).forEach(System.out::println);
        return 0;
    }

    private int checkPlain() {
        if (dir != null || !beside.isEmpty() || unchecked.isAccepted) {
            throw new ParameterException(
                    spec.commandLine(), "--plain reads only the application, and takes no cluster");
        }
        PlainReport report = new PlainReport(app.load());
        if (json) {
            report.printJson();
        } else {
            report.print();
        }
        return report.areAllPlain() ? 0 : 1;
    }
}
