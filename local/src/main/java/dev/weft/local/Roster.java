package dev.weft.local;

import dev.weft.model.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What a local cluster remembers of itself, in {@code local.json}. It holds no paths, so its folder can move.
 *
 * @param machines as in {@link ClusterSpec}
 * @param appVersion which copy of the application processes start from
 */
record Roster(int machines, int appVersion, List<Entry> entries) {
    static final int CONTROLLERS = 3;

    /** One process. Its pid is 0 until it has been started. */
    record Entry(Role role, int number, String host, int port, long pid, long startTicks) {
        String name() {
            return role + "-" + number;
        }

        Entry onPort(int newPort) {
            return new Entry(role, number, host, newPort, 0, 0);
        }

        Entry startedAs(long newPid, long newStartTicks) {
            return new Entry(role, number, host, port, newPid, newStartTicks);
        }

        Address address() {
            return new Address(host, port);
        }
    }

    String machineOf(Entry entry) {
        if (machines > 0) {
            return "machine-" + ((entry.number() - 1) % machines + 1);
        }
        return entry.role() == Role.NODE ? "machine-" + entry.number() : "machine-c" + entry.number();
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
        return new Roster(machines, appVersion + 1, entries);
    }

    Roster withEntries(List<Entry> newEntries) {
        return new Roster(machines, appVersion, newEntries);
    }

    /** Adds processes of that role, on fresh ports, until there are {@code count}. */
    Roster grownTo(Role role, int count, Ports ports, UnaryOperator<String> hosts) {
        List<Entry> grown = new ArrayList<>(entries);
        for (int number = withRole(role).size() + 1; number <= count; number++) {
            grown.add(new Entry(role, number, hosts.apply(role + "-" + number), ports.reserveAny(), 0, 0));
        }
        return withEntries(grown);
    }
}
