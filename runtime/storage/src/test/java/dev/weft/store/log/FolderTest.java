package dev.weft.store.log;

import static dev.weft.store.log.Rig.put;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.weft.loop.Loop;
import dev.weft.store.Store;
import dev.weft.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FolderTest {
    @TempDir
    Path folder;

    private final CallerLoop loop = new CallerLoop();

    /** A loop that the test's own thread runs. */
    static final class CallerLoop implements Loop {
        final LinkedBlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

        void awaitDurable(Store store) throws InterruptedException {
            store.sync();
            for (long position = store.appended(); store.durable() < position; ) {
                tasks.take().run();
            }
        }

        @Override
        public Held lock() {
            return () -> {};
        }

        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            var timer = CompletableFuture.runAsync(
                    task, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, this::execute));
            return () -> timer.cancel(false);
        }

        @Override
        public void atBatchEnd(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Thread newThread(Runnable body, Gate gate) {
            throw new UnsupportedOperationException();
        }
    }

    private void write(byte[] value) throws Exception {
        try (LogStore store = LogStore.open(loop, folder, "c1", "n1")) {
            put(store.create(3), ref(0), value);
            loop.awaitDurable(store);
        }
    }

    private void assertRefused(String cluster, String node, String message) {
        assertThatIOException()
                .isThrownBy(() -> LogStore.open(loop, folder, cluster, node))
                .withMessageContaining(message);
    }

    @Test
    void aHugeValueSurvivesARestart() throws Exception {
        byte[] value = Rig.bytes(new Random(1), 70 << 20);
        write(value);
        try (LogStore store = LogStore.open(loop, folder, "c1", "n1")) {
            assertThat(Arrays.equals(store.copy(3).read(ref(0)), value)).isTrue();
        }
    }

    /** A folder in a file's place gives a real error on each read. */
    @Test
    void aFileThatCannotBeReadIsSetAside() throws Exception {
        write(new byte[1]);
        Files.createFile(Files.createDirectory(folder.resolve(Segment.name(9))).resolve("content"));
        try (LogStore store = LogStore.open(loop, folder, "c1", "n1")) {
            assertThat(store.damage()).isNotNull();
            assertThat(store.copy(3).read(ref(0))).hasSize(1);
        }
        assertThat(folder.resolve("damaged-10-" + Segment.name(9))).exists();
    }

    @Test
    void strayFilesAreLeftAlone() throws Exception {
        write(new byte[1]);
        List<Path> strays = Stream.of(".DS_Store", "log-1", "log-20270108", Segment.name(1) + ".bak")
                .map(folder::resolve)
                .toList();
        for (Path stray : strays) {
            Files.writeString(stray, "mine");
        }
        try (LogStore store = LogStore.open(loop, folder, "c1", "n1")) {
            assertThat(store.damage()).isNull();
            assertThat(store.copy(3).read(ref(0))).hasSize(1);
        }
        assertThat(strays).allSatisfy(stray -> assertThat(stray).hasContent("mine"));
    }

    @Test
    void aLastFileThatMakesNoSenseIsSetAsideAndASpareIsNot() throws Exception {
        write(new byte[1]);
        Files.write(folder.resolve(Segment.name(7)), new byte[4096]);
        Files.copy(folder.resolve(Segment.name(1)), folder.resolve(Segment.name(8)));
        Files.writeString(folder.resolve(Segment.name(9)), "garbled");
        LogStore.open(loop, folder, "c1", "n1").close();
        assertThat(folder.toFile().list((_, name) -> name.startsWith("damaged-")))
                .containsExactly("damaged-10-" + Segment.name(9));
    }

    @Test
    void aFolderInUseIsRefused() throws Exception {
        try (var _ = LogStore.open(loop, folder, "c1", "n1")) {
            assertRefused("c1", "n1", "in use by another node");
        }
    }

    @Test
    void anotherNodesFolderIsRefusedEvenWithoutItsIdentityFile() throws Exception {
        write(new byte[1]);
        assertRefused("c2", "n1", "belongs to node n1 of cluster c1");
        assertRefused("c1", "n2", "belongs to node n1 of cluster c1");
        Files.delete(folder.resolve("identity"));
        assertRefused("c1", "n2", "belongs to another node or cluster");
        try (LogStore store = LogStore.open(loop, folder, "c1", "n1")) {
            assertThat(store.shards()).containsExactly(3);
        }
    }

    @Test
    void aNewerFormatIsRefused() throws Exception {
        byte[] lines = "weft-store 5\ncluster c1\nnode n1".getBytes(StandardCharsets.UTF_8);
        String checksum = HexFormat.of().toHexDigits(Bytes.checksum(lines, 0, lines.length));
        Files.writeString(folder.resolve("identity"), "weft-store 5\r\ncluster c1\r\nnode n1\r\nchecksum " + checksum);
        assertRefused("c1", "n1", "has format 5");
    }
}
