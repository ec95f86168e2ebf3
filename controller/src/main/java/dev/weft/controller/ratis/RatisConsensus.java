package dev.weft.controller.ratis;

import dev.weft.config.ClusterConfig;
import dev.weft.controller.quorum.Consensus;
import dev.weft.loop.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@link Consensus} on Ratis. Whatever blocks runs on one thread of its own, in order; nothing blocks the loop. */
public final class RatisConsensus implements Consensus, AutoCloseable {
    private static final long CLOSE_WAIT_SECONDS = 5;

    private final Loop loop;
    private final ClusterConfig config;
    private final int index;
    private final int port;
    private final InstanceFolders folders;
    private final SecureRandom random = new SecureRandom();
    private final ExecutorService worker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("weft-log").daemon().factory());
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("weft-raft-poller").daemon().factory());

    private volatile @Nullable RatisInstance instance;

    /**
     * The folder is named for the cluster and the index, so that nobody else's state is ever read or deleted.
     *
     * @param port where each Raft instance listens, or 0 for any free port
     */
    public RatisConsensus(Loop loop, ClusterConfig config, int index, int port, Path dataDir) {
        Staging.requireSupport();
        this.loop = loop;
        this.config = config;
        this.index = index;
        this.port = port;
        folders = new InstanceFolders(dataDir.resolve("controller-" + index + "-of-" + config.id()));
        var _ = poller.scheduleWithFixedDelay(
                () -> withInstance(Runnable::run, RatisInstance::look),
                0,
                RatisInstance.LOOK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void open(Listener listener) {
        giveUpInstance();
        instance = new RatisInstance(loop, listener, config, poller);
        withInstance(worker, fresh -> {
            Saved saved = folders.keepNewest();
            long id = random.nextLong();
            RaftInstance opened = fresh.open(index, id, port, folders.folder(id));
            fresh.tell(to -> to.opened(opened, saved));
        });
    }

    @Override
    public void start(Group group, List<RaftInstance> voters) {
        withInstance(worker, open -> open.start(group, voters));
    }

    @Override
    public void setVoters(List<RaftInstance> voters) {
        withInstance(worker, open -> open.setVoters(voters));
    }

    @Override
    public List<RaftInstance> newestVoters() {
        RatisInstance present = instance;
        return present == null ? List.of() : present.newestVoters();
    }

    @Override
    public void propose(byte[] entry) {
        withInstance(Runnable::run, RatisInstance::expectCommit);
        withInstance(worker, open -> open.propose(entry));
    }

    @Override
    public void giveWay() {
        withInstance(Runnable::run, open -> open.handOverSoon("most of the other controllers cannot reach this one"));
    }

    /** Call this after the loop has stopped. */
    @Override
    public void close() {
        giveUpInstance();
        worker.shutdown();
        try {
            worker.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        poller.shutdownNow();
    }

    private void giveUpInstance() {
        withInstance(Runnable::run, RatisInstance::abandon);
        withInstance(worker, RatisInstance::close);
    }

    private void withInstance(Executor where, Action action) {
        RatisInstance present = instance;
        if (present != null) {
            where.execute(() -> {
                try {
                    action.run(present);
                } catch (IOException | RuntimeException | Error e) {
                    // An error that escaped would end the poller without a word.
                    present.fail(e);
                }
            });
        }
    }

    private interface Action {
        void run(RatisInstance instance) throws IOException;
    }
}
