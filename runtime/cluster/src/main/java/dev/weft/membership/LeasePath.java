package dev.weft.membership;

import dev.weft.loop.Loop;
import dev.weft.net.Network;

/**
 * A second loop of a process, with its own connections, on which leases are renewed or granted. So no other work delays them.
 *
 * <p>The process's main loop may take this one's lock for a moment. This one never takes the other's, and only posts tasks to it.
 */
public record LeasePath(Loop loop, Network network) {}
