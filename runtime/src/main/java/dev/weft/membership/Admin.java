package dev.weft.membership;

import dev.weft.config.ClusterConfig;
import dev.weft.model.ThreadId;
import java.time.Duration;

/** A blocking client for tools. Not yet implemented. Every method throws {@link AdminException} on failure. */
@SuppressWarnings("DoNotCallSuggester")
public final class Admin implements AutoCloseable {
    private Admin() {}

    public static Admin connect(ClusterConfig config) {
        return new Admin();
    }

    public ClusterStatus status(Duration limit) {
        throw new AdminException("not implemented");
    }

    public ClusterStatus awaitReady(Duration limit) {
        throw new AdminException("not implemented");
    }

    public View view(Duration limit) {
        throw new AdminException("not implemented");
    }

    public void drain(String node, Duration limit) {
        throw new AdminException("not implemented");
    }

    public void undrain(String node, Duration limit) {
        throw new AdminException("not implemented");
    }

    public void evict(long incarnation, Duration limit) {
        throw new AdminException("not implemented");
    }

    public void acceptDataLoss(Duration limit) {
        throw new AdminException("not implemented");
    }

    public void condemn(ThreadId thread, String reason, Duration limit) {
        throw new AdminException("not implemented");
    }

    @Override
    public void close() {}
}
