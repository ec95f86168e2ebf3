package dev.weft.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.config.ClusterConfig;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Membership;
import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.MembershipClient;
import dev.weft.membership.client.NodeMemory;
import dev.weft.membership.process.LinuxProcesses;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.Profile;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.net.NettyNetwork;
import dev.weft.placement.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three controllers on Ratis, real sockets and real folders, with one node that only keeps its lease. */
@Timeout(180)
@Tag("slow")
class RealControllersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @TempDir
    Path dir;

    private final Controller[] controllers = new Controller[3];
    private final int[] logPorts = new int[controllers.length];
    private final AtomicInteger expulsions = new AtomicInteger();
    private ClusterConfig config;
    private Admin admin;
    private final CarrierLoop loop = CarrierLoop.start(Throwable::printStackTrace);
    private final CarrierLoop leaseLoop = CarrierLoop.startBeside(Throwable::printStackTrace);
    private MembershipClient node;

    @BeforeEach
    void startCluster() throws IOException {
        config = ClusterConfig.create(freeAddresses(), 2);
        for (int index = 0; index < controllers.length; index++) {
            start(index);
        }
        admin = Admin.connect(config);
        Profile profile = new Profile("n1", "m1", "", true, new Address("127.0.0.1", 1), "app", LinuxProcesses.self());
        node = new MembershipClient(
                loop,
                new NettyNetwork(loop, config),
                new LeasePath(leaseLoop, new NettyNetwork(leaseLoop, config)),
                config.controllers(),
                profile,
                NodeMemory.NONE,
                new LinuxProcesses(),
                new Random());
        node.listen(new Membership.Listener() {
            @Override
            public void viewChanged(View before, View now) {
                node.report(now.fenceEpoch(), List.of());
            }

            @Override
            public void expelled(String reason) {
                expulsions.incrementAndGet();
            }
        });
        loop.execute(node::start);
        awaitSettled();
    }

    @AfterEach
    void stopCluster() {
        loop.close();
        leaseLoop.close();
        admin.close();
        for (int index = 0; index < controllers.length; index++) {
            stop(index);
        }
    }

    @Test
    void aToolThatKeepsAskingAboutSomeNodesGetsFreshAnswersThroughTheLeadersRestart() {
        List<String> names = List.of("n1", "unknown");
        for (boolean isDraining : List.of(true, false, true)) {
            if (isDraining) {
                admin.drain("n1", LIMIT);
            } else {
                admin.undrain("n1", LIMIT);
            }
            await(() -> admin.statusOf(names, LIMIT).members().stream()
                    .map(ClusterStatus.MemberInfo::draining)
                    .toList()
                    .equals(List.of(isDraining)));
            assertThat(admin.statusOf(List.of(), LIMIT).members()).isEmpty();
            int leader = awaitSettled().leader();
            stop(leader);
            start(leader);
            awaitSettled();
        }
    }

    @Test
    void eachLeaderInTurnCanStopAndReturnOnAnyDiskWithoutCostingALease() throws IOException {
        for (String disk : List.of("own", "empty", "old", "corrupt")) {
            int leader = awaitSettled().leader();
            Path old = dir.resolve("old-" + disk);
            copy(folder(leader), old);
            admin.drain("n1", LIMIT);
            stop(leader);
            admin.undrain("n1", LIMIT);
            long epoch = admin.status(LIMIT).epoch();
            switch (disk) {
                case "empty" -> FileUtils.deleteFully(folder(leader));
                case "old" -> replace(leader, old);
                case "corrupt" -> corrupt(leader);
                default -> {}
            }
            start(leader);

            ClusterStatus status = awaitSettled();
            assertThat(status.epoch()).isEqualTo(epoch);
            assertThat(status.members().getFirst().draining()).isFalse();
        }
        assertThat(expulsions).hasValue(0);
    }

    @Test
    void afterAllRestartTheNewestLogWinsAndItsMembersAreEvicted() throws IOException {
        long incarnation = awaitSettled().members().getFirst().incarnation();
        copy(folder(0), dir.resolve("old"));
        admin.drain("n1", LIMIT);
        long epoch = admin.status(LIMIT).epoch();
        await(() -> logBytes(2) == logBytes(0) && logBytes(2) == logBytes(1));
        for (int index = 0; index < controllers.length; index++) {
            stop(index);
        }
        replace(0, dir.resolve("old"));
        corrupt(1);
        start(0);
        start(1);
        await(() -> admin.status(LIMIT).controllers().get(1).reachable());
        assertThatThrownBy(() -> admin.undrain("n1", Duration.ofSeconds(2))).hasMessageContaining("all must run");
        start(2);

        ClusterStatus.MemberInfo member = awaitSettled().members().getFirst();
        assertThat(member.draining()).isTrue();
        assertThat(member.incarnation()).isGreaterThan(epoch).isGreaterThan(incarnation);
        assertThat(expulsions).hasValue(1);
    }

    @Test
    void eachControllerCanMoveToAFixedLogPortAndReturnOnIt() throws IOException {
        for (int index = 0; index < controllers.length; index++) {
            logPorts[index] = freeLowPort();
            for (int starts = 0; starts < 2; starts++) {
                stop(index);
                start(index);
                awaitSettled();
                new Socket(InetAddress.getLoopbackAddress(), logPorts[index]).close();
            }
        }
        assertThat(expulsions).hasValue(0);

        stop(0);
        logPorts[0] = logPorts[1];
        assertThatThrownBy(() -> start(0)).hasMessageContaining(logPorts[1] + " for the log");
    }

    @Test
    void aMajorityRestartsBesideASurvivor() throws IOException {
        admin.drain("n1", LIMIT);
        int survivor = awaitSettled().leader();
        List<Integer> others = List.of((survivor + 1) % 3, (survivor + 2) % 3);
        for (int index : others) {
            stop(index);
            FileUtils.deleteFully(folder(index));
        }
        others.forEach(this::start);

        await(() -> expulsions.get() == 1);
        assertThat(awaitSettled().members().getFirst().draining()).isTrue();
    }

    @Test
    void snapshotsCutTheLogAndBringANewInstanceAndANewEraUpToDate() throws IOException {
        admin.drain("n1", LIMIT);
        // Together the reasons are several segments long.
        for (int thread = 1; thread <= 300; thread++) {
            ThreadId id = new ThreadId(1, thread);
            long before = view().fenceEpoch();
            admin.condemn(id, "x".repeat(20_000), LIMIT);
            await(() -> view().stableEpoch() > before);
        }
        int leader = awaitSettled().leader();
        await(() ->
                files(leader).stream().noneMatch(file -> file.toFile().getName().startsWith("log_0-")));
        int follower = (leader + 1) % 3;
        stop(follower);
        FileUtils.deleteFully(folder(follower));
        Path events = dir.resolve("events");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            start(follower);
            awaitSettled();
            recording.dump(events);
        }
        // Ratis itself syncs no snapshot that it installs.
        List<String> synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> event.getString("path"))
                .toList();
        assertThat(files(follower))
                .filteredOn(file -> file.toFile().getName().matches("snapshot\\.[0-9_]+"))
                .anySatisfy(file -> assertThat(synced).contains(file.toString(), String.valueOf(file.getParent())));
        long epoch = awaitSettled().epoch();

        for (int index = 0; index < controllers.length; index++) {
            stop(index);
            if (index != follower) {
                FileUtils.deleteFully(folder(index));
            }
        }
        for (int index = 0; index < controllers.length; index++) {
            start(index);
        }
        ClusterStatus.MemberInfo member = awaitSettled().members().getFirst();
        assertThat(member.draining()).isTrue();
        assertThat(member.incarnation()).isGreaterThan(epoch);
    }

    @Test
    void aLeaderWhoseDiskStallsHandsOver() {
        for (int index = 0; index < controllers.length; index++) {
            stop(index);
        }
        // Ratis's own test hooks: every log writer waits for the first leader, and that leader's waits on.
        String writerStarts = "SegmentedRaftLogWorker.runWorker";
        String entriesArrive = "RaftServerImpl.appendEntries";
        CompletableFuture<String> firstLeader = new CompletableFuture<>();
        CompletableFuture<Boolean> diskReturns = new CompletableFuture<>();
        CodeInjectionForTesting.put(entriesArrive, (_, leader, _) -> firstLeader.complete(leader.toString()));
        CodeInjectionForTesting.put(
                writerStarts, (instance, _, _) -> firstLeader.join().equals(instance.toString()) && diskReturns.join());
        try {
            for (int index = 0; index < controllers.length; index++) {
                start(index);
            }
            admin.drain("n1", LIMIT);
            assertThat(firstLeader.join()).doesNotStartWith(admin.status(LIMIT).leader() + "-");
        } finally {
            firstLeader.complete("none");
            diskReturns.complete(true);
            CodeInjectionForTesting.remove(writerStarts);
            CodeInjectionForTesting.remove(entriesArrive);
        }
        assertThat(awaitSettled().members().getFirst().draining()).isTrue();
    }

    @Test
    void aControllerThatDiesWhileItCatchesUpGetsItsVoteBackThoughTheLogNeverRests() {
        int follower = (awaitSettled().leader() + 1) % 3;
        stop(follower);
        String entriesArrive = "RaftServerImpl.appendEntries";
        CompletableFuture<String> doomed = new CompletableFuture<>();
        CodeInjectionForTesting.put(entriesArrive, (instance, _, _) -> {
            if (instance.toString().startsWith(follower + "-")
                    && (doomed.complete(instance.toString()) || doomed.join().equals(instance.toString()))) {
                throw new IllegalStateException("this Raft instance takes no entries");
            }
            return false;
        });
        AtomicBoolean loaded = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            while (loaded.get()) {
                admin.undrain("n1", LIMIT);
            }
        });
        try {
            start(follower);
            await(doomed::isDone);
            stop(follower);
            start(follower);
            await(() -> admin.status(LIMIT).controllers().get(follower).caughtUp());
        } finally {
            loaded.set(false);
            CodeInjectionForTesting.remove(entriesArrive);
        }
        load.join();
    }

    /** Thread IDs are made of incarnations, and a backup may hold some. A tool repeats a command that gets no answer. */
    @Test
    void beginningARestoreRaisesIncarnationsOnceHoweverOftenItIsAsked() {
        Restoration begun = new Restoration(1, Restoration.Stage.CHECKING, 5, 6);
        admin.restore(begun, 1_000_000, 7, LIMIT);
        long incarnation = awaitSettled().members().getFirst().incarnation();
        assertThat(incarnation).isGreaterThan(1_000_000);

        admin.restore(begun, 1_000_000, 7, LIMIT);
        assertThat(awaitSettled().members().getFirst().incarnation()).isEqualTo(incarnation);
        assertThat(expulsions).hasValue(1);
        admin.restore(new Restoration(2, Restoration.Stage.NONE, 5, 6), 1_000_000, 7, LIMIT);
    }

    @Test
    void toolsAreToldWhatIsWrong() {
        assertThat(admin.status(LIMIT).whyNotReady()).containsExactly("1 of the first 2 nodes have joined");
        assertThat(admin.view(LIMIT).members()).extracting(View.Member::name).containsExactly("n1");
        assertThatThrownBy(() -> admin.drain("n9", LIMIT)).hasMessageContaining("no node is named \"n9\"");
        assertThatThrownBy(() -> admin.evict(999, LIMIT)).hasMessageContaining("no member has incarnation 999");
        assertThatThrownBy(() -> Controller.start(config, 0, 0, new Location("m", ""), folder(0)))
                .hasMessageContaining("" + config.controllers().getFirst().port());
        try (Admin stranger = Admin.connect(ClusterConfig.create(config.controllers(), 2))) {
            assertThatThrownBy(() -> stranger.status(Duration.ofSeconds(1)))
                    .hasMessageContaining("no controller answers");
        }
    }

    /** Waits until every controller has caught up, and the node is a member with a lease and no barrier is open. */
    private ClusterStatus awaitSettled() {
        ClusterStatus[] last = {null};
        await(() -> {
            ClusterStatus status = admin.status(LIMIT);
            last[0] = status;
            return status.leader() >= 0
                    && status.controllers().stream().allMatch(ClusterStatus.ControllerInfo::caughtUp)
                    && status.members().size() == 1
                    && status.stableEpoch() == status.fenceEpoch()
                    && node.leased()
                    && view().epoch() == status.epoch();
        });
        return last[0];
    }

    private View view() {
        try (var _ = loop.lock()) {
            return node.view();
        }
    }

    private static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + LIMIT.toNanos();
        for (long pause = 500_000; !condition.getAsBoolean(); pause = Math.min(pause * 3 / 2, 100_000_000)) {
            assertThat(deadline - System.nanoTime())
                    .as("time left for the condition")
                    .isPositive();
            LockSupport.parkNanos(pause);
        }
    }

    private void start(int index) {
        controllers[index] =
                Controller.start(config, index, logPorts[index], new Location("m" + index, ""), folder(index));
    }

    private void stop(int index) {
        if (controllers[index] != null) {
            controllers[index].close();
            controllers[index] = null;
        }
    }

    private Path folder(int index) {
        return dir.resolve("c" + index);
    }

    private List<Path> files(int index) {
        try (Stream<Path> files = Files.walk(folder(index))) {
            return files.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Counts the bytes that are not padding, which agree once the logs do. */
    private long logBytes(int index) {
        long count = 0;
        for (Path file : files(index)) {
            try {
                for (byte next : file.toFile().getName().startsWith("log_") ? Files.readAllBytes(file) : new byte[0]) {
                    count += next == 0 ? 0 : 1;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return count;
    }

    private void corrupt(int index) throws IOException {
        for (Path file : files(index)) {
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, Math.min(bytes.length, 60), Math.min(bytes.length, 90), (byte) 0x5A);
            Files.write(file, bytes);
        }
    }

    private void replace(int index, Path source) throws IOException {
        FileUtils.deleteFully(folder(index));
        copy(source, folder(index));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file).toString()));
            }
        }
    }

    /** A port that the kernel gives to no other socket while its controller is stopped. */
    private static int freeLowPort() throws IOException {
        for (int port = new Random().nextInt(8_100, 9_900); ; port++) {
            try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return port;
            } catch (BindException _) {
                // The next one may be free.
            }
        }
    }

    private static List<Address> freeAddresses() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        try (ServerSocket a = new ServerSocket(0, 1, host);
                ServerSocket b = new ServerSocket(0, 1, host);
                ServerSocket c = new ServerSocket(0, 1, host)) {
            return Stream.of(a, b, c)
                    .map(socket -> new Address(host.getHostAddress(), socket.getLocalPort()))
                    .toList();
        }
    }
}
