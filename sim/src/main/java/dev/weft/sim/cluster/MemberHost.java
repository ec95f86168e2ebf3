package dev.weft.sim.cluster;

import dev.weft.sim.world.Drive;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import dev.weft.store.log.LogStore;
import dev.weft.thread.api.Application;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node, or without a drive a client. */
public final class MemberHost extends Host {
    /** With one seed in so many, states go cold as soon as a node has more than a few. */
    private static final int COLD_ONE_IN = 3;

    private static final int WARM_BYTES = 64;

    private final Cluster cluster;
    private final @Nullable Drive drive;
    private final Function<Stack, Application> application;
    private @Nullable Stack stack;

    MemberHost(
            Cluster cluster,
            String name,
            Machine machine,
            @Nullable Drive drive,
            Function<Stack, Application> application) {
        super(name, machine, cluster.timeline, cluster.wires);
        this.cluster = cluster;
        this.drive = drive;
        this.application = application;
    }

    /** Null while it is down. */
    public @Nullable Stack stack() {
        return stack;
    }

    public Drive drive() {
        return Objects.requireNonNull(drive);
    }

    /** Leaves the cluster as {@link dev.weft.member.Member#close} does, then exits and is started again. */
    public void stop(long restartNanos) {
        Stack leaving = stack;
        if (leaving != null) {
            leaving.process.execute(() -> {
                leaving.membership.leave(
                        !leaving.threads.isIdle(),
                        () -> timeline.after(Timeline.MILLI, () -> {
                            if (stack == leaving) {
                                kill();
                                timeline.after(restartNanos, this::start);
                            }
                        }));
                leaving.threads.close();
            });
        }
    }

    @Override
    protected void boot(SimProcess fresh) throws IOException {
        LogStore.Sizes sizes = cluster.shape.nodes() > 20
                ? new LogStore.Sizes(4 << 10, 16 << 10, 1 << 10, 1 << 20)
                : LogStore.Sizes.SMALL;
        LogStore store = drive == null
                ? null
                : LogStore.open(
                        fresh, drive.files(), "sim", name, drive.newWorker(fresh), drive.newWorker(fresh), sizes);
        if (store != null && timeline.seed % COLD_ONE_IN == COLD_ONE_IN - 1) {
            store.keepWarmAtMost(WARM_BYTES);
        }
        stack = new Stack(cluster, fresh, store, this::isGone, application);
        cluster.booted(stack);
        stack.membership.start();
    }

    @Override
    protected void stopped() {
        stack = null;
        if (drive != null) {
            drive.processDied();
        }
    }

    @Override
    protected void diskLostPower() {
        if (drive != null) {
            drive.files().powerCut(timeline.random);
        }
    }
}
