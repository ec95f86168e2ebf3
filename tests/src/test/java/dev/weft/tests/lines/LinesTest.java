package dev.weft.tests.lines;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A line or a count is put off until the releases before it are saved, while its thread and the monitor go on. */
@OnCluster(nodes = 3)
class LinesTest {
    private final Path file = Path.of(System.getProperty("java.io.tmpdir"), "lines-" + UUID.randomUUID());

    static final class Outside {
        static final Logger LOG = Logger.getLogger("lines");
        static final AtomicLong COUNT = new AtomicLong();
        static final Map<String, AtomicLong> BY_NAME = Map.of("count", COUNT);

        static {
            LOG.setUseParentHandlers(false);
            LOG.addHandler(new ToFile());
        }

        private Outside() {}

        static void append(String file, String line) {
            try {
                Files.writeString(Path.of(file), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A line's first parameter names its file. */
    static final class ToFile extends Handler {
        @Override
        public void publish(LogRecord line) {
            String text = new SimpleFormatter().formatMessage(line);
            if (text.equals("slow")) {
                LockSupport.parkNanos(200_000);
            } else if (text.equals("throw")) {
                throw new IllegalStateException("a handler's bug");
            }
            Outside.append((String) line.getParameters()[0], text.replace("WHERE", line.getSourceMethodName()));
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }

    /** It is plain. */
    @Shared
    static class Desk {
        private final List<String> notes = new ArrayList<>();
        private long tickets;
        private long counted;

        String node() {
            return Weft.nodeName();
        }

        synchronized long next() {
            return ++tickets;
        }

        synchronized long nextAndLog(String file) {
            Outside.LOG.fine("this is off");
            Outside.LOG.log(Level.INFO, "{1}", new Object[] {file, "" + ++tickets});
            return tickets;
        }

        void logsBetweenReleases(String file) {
            for (int i = 0; i < 3; i++) {
                nextAndLog(file);
            }
            Outside.append(file, "outside");
        }

        synchronized void logsWhatChanges(String file) {
            notes.add("first");
            Outside.LOG.info("throw");
            Outside.LOG.log(Level.INFO, "{1} in WHERE", new Object[] {file, notes});
            notes.add("second");
        }

        /** Gives the time at which it had left its holds. */
        long logsAfterARelease(String file, long atMillis) throws InterruptedException {
            Thread.sleep(Math.max(0, atMillis - System.currentTimeMillis()));
            next();
            nextAndLog(file);
            nextAndLog(file);
            return System.currentTimeMillis();
        }

        synchronized void count(String file) {
            counted++;
            Outside.LOG.log(Level.INFO, "slow", new Object[] {file});
            Outside.COUNT.incrementAndGet();
        }

        synchronized long missingCounts() {
            return counted - Outside.BY_NAME.get("count").get();
        }

        synchronized void print() {
            System.out.println("ticket " + ++tickets);
        }

        @Override
        public String toString() {
            System.out.println("shown");
            return "a desk";
        }

        void write(String file) {
            next();
            Outside.append(file, "outside");
        }

        void logThenCall(String file, Desk far) {
            next();
            Outside.LOG.log(Level.INFO, "near", new Object[] {file});
            far.write(file);
        }
    }

    /** It looks into the runtime, so it is not plain. */
    @Shared
    static class Probe {
        private long calls;

        String node() {
            return Weft.nodeName();
        }

        boolean unwindsAfterLogging(String file, Box far) {
            synchronized (this) {
                calls++;
            }
            Outside.LOG.fine(() -> "off");
            if (Outside.LOG.isLoggable(Level.INFO)) {
                Outside.LOG.log(Level.INFO, "on {1}", new Object[] {file, calls});
            }
            System.out.println("a line of " + Probe.class);
            Outside.COUNT.addAndGet(0);
            far.node();
            return Stream.of(new Throwable().getStackTrace())
                    .anyMatch(line -> line.toString().contains("Invoker.rewind("));
        }

        void printsUnderALock(Desk desk) {
            synchronized (System.out) {
                System.out.println("with the lock");
                desk.print();
            }
            System.out.format("%s%n", desk); // it calls toString with that lock
        }

        /** Whether the desk, which is on this node, is exposed after a call of it. */
        boolean isExposed(Desk desk) {
            synchronized (desk) {
                return Objects.requireNonNull(Objects.requireNonNull(CurrentThreads.frame())
                                .segment
                                .heldMonitor())
                        .isExposed();
            }
        }
    }

    private static Desk desk() {
        return Weft.get(Desk.class, UUID.randomUUID().toString());
    }

    private List<String> lines() throws IOException {
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }

    @AfterEach
    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }

    @Test
    void eachLineComesOnceInTheOrderOfTheHoldsAndBeforeItsReply() throws Exception {
        Desk desk = desk();
        String name = file.toString();

        List<Boolean> cameFirst = joinAll(startMany(16, () -> {
            boolean all = true;
            for (int i = 0; i < 40; i++) {
                long ticket = desk.nextAndLog(name);
                all &= lines().contains("" + ticket);
            }
            return all;
        }));

        assertThat(cameFirst).containsOnly(true);
        assertThat(lines())
                .isEqualTo(
                        LongStream.rangeClosed(1, 640).mapToObj(Long::toString).toList());
    }

    @Test
    void linesComeBeforeTheirThreadsNextOutsideStepHereOrOnAnotherNode() throws Exception {
        Desk near = desk();
        String node = near.node();
        Desk far = Stream.generate(LinesTest::desk)
                .filter(other -> !other.node().equals(node))
                .findFirst()
                .orElseThrow();

        near.logsBetweenReleases(file.toString());
        near.logThenCall(file.toString(), far);

        assertThat(lines()).containsExactly("1", "2", "3", "outside", "near", "outside");
    }

    @Test
    void aLineShowsItsArgumentsAsTheyWereAndItsPlace() throws Exception {
        desk().logsWhatChanges(file.toString());

        assertThat(lines()).containsExactly("[first] in logsWhatChanges");
    }

    @Test
    void noLineComesWhileNothingCanBeSavedButItsThreadGoesOn() throws Exception {
        Desk desk = desk();
        String name = file.toString();
        desk.nextAndLog(name);
        String node = desk.node();
        List<String> others = Box.apart(3).stream()
                .map(Box::node)
                .filter(other -> !other.equals(node))
                .toList();

        long at = System.currentTimeMillis() + 1_500;
        LogicalThread<Long> call = Weft.start(() -> desk.logsAfterARelease(name, at));
        Thread.sleep(1_000);
        others.forEach(Faults::pause);
        boolean wasPausedInTime = System.currentTimeMillis() < at;
        Thread.sleep(Math.max(0, at + 500 - System.currentTimeMillis()));
        List<String> early = lines();
        long resumedAt = System.currentTimeMillis();
        others.forEach(Faults::resume);
        long wentOnAt = call.join();

        assertThat(lines()).containsExactly("1", "3", "4");
        if (wasPausedInTime) {
            assertThat(early).as("the lines before the saves").containsExactly("1");
            assertThat(wentOnAt).as("when the thread had left both holds").isLessThan(resumedAt);
        }
    }

    @Test
    void aHolderReadsTheCountsOfAllBeforeIt() throws Exception {
        Desk desk = desk();
        String name = file.toString();
        long before = desk.missingCounts();

        List<Long> missing = joinAll(startMany(8, () -> {
            long most = before;
            for (int i = 0; i < 100; i++) {
                desk.count(name);
                most = Math.max(most, i % 10 == 0 ? desk.missingCounts() : before);
            }
            return most;
        }));

        assertThat(missing).containsOnly(before);
    }

    @Test
    void aThreadThatHoldsALockOfTheLinesCodeDoesNotWaitForIt() throws Exception {
        String tag = "{" + UUID.randomUUID() + "}";
        Probe probe = Weft.get(Probe.class, tag);
        Desk own = Weft.get(Desk.class, tag + "own");
        Desk others = Weft.get(Desk.class, tag + "others");

        List<LogicalThread<Object>> printers = startMany(4, () -> {
            for (int i = 0; i < 100; i++) {
                others.print();
            }
            return "";
        });
        for (int i = 0; i < 50; i++) {
            probe.printsUnderALock(own);
        }
        joinAll(printers);

        assertThat(List.of(own.next(), others.next())).containsExactly(51L, 401L);
    }

    @Test
    void aFrameThatHasLoggedAndCountedStillUnwinds() throws Exception {
        Probe probe = Weft.get(Probe.class, UUID.randomUUID().toString());
        String node = probe.node();
        Box far = Stream.generate(Box::fresh)
                .filter(box -> !box.node().equals(node))
                .findFirst()
                .orElseThrow();

        probe.unwindsAfterLogging(file.toString(), far); // it may run the initialiser that makes the logger

        assertThat(probe.unwindsAfterLogging(file.toString(), far)).isTrue();
        assertThat(lines()).containsExactly("on 1", "on 2");
    }

    @Test
    void anOutsideCallExposesAPlainObjectOnlyWhileItRuns() throws Exception {
        String tag = "{" + UUID.randomUUID() + "}";
        Desk desk = Weft.get(Desk.class, tag);
        Probe probe = Weft.get(Probe.class, tag);

        desk.write(file.toString());

        assertThat(probe.isExposed(desk)).isFalse();
    }
}
