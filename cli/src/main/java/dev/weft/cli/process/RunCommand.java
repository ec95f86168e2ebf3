package dev.weft.cli.process;

import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Names;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.inprocess.Single;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.UserError;
import dev.weft.loop.JvmExit;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.model.Address;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Runs a main class as a client of a cluster, and passes on its output and exit code.",
        customSynopsis = "weft run (--dir DIR | --single) --app APP.jar MAIN [ARG...]")
public final class RunCommand implements Callable<Program> {
    private static final Duration JOIN_LIMIT = Duration.ofSeconds(30);

    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder.")
    @Nullable
    Path dir;

    @Option(names = "--single", description = "Runs the same classes, unchanged, in one plain JVM with no cluster.")
    boolean single;

    @Mixin
    AppOption app = new AppOption();

    @Option(
            names = "--name",
            paramLabel = "NAME",
            converter = Names.class,
            description = "The client's name. Default: client-PID.")
    String name = "client-" + ProcessHandle.current().pid();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where nodes reach this client. Default: any port, on the route to the controllers.")
    @Nullable
    Address listen;

    @Parameters(index = "0", paramLabel = "MAIN", description = "The main class.")
    String mainClass = "";

    @Parameters(index = "1..*", paramLabel = "ARG", description = "Its arguments.")
    List<String> args = new ArrayList<>();

    @Override
    public Program call() {
        if (single == (dir != null)) {
            throw new UserError("give either --dir DIR, to run on a cluster, or --single, to run without one");
        }
        if (dir == null) {
            return Program.find(UserError.ifRefused(() -> Single.start(app.jars)), mainClass, args);
        }
        ClusterConfig config = ClusterConfig.load(dir);
        if (LocalCluster.exists(dir)
                && LocalCluster.open(dir).processes().stream().noneMatch(LocalProcess::alive)) {
            throw new UserError("the cluster in " + dir + " is not running; start it with `weft cluster up`");
        }
        AppCode code = app.load();
        Program program = Program.find(code.loader(), mainClass, args);
        Address address = listen != null ? listen : new Address(Hosts.facing(config), 0);
        Hosts.requireUsable(address, config);
        MemberOptions options = MemberOptions.client(config, name, Hosts.defaultMachine(address.host()), address, code);
        Member member = Serving.start(name, () -> Member.start(options));
        JvmExit.add(member::leave);
        return Serving.start(name, () -> {
            member.awaitJoined(JOIN_LIMIT);
            return program;
        });
    }
}
