package dev.weft.member;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Proc;
import dev.weft.loop.ProcessPatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a busy loop's leader on one core while cores are short. Each batch then finds much of its code and data in that core's
 * caches, and the leaders of a machine are spread evenly. See {@code journal/home-cores.md}.
 *
 * <p>The application runs on the leader, and must not notice. So the JVM must have been told how many processors there are, threads
 * that the leader starts are freed at the next look, and nobody is bound while a process is started.
 */
public final class HomeCore {
    private static final long LOOK_NANOS = 200_000_000;
    private static final long IDLE_LOOK_NANOS = 1_000_000_000;
    private static final long PROCESS_START_NANOS = 5_000_000_000L;

    private static volatile @Nullable HomeCore prepared;

    // Guarded by this object's monitor.
    private @Nullable Binding binding;
    private boolean isBound;
    private long freeUntilNanos = System.nanoTime();

    private HomeCore() {}

    /** This is best called before the process starts another. */
    public static void prepareIfWanted() {
        if (Boolean.getBoolean("weft.homeCore")) {
            prepare();
        }
    }

    static HomeCore prepare() {
        HomeCore home = new HomeCore();
        ProcessPatch.install(home::beforeProcess);
        prepared = home;
        return home;
    }

    /** Only a process's first member is steered. */
    static void steerIfPrepared(CarrierLoop loop) {
        HomeCore home = prepared;
        prepared = null;
        if (home != null) {
            Path table =
                    Path.of(System.getProperty("java.io.tmpdir"), ".weft-cores-" + System.getProperty("user.name"));
            home.start(table, loop);
        }
    }

    private void start(Path table, CarrierLoop loop) {
        Thread.ofPlatform().name("weft-home-core").daemon().start(() -> {
            // Nothing is linked or opened in a process that is never busy.
            while (loop.paceNanos() == 0) {
                LockSupport.parkNanos(IDLE_LOOK_NANOS);
            }
            if (countsProcessorsOnce()) {
                try (CoreTable others = new CoreTable(table)) {
                    steer(others, loop);
                } catch (IOException e) {
                    LoggerFactory.getLogger(HomeCore.class)
                            .info("cannot use {}, so this process keeps to no core: {}", table, e.toString());
                } finally {
                    loop.setBound(false);
                    free();
                }
            }
        });
    }

    /** Otherwise the JVM counts those of the thread that asks. */
    private static boolean countsProcessorsOnce() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return Integer.parseInt(jvm.getVMOption("ActiveProcessorCount").getValue()) > 1;
    }

    private void steer(CoreTable others, CarrierLoop loop) throws IOException {
        CoreChoice choice = new CoreChoice(System.nanoTime());
        // Containers that share cores have a table each, and their threads have the same IDs.
        int firstTried = ThreadLocalRandom.current().nextInt(1 << 20);
        while (true) {
            int thread = loop.leaderId();
            Path folder = Path.of("/proc/self/task/" + thread);
            Proc.Usage before = Proc.usage(folder);
            long start = System.nanoTime();
            long lookNanos = loop.paceNanos() > 0 || choice.wantsCore(start) ? LOOK_NANOS : IDLE_LOOK_NANOS;
            // Processes that looked together would all move to the same core.
            LockSupport.parkNanos(lookNanos + ThreadLocalRandom.current().nextLong(LOOK_NANOS));
            Proc.Usage after = Proc.usage(folder);
            long now = System.nanoTime();
            double nanos = (double) (now - start);
            choice.saw(
                    now,
                    loop.paceNanos() > 0,
                    Math.max(0, after.runNanos() - before.runNanos()) / nanos,
                    Math.max(0, after.waitNanos() - before.waitNanos()) / nanos);
            // A backlog makes batches so long that warm caches hardly matter, and needs every core that falls idle.
            if (loop.isOverloaded()) {
                choice.rest(now);
            }
            BitSet cores = choice.wantsCore(now) ? cores() : new BitSet();
            if (!cores.isEmpty()) {
                choice.choose(now, cores, others.claims(now), firstTried);
            } else if (choice.wantsCore(now)) {
                choice.rest(now);
            }
            CoreTable.Claim claim = choice.claim();
            if (claim != null) {
                others.claim(System.nanoTime(), claim);
            }
            loop.setBound(claim != null && claim.isBound());
            if (claim != null && claim.isBound()) {
                bind(loop.leaderId(), claim.core());
            } else {
                free();
            }
        }
    }

    /** None under a quota that is less than its cores, since those are then mostly other people's. */
    synchronized BitSet cores() {
        BitSet cores = binding().cores();
        return mayBind() && cores.cardinality() <= Runtime.getRuntime().availableProcessors() ? cores : new BitSet();
    }

    synchronized void bind(int thread, int core) {
        if (mayBind()) {
            binding().bind(thread, core);
            isBound = true;
        }
    }

    private boolean mayBind() {
        return System.nanoTime() - freeUntilNanos >= 0;
    }

    private Binding binding() {
        if (binding == null) {
            binding = new Binding();
        }
        return binding;
    }

    private synchronized void free() {
        if (isBound) {
            // The second pass finds a thread that was being started during the first.
            binding().freeAll();
            binding().freeAll();
            isBound = false;
        }
    }

    private synchronized void beforeProcess() {
        freeUntilNanos = System.nanoTime() + PROCESS_START_NANOS;
        free();
    }
}
