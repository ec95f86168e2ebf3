package dev.weft.cli.process;

import dev.weft.cli.common.Names;
import dev.weft.placement.Location;
import picocli.CommandLine.Option;

/** The zone of a machine, a node or a controller. */
final class ZoneOption {
    @Option(
            names = "--zone",
            paramLabel = "NAME",
            converter = Names.class,
            description = "The machine's zone. With three zones or more, an object's copies lie in three.")
    String name = "";

    Location locate(String machine) {
        return new Location(machine, name);
    }
}
