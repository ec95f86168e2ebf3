package dev.weft.local;

import dev.weft.config.ClusterConfig;
import dev.weft.config.Credentials;
import dev.weft.config.FolderHome;
import dev.weft.model.Address;
import dev.weft.weave.AppCode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes a folder ready for {@code cluster up}: new, stopped, or partly running. The caller holds its lock. */
record Preparation(ClusterFolder folder, Ports ports, ClusterSpec spec) {

    void run() throws IOException {
        if (folder.isUsed()) {
            folder.finishReplacingConfig();
        }
        // A folder whose making was cut short has a roster and nothing else.
        boolean made = folder.isUsed()
                && (ClusterConfig.exists(folder.dir())
                        || Files.exists(folder.dir().resolve("data")));
        folder.write((made ? resume(folder.read()) : create())
                .withZones(spec.zones())
                .grownTo(Role.NODE, spec.nodes(), ports, spec.hosts()));
        FolderHome.claim(folder.dir());
    }

    private Roster create() throws IOException {
        if (ClusterConfig.exists(folder.dir())) {
            throw new UserError(folder.dir() + " holds a cluster that `weft cluster up` did not make; start its"
                    + " processes with `weft machine`, or choose another folder");
        }
        folder.requireNamesFree();
        Roster roster = new Roster(spec.machines(), null, 0, List.of())
                .grownTo(Role.CONTROLLER, Roster.CONTROLLERS, ports, spec.hosts());
        ClusterConfig config = ClusterConfig.create(roster.controllerAddresses(), spec.nodes());
        folder.write(roster);
        folder.replaceConfig(config);
        return folder.installApp(roster, spec.app());
    }

    private Roster resume(Roster roster) throws IOException {
        int nodes = roster.withRole(Role.NODE).size();
        if (spec.nodes() < nodes) {
            throw new UserError(folder.dir() + " holds the data of " + nodes + " nodes; give --nodes " + nodes
                    + ", or choose another folder");
        }
        if (spec.machines() != 0 && spec.machines() != roster.machines()) {
            throw new UserError(folder.dir() + " was made with other machines; leave --machines out");
        }
        if (spec.zones() != 0 && roster.zones() != null && spec.zones() != roster.zones()) {
            throw new UserError(folder.dir() + " has " + roster.zones() + " zones; leave --zones out");
        }
        if (roster.machines() != 0 && spec.zones() > roster.machines()) {
            throw new UserError(folder.dir() + " has " + roster.machines() + " machines, too few for that many zones");
        }
        if (roster.entries().stream()
                .anyMatch(entry -> folder.describe(roster, entry).alive())) {
            if (!AppCode.load(spec.app())
                    .digest()
                    .equals(AppCode.load(folder.app(roster)).digest())) {
                throw new UserError("the cluster in " + folder.dir() + " is running other application code; use"
                        + " `weft cluster roll`, or stop it with `weft cluster down` first");
            }
            return roster;
        }
        Roster installed = folder.installApp(roster, spec.app());
        folder.write(installed);
        folder.removeEarlierApps(installed);
        return onFreePorts(installed);
    }

    /** A copy leaves the ports to its original. New ports come with new keys, so that the two never mix. */
    private Roster onFreePorts(Roster roster) throws IOException {
        ClusterConfig old = ClusterConfig.loadEvenIfCopied(folder.dir());
        if (!FolderHome.isCopy(folder.dir())
                && old.controllers().equals(roster.controllerAddresses())
                && roster.entries().stream().allMatch(entry -> ports.tryReserve(entry.port()))) {
            return roster;
        }
        Set<Integer> taken = roster.entries().stream().map(Roster.Entry::port).collect(Collectors.toSet());
        Roster moved = roster.withEntries(roster.entries().stream()
                .map(entry -> entry.onPort(ports.reserveAnyBut(taken)))
                .toList());
        List<Address> controllers = moved.controllerAddresses();
        Credentials keys = ClusterConfig.create(controllers, old.nodes()).credentials();
        folder.replaceConfig(new ClusterConfig(old.id(), controllers, old.nodes(), old.shards(), keys));
        return moved;
    }
}
