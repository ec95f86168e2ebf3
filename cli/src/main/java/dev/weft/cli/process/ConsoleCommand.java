package dev.weft.cli.process;

import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Names;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.console.ConsoleServer;
import dev.weft.local.Server;
import dev.weft.local.UserError;
import dev.weft.loop.JvmExit;
import dev.weft.member.MemberOptions;
import dev.weft.model.Address;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "console",
        description = "Serves a cluster's web page, HTTP API, metrics and health checks, in the foreground.")
public final class ConsoleCommand implements Callable<Integer> {
    private static final int PORT = 7380;

    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--app",
            paramLabel = "APP.jar",
            description = "The application's jars, as the nodes have them. Only calls over HTTP need them.")
    List<Path> jars = new ArrayList<>();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where to serve; with TLS unless it is loopback. Default: ${DEFAULT-VALUE}.")
    Address listen = new Address(Hosts.LOOPBACK, PORT);

    @Option(
            names = "--cert",
            paramLabel = "FILE",
            description = "A certificate chain in PEM, for TLS. Default: the cluster's own.")
    @Nullable
    Path certificate;

    @Option(names = "--key", paramLabel = "FILE", description = "Its key, in PKCS #8 PEM.")
    @Nullable
    Path key;

    @Override
    public Integer call() throws InterruptedException {
        if ((certificate == null) != (key == null)) {
            throw new UserError("give --cert and --key together");
        }
        ClusterConfig config = dir.config();
        ConsoleServer.Options options = new ConsoleServer.Options(
                config,
                ClusterConfig.loadHttpTokens(dir.path),
                listen,
                certificate == null || key == null ? null : new ConsoleServer.TlsFiles(certificate, key),
                member(config),
                !jars.isEmpty());
        ConsoleServer server = Serving.start("the console", () -> new ConsoleServer(options));
        JvmExit.add(server::close);
        System.out.println(Server.startedLine("The console", server.address()) + "; open " + server.url());
        Serving.untilStopped();
        return 0;
    }

    private MemberOptions member(ClusterConfig config) {
        String host = Hosts.facing(config);
        return MemberOptions.client(
                config,
                Names.ofConsole(ProcessHandle.current().pid()),
                Hosts.defaultMachine(host),
                new Address(host, 0),
                jars.isEmpty()
                        ? new AppCode(ConsoleCommand.class.getClassLoader(), "")
                        : UserError.ifRefused(() -> AppCode.load(jars)));
    }
}
