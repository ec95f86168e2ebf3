package dev.weft.local;

import dev.weft.model.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster remembers of itself, in {@code local.json}. It holds no paths, so its folder can move.
 *
 * @param machines as in {@link ClusterSpec}
 * @param zones as there, or null for none, so that a roster from before the zones keeps its checksum
 * @param appVersion which copy of the application processes start from
 */
record Roster(int machines, @Nullable Integer zones, int appVersion, List<Entry> entries) {
    static final int CONTROLLERS = 3;

    /** One process. Its pid is 0 until it has been started, and its zone is that of its latest start. */
    record Entry(
            Role role,
            int number,
            String host,
            int port,
            long pid,
            long startTicks,
            @Nullable String zone) {
        String name() {
            return role + "-" + number;
        }

        Entry onPort(int newPort) {
            return new Entry(role, number, host, newPort, 0, 0, zone);
        }

        Entry startedAs(long newPid, long newStartTicks) {
            return new Entry(role, number, host, port, newPid, newStartTicks, zone);
        }

        Entry inZone(@Nullable String newZone) {
            return new Entry(role, number, host, port, pid, startTicks, newZone);
        }

        Address address() {
            return new Address(host, port);
        }
    }

    String machineOf(Entry entry) {
        if (machines > 0) {
            return "machine-" + machineNumber(entry);
        }
        return entry.role() == Role.NODE ? "machine-" + entry.number() : "machine-c" + entry.number();
    }

    private int machineNumber(Entry entry) {
        return machines > 0 ? (entry.number() - 1) % machines + 1 : entry.number();
    }

    /** The zone that the process gets at its next start. */
    @Nullable
    String zoneFor(Entry entry) {
        return zones == null || entry.role() == Role.CONSOLE
                ? null
                : "zone-" + ((machineNumber(entry) - 1) % zones + 1);
    }

    Roster withZones(int count) {
        return count == 0 ? this : new Roster(machines, count, appVersion, entries);
    }

    List<Entry> withRole(Role role) {
        return entries.stream().filter(entry -> entry.role() == role).toList();
    }

    List<Address> controllerAddresses() {
        return withRole(Role.CONTROLLER).stream().map(Entry::address).toList();
    }

    Entry entry(String name) {
        return entries.stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new UserError(
                        "the cluster has no process named \"" + name + "\"; `weft cluster status` lists them"));
    }

    /** Replaces the entry of that name. */
    Roster with(Entry changed) {
        return withEntries(entries.stream()
                .map(entry -> entry.name().equals(changed.name()) ? changed : entry)
                .toList());
    }

    Roster withNextApp() {
        return new Roster(machines, zones, appVersion + 1, entries);
    }

    Roster withEntries(List<Entry> newEntries) {
        return new Roster(machines, zones, appVersion, newEntries);
    }

    /** Adds processes of that role, on fresh ports, until there are {@code count}. */
    Roster grownTo(Role role, int count, Ports ports, UnaryOperator<String> hosts) {
        List<Entry> grown = new ArrayList<>(entries);
        for (int number = withRole(role).size() + 1; number <= count; number++) {
            grown.add(new Entry(role, number, hosts.apply(role + "-" + number), ports.reserveAny(), 0, 0, null));
        }
        return withEntries(grown);
    }
}
