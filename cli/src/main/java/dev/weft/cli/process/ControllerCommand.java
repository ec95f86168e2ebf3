package dev.weft.cli.process;

import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Names;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.controller.Controller;
import dev.weft.local.Server;
import dev.weft.local.UserError;
import dev.weft.loop.JvmExit;
import dev.weft.model.Address;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "controller",
        description = "Runs one controller in the foreground. `weft machine` and `weft cluster` use this.")
public final class ControllerCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Which of the addresses given to `weft init` is this controller's.")
    Address listen = new Address(Hosts.LOOPBACK, 0);

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            converter = Names.class,
            description = "The machine's name. Default: the host of --listen.")
    @Nullable
    String machine;

    @Option(names = "--data", paramLabel = "FOLDER", description = "Its data folder. Default: DIR/data/controller-N.")
    @Nullable
    Path data;

    @Mixin
    LogPortOption logPort = new LogPortOption();

    @Mixin
    ZoneOption zone = new ZoneOption();

    @Override
    public Integer call() {
        logPort.check();
        ClusterConfig config = dir.config();
        int index = config.controllers().indexOf(listen);
        if (index < 0) {
            throw new UserError(listen + " is not a controller of this cluster; give one of " + config.controllers());
        }
        Hosts.requireUsable(listen, config);
        String name = Names.ofController(index);
        String machineName = Objects.requireNonNullElse(machine, Hosts.defaultMachine(listen.host()));
        Path dataDir = Objects.requireNonNullElse(data, dir.path.resolve("data").resolve(name));
        Controller controller = Serving.start(
                name, () -> Controller.start(config, index, logPort.port, zone.locate(machineName), dataDir));
        JvmExit.add(controller::close);
        System.out.println(Server.startedLine(name, listen));
        throw new UserError("the cluster refuses " + name + ": " + controller.awaitRefusal());
    }
}
