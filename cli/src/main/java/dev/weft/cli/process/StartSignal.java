package dev.weft.cli.process;

import dev.weft.cli.common.Console;
import dev.weft.local.Server;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Tells systemd when each of a machine's first processes has its port and its data folder. It learns that from their output. */
final class StartSignal {
    private final Set<String> awaited;

    StartSignal(Collection<String> processes) {
        awaited = new HashSet<>(processes);
    }

    synchronized void printed(String line) {
        if (awaited.removeIf(process -> line.startsWith("[" + process + "] ") && Server.saysStarted(line))
                && awaited.isEmpty()
                && System.getenv("NOTIFY_SOCKET") != null) {
            try {
                // Java has no datagram sockets of that kind.
                new ProcessBuilder("systemd-notify", "--ready").inheritIO().start();
            } catch (IOException e) {
                Console.say("cannot tell systemd that the machine has started: " + e.getMessage());
            }
        }
    }
}
