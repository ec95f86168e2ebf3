package dev.weft.local;

import dev.weft.local.os.ProcessStat;
import dev.weft.model.Address;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A node or controller of a local cluster, as of its latest start.
 *
 * @param zone empty if it has none
 * @param pid 0 if it has not been started from this folder
 * @param startTicks tells it from a later process with the same pid
 */
public record LocalProcess(
        String name,
        Role role,
        String machine,
        String zone,
        Address address,
        Path dataDir,
        Path log,
        long pid,
        long startTicks) {

    /** Whether it runs now. A frozen process does. */
    public boolean alive() {
        return stat().isPresent();
    }

    /** Empty unless it is alive. */
    public Optional<ProcessStat> stat() {
        return ProcessStat.of(pid).filter(stat -> stat.startTicks() == startTicks && !stat.hasEnded());
    }

    /** Sends SIGKILL and does not wait. */
    void kill() {
        handle().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM and does not wait. */
    void terminate() {
        handle().ifPresent(ProcessHandle::destroy);
    }

    private Optional<ProcessHandle> handle() {
        return ProcessHandle.of(pid).filter(handle -> alive());
    }
}
