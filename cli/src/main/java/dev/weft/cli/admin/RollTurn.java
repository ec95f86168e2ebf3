package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.config.PrivateFiles;
import dev.weft.config.SealedText;
import dev.weft.local.LocalCluster;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/**
 * The right to roll a local cluster, which one process has at a time and loses when it dies. The node that it drains is
 * noted in the cluster's folder first, so that whoever comes next can tell it from one that an operator has drained.
 */
public final class RollTurn implements AutoCloseable {
    static final Duration READY_LIMIT = Duration.ofMinutes(10);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final String LOCK = "roll.lock";
    private static final String DRAINED = "roll.drained";
    private static final SealedText FORMAT = new SealedText(2, text -> text.matches("node-[0-9]+"));

    private final LocalCluster cluster;
    private final FileChannel lock;

    private RollTurn(LocalCluster cluster, FileChannel lock) {
        this.cluster = cluster;
        this.lock = lock;
    }

    /** Empty while another process has it. */
    static Optional<RollTurn> take(LocalCluster cluster) {
        return lock(cluster.dir()).map(lock -> new RollTurn(cluster, lock));
    }

    /** The turn of any roll that works from that folder, until the channel is closed. Empty while another process has it. */
    static Optional<FileChannel> lock(Path dir) {
        try {
            FileChannel lock = FileChannel.open(dir.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lock.tryLock() == null) {
                lock.close();
                return Optional.empty();
            }
            return Optional.of(lock);
        } catch (IOException e) {
            throw unwritable(dir, e);
        }
    }

    /** Takes back the node that a killed roll has left drained, if there is one. */
    public static void clearUp(LocalCluster cluster) throws InterruptedException {
        Optional<RollTurn> free = drained(cluster.dir()).flatMap(_ -> take(cluster));
        if (free.isPresent()) {
            try (RollTurn turn = free.get()) {
                turn.clearUp();
            }
        }
    }

    void clearUp() throws InterruptedException {
        Optional<String> left = drained(cluster.dir());
        if (left.isPresent()) {
            Console.say("taking back " + left.get() + ", which an earlier roll has left drained");
            takeBack();
            // That roll may have told the node to stop, so it can still end while this one waits.
            long deadline = System.nanoTime() + READY_LIMIT.toNanos();
            while (cluster.process(left.get()).alive() && !cluster.ready() && System.nanoTime() - deadline < 0) {
                Thread.sleep(POLL);
            }
            if (!cluster.process(left.get()).alive()) {
                cluster.start(left.get());
                cluster.awaitReady(READY_LIMIT);
            }
        }
    }

    void beforeDraining(String node) {
        try {
            FORMAT.write(cluster.dir().resolve(DRAINED), node);
        } catch (IOException e) {
            throw unwritable(cluster.dir(), e);
        }
    }

    /** Lets the noted node hold objects again. */
    void takeBack() {
        drained(cluster.dir()).ifPresent(node -> {
            try (Admin admin = Admin.connect(cluster.config())) {
                admin.undrain(node, Tool.ANSWER_LIMIT);
            }
            forget(cluster.dir());
        });
    }

    /** An operator says what is to become of these nodes, so no roll takes them back. */
    static void leaveToOperator(Path dir, Collection<String> nodes) {
        if (drained(dir).filter(nodes::contains).isPresent()) {
            forget(dir);
        }
    }

    private static Optional<String> drained(Path dir) {
        try {
            return Optional.of(FORMAT.read(dir.resolve(DRAINED)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (SealedText.DamagedException e) {
            throw new UserError(
                    e.getMessage()
                            + "; delete it, and run `weft drain --cancel` on the node that a roll has left drained",
                    e);
        } catch (IOException e) {
            throw new UserError("cannot read " + dir.resolve(DRAINED) + " (" + e + "); check its owner", e);
        }
    }

    private static void forget(Path dir) {
        try {
            Files.deleteIfExists(dir.resolve(DRAINED));
            PrivateFiles.sync(dir);
        } catch (IOException e) {
            throw unwritable(dir, e);
        }
    }

    static UserError unwritable(Path dir, IOException e) {
        return new UserError("cannot write in " + dir + " (" + e + "); run the command as its owner", e);
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw unwritable(cluster.dir(), e);
        }
    }
}
