package dev.weft.controller.ratis;

import dev.weft.config.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/** What Ratis takes for the state machine. The real one lives under the loop lock; this passes entries on, in order. */
final class LogReader extends BaseStateMachine {
    private static final long SNAPSHOT_WAIT_SECONDS = 5;

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final RatisInstance instance;

    LogReader(RatisInstance instance) {
        this.instance = instance;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        getLifeCycle().startAndTransition(() -> {
            super.initialize(server, group, raftStorage);
            storage.init(raftStorage);
            // Ratis syncs its files, but not the folders that name them.
            Path folder = raftStorage.getStorageDir().getRoot().toPath();
            PrivateFiles.syncTree(Objects.requireNonNull(folder.getParent()));
        });
    }

    @Override
    public SimpleStateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        instance.applied(entry.getStateMachineLogEntry().getLogData().toByteArray());
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Runs on the thread that applies entries, so the loop has had exactly those up to the last applied. */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex upTo = getLastAppliedTermIndex();
        CompletableFuture<byte[]> state = new CompletableFuture<>();
        instance.tell(listener -> state.complete(listener.snapshot()));
        byte[] sealed;
        try {
            sealed = InstanceFolders.seal(state.get(SNAPSHOT_WAIT_SECONDS, TimeUnit.SECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the loop gave no snapshot", e);
        }
        Path file = storage.getSnapshotFile(upTo.getTerm(), upTo.getIndex()).toPath();
        try (OutputStream out = new AtomicFileOutputStream(file.toFile())) {
            out.write(sealed);
        }
        PrivateFiles.sync(Objects.requireNonNull(file.getParent()));
        MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, digest), upTo));
        return upTo.getIndex();
    }

    /** The leader's snapshot is about to be installed. */
    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        Path file = snapshot.getFile().getPath();
        // Ratis does not sync a snapshot that it installs, and the entries after it are useless without it.
        Path folder = Objects.requireNonNull(file.getParent());
        PrivateFiles.sync(file);
        PrivateFiles.sync(folder);
        PrivateFiles.sync(Objects.requireNonNull(folder.getParent()));
        byte[] state = InstanceFolders.unseal(file);
        instance.tell(listener -> listener.restored(state));
        getLifeCycle().startAndTransition(() -> setLastAppliedTermIndex(snapshot.getTermIndex()));
    }

    @Override
    public void notifyLeaderReady() {
        instance.lookSoon();
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        instance.lookSoon();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        instance.fail(cause);
    }
}
