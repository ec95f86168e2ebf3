package dev.weft.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.config.ClusterConfig;
import dev.weft.controller.quorum.Consensus;
import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import dev.weft.controller.quorum.Consensus.Saved;
import dev.weft.controller.quorum.Consensus.Standing;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.model.Address;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What Weft needs of Ratis and of its folders, shown on one controller's log. */
@Timeout(60)
class RatisConsensusTest {
    private static final ClusterConfig CONFIG =
            ClusterConfig.create(List.of(new Address("127.0.0.1", 1), new Address("127.0.0.1", 2)), 1);
    private static final Duration SOON = Duration.ofSeconds(20);
    private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(3);
    private static final byte[] ENTRY = {42};

    @TempDir
    Path dir;

    private final CarrierLoop loop = CarrierLoop.start(Throwable::printStackTrace);
    private RatisConsensus consensus;

    @BeforeEach
    void create() {
        consensus = new RatisConsensus(loop, CONFIG, 0, 0, dir);
    }

    @AfterEach
    void close() {
        loop.close();
        consensus.close();
    }

    @Test
    void aProposalThatRatisHoldsUpDoesNotHoldUpTheLoop() throws Exception {
        Events instance = lead(1);
        String appending = "RaftServerImpl.appendTransaction";
        CompletableFuture<Boolean> heldUp = new CompletableFuture<>();
        CompletableFuture<Boolean> loopGoesOn = new CompletableFuture<>();
        CodeInjectionForTesting.put(appending, (_, _, _) -> heldUp.complete(true) && loopGoesOn.join());
        try {
            loop.execute(() -> consensus.propose(ENTRY));
            assertThat(heldUp).succeedsWithin(SOON);
            loop.execute(() -> loopGoesOn.complete(true));
            assertThat(loopGoesOn).succeedsWithin(SOON);
        } finally {
            loopGoesOn.complete(true);
            CodeInjectionForTesting.remove(appending);
        }
        assertThat(instance.applied.get()).isEqualTo(ENTRY);
    }

    @Test
    void aPortThatCannotBeHadFailsOnlyTheInstance() throws Exception {
        int port;
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = taken.getLocalPort();
            consensus.close();
            consensus = new RatisConsensus(loop, CONFIG, 0, port, dir);
            assertThat(open(consensus).failure.get()).contains("" + port);
        }
        assertThat(open(consensus).instance.get().port()).isEqualTo(port);
    }

    @Test
    void anInstanceOnAFormerVotersPortIsNotCountedAsThatVoter() throws Exception {
        Group group = new Group(1, 1);
        try (RatisConsensus other = new RatisConsensus(loop, CONFIG, 1, 0, dir)) {
            Events voter = open(consensus);
            RaftInstance newcomer = open(other).instance.get();
            RaftInstance former = new RaftInstance(1, newcomer.id() + 1, newcomer.port());
            try (RatisConsensus third = new RatisConsensus(loop, CONFIG, 1, 0, dir.resolve("third"))) {
                Events second = open(third);
                List<RaftInstance> voters = List.of(voter.instance.get(), second.instance.get(), former);
                CompletableFuture<Boolean> reached = new CompletableFuture<>();
                String entriesArrive = "RaftServerImpl.appendEntries";
                String name = "1-%016x".formatted(newcomer.id());
                CodeInjectionForTesting.put(
                        entriesArrive, (instance, _, _) -> instance.toString().equals(name) && reached.complete(true));
                try {
                    loop.execute(() -> {
                        other.start(group, List.of());
                        consensus.start(group, voters);
                        third.start(group, voters);
                    });
                    assertThat(CompletableFuture.anyOf(voter.leads, second.leads))
                            .succeedsWithin(SOON);
                    assertThat(reached).as("entries for the former voter").failsWithin(SEVERAL_ELECTIONS);
                } finally {
                    CodeInjectionForTesting.remove(entriesArrive);
                }
            }
        }
    }

    @Test
    void aLeaderThatNobodyHasReplacedLeadsOnAfterAPause() throws Exception {
        Events instance = lead(1);
        Process pause = new ProcessBuilder("sh", "-c", "kill -STOP $PPID; sleep 1.2; kill -CONT $PPID").start();
        assertThat(pause.waitFor()).isZero();
        assertThat(instance.deposed).failsWithin(Duration.ofSeconds(1));
    }

    @Test
    void anErrorInThePollerFailsTheInstance() throws Exception {
        AtomicBoolean broken = new AtomicBoolean();
        Loop failing = (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (_, method, arguments) -> {
                    boolean looking = StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getMethodName().equals("look")));
                    if (looking && broken.getAndSet(false)) {
                        throw new LinkageError("another Ratis");
                    }
                    return method.invoke(loop, arguments);
                });
        consensus.close();
        consensus = new RatisConsensus(failing, CONFIG, 0, 0, dir);
        Events instance = lead(1);
        broken.set(true);
        assertThat(instance.failure).succeedsWithin(SOON).asString().contains("another Ratis");
    }

    @Test
    void strayFilesNeitherHideALogNorAreDeleted() throws Exception {
        Path segment = commit(1);
        Path instance = segment.getParent().getParent().getParent();
        for (Path folder : all().stream().filter(Files::isDirectory).toList()) {
            Files.writeString(folder.resolve(".DS_Store"), "x");
            Files.createDirectory(folder.resolve("lost+found"));
        }
        Files.copy(segment, Path.of(segment + ".bak"));
        Path copy = Files.createDirectory(Path.of(instance + " (copy)"));
        assertThat(open(consensus).saved.get().entries()).containsExactly(ENTRY);

        commit(2);
        assertThat(segment).as("the log of the era before").doesNotExist();
        assertThat(all()).contains(copy, instance.resolve(".DS_Store"), instance.resolveSibling("lost+found"));
    }

    @Test
    void aDamagedLogIsSetAside() throws Exception {
        Path segment = commit(1);
        byte[] damaged = Files.readAllBytes(segment);
        Arrays.fill(damaged, 20, 40, (byte) 0x5A);
        Files.write(segment, damaged);

        assertThat(open(consensus).saved.get().entries()).isEmpty();
        commit(2);
        assertThat(all())
                .filteredOn(file -> file.toString().contains("/damaged-") && Files.isRegularFile(file))
                .anySatisfy(file -> assertThat(file).hasBinaryContent(damaged));
    }

    /** A link to itself cannot be opened even by root, whom no permission stops. */
    @Test
    void aLogThatCannotBeOpenedIsWaitedFor() throws Exception {
        Path segment = commit(1);
        for (Path closed :
                List.of(segment, segment.getParent(), segment.getParent().getParent())) {
            Path away = Files.move(closed, dir.resolve("away"));
            Files.createSymbolicLink(closed, closed);
            assertThat(open(consensus).failure).succeedsWithin(SOON).asString().contains(closed.toString());

            Files.delete(closed);
            Files.move(away, closed);
            assertThat(open(consensus).saved.get().entries()).containsExactly(ENTRY);
        }
    }

    private Events open(RatisConsensus log) {
        Events events = new Events();
        loop.execute(() -> log.open(events));
        return events;
    }

    private Events lead(long era) throws Exception {
        Events events = open(consensus);
        RaftInstance instance = events.instance.get();
        loop.execute(() -> consensus.start(new Group(era, 1), List.of(instance)));
        events.leads.get();
        return events;
    }

    /** Leaves a closed log of one entry, and returns its file. */
    private Path commit(long era) throws Exception {
        Events events = lead(era);
        loop.execute(() -> consensus.propose(ENTRY));
        events.applied.get();
        open(consensus).instance.get();
        return all().stream()
                .filter(file -> file.getFileName().toString().startsWith("log_"))
                .findFirst()
                .orElseThrow();
    }

    private List<Path> all() throws IOException {
        try (Stream<Path> paths = Files.walk(dir)) {
            return paths.toList();
        }
    }

    /** The first event of each kind. */
    private static final class Events implements Consensus.Listener {
        final CompletableFuture<RaftInstance> instance = new CompletableFuture<>();
        final CompletableFuture<Saved> saved = new CompletableFuture<>();
        final CompletableFuture<Standing> leads = new CompletableFuture<>();
        final CompletableFuture<Standing> deposed = new CompletableFuture<>();
        final CompletableFuture<byte[]> applied = new CompletableFuture<>();
        final CompletableFuture<String> failure = new CompletableFuture<>();

        @Override
        public void opened(RaftInstance opened, Saved found) {
            instance.complete(opened);
            saved.complete(found);
        }

        @Override
        public void changed(Standing standing) {
            if (standing.leads()) {
                leads.complete(standing);
            } else if (leads.isDone()) {
                deposed.complete(standing);
            }
        }

        @Override
        public void applied(byte[] entry) {
            applied.complete(entry);
        }

        @Override
        public byte[] snapshot() {
            return ENTRY;
        }

        @Override
        public void restored(byte[] snapshot) {}

        @Override
        public void failed(String reason) {
            failure.complete(reason);
        }
    }
}
