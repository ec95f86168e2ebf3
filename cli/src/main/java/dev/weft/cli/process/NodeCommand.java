package dev.weft.cli.process;

import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Names;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.local.Server;
import dev.weft.local.UserError;
import dev.weft.loop.JvmExit;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.model.Address;
import dev.weft.thread.jvm.OutOfMemory;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground. `weft machine` and `weft cluster` use this.")
public final class NodeCommand implements Callable<Integer> {

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    AppOption app = new AppOption();

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            converter = Names.class,
            description = "The node's name: unique, and the same at each start.")
    String name = "";

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            converter = Names.class,
            description = "Nodes of one machine hold no two copies of an object. Default: the host of --listen.")
    @Nullable
    String machine;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where the others reach this node. Default: ${DEFAULT-VALUE}.")
    Address listen = new Address(Hosts.LOOPBACK, MachineCommand.FIRST_NODE_PORT);

    @Option(names = "--data", paramLabel = "FOLDER", description = "Its data folder. Default: DIR/data/NAME.")
    @Nullable
    Path data;

    @Mixin
    ZoneOption zone = new ZoneOption();

    @Override
    public Integer call() {
        Thread.setDefaultUncaughtExceptionHandler(OutOfMemory::uncaught);
        ClusterConfig config = dir.config();
        Hosts.requireUsable(listen, config);
        MemberOptions options = MemberOptions.node(
                config,
                name,
                zone.locate(Objects.requireNonNullElse(machine, Hosts.defaultMachine(listen.host()))),
                listen,
                Objects.requireNonNullElse(data, dir.path.resolve("data").resolve(name)),
                app.load());
        Member member = Serving.start(name, () -> Member.start(options));
        JvmExit.add(member::leave);
        System.out.println(Server.startedLine(name, listen));
        throw new UserError("the cluster refuses " + name + ": " + member.awaitRefusal());
    }
}
