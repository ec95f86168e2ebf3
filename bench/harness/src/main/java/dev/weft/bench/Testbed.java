package dev.weft.bench;

import java.util.List;
import java.util.Map;

/** The running system that is measured. The defaults suit one that lives in memory and runs neither peak nor faults. */
public interface Testbed {
    /** The command of a client that calls {@link dev.weft.bench.load.Driver#serve}. */
    ProcessBuilder driver(String name);

    /** The command of a client that calls {@link dev.weft.bench.load.Dispatcher#serve}. */
    default List<String> dispatcher(String name) {
        throw new UnsupportedOperationException("no peak");
    }

    /** The pids, by name, of its nodes on this machine. */
    Map<String, Long> nodes();

    /** The same for its other servers. */
    default Map<String, Long> controllers() {
        return Map.of();
    }

    /** What its processes keep on this machine's disk. */
    default long diskBytes() {
        return 0;
    }

    default void kill(String node) throws InterruptedException {
        throw new UnsupportedOperationException("no faults");
    }

    /** Starts a killed node again, and returns when the cluster is whole. */
    default void restore(String node) throws InterruptedException {
        throw new UnsupportedOperationException("no faults");
    }
}
