package dev.weft.sim;

import dev.weft.sim.bank.Bank;
import dev.weft.sim.bank.Errands;
import dev.weft.sim.check.CalmHarmsNobody;
import dev.weft.sim.check.CaughtUpBeforeServing;
import dev.weft.sim.check.FailedThreadsOverwriteNothing;
import dev.weft.sim.check.FailuresAreReportedInTime;
import dev.weft.sim.check.HandlersRunAlone;
import dev.weft.sim.check.HoldsKeepTheirWrites;
import dev.weft.sim.check.InterruptsArePrompt;
import dev.weft.sim.check.InterruptsRaisedOnce;
import dev.weft.sim.check.Ledger;
import dev.weft.sim.check.MutualExclusion;
import dev.weft.sim.check.NoGuestIsLeft;
import dev.weft.sim.check.NoWaitIsLost;
import dev.weft.sim.check.OpenShardsLackNoRecord;
import dev.weft.sim.check.ProbesEndInTime;
import dev.weft.sim.check.ReentryNeverBlocks;
import dev.weft.sim.check.SavedWritesSurvive;
import dev.weft.sim.check.SavesHaveTheirPast;
import dev.weft.sim.check.SeenReleasesStand;
import dev.weft.sim.check.SlowCallsAreSpared;
import dev.weft.sim.check.SurvivorsHaveTheirCauses;
import dev.weft.sim.check.TheDeadStayDead;
import dev.weft.sim.check.TokensRise;
import dev.weft.sim.check.UnreleasedWritesAreUndone;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.fault.Faults;
import dev.weft.sim.fault.Scripts;
import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One seed: start a cluster, strike it under load, heal it, let everything end, and audit what is left. */
final class Simulation {
    static {
        // While SLF4J starts, it gives other threads stand-in loggers, whose lines would come late in every later
        // trace.
        LoggerFactory.getILoggerFactory();
    }

    private static final long READY_LIMIT_NANOS = 60 * Timeline.SECOND;
    private static final long FAULTS_LIMIT_NANOS = 600 * Timeline.SECOND;

    /** Plans that queue for one shipment may each sleep for seconds. */
    private static final long DRAIN_LIMIT_NANOS = 120 * Timeline.SECOND;

    private final long seed;
    private final Scenario scenario;
    private final Timeline timeline;
    private final Workload workload;
    private final Bank bank;
    private final Errands errands;
    private final Cluster cluster;
    private final Weather weather;
    private final Faults faults;
    private final SurvivorsHaveTheirCauses causality;

    private Simulation(long seed, Scenario scenario, int nodes, Timeline timeline) {
        this.seed = seed;
        this.scenario = scenario;
        this.timeline = timeline;
        workload = new Workload(timeline);
        bank = new Bank(timeline, workload::isKeptOff);
        errands = new Errands(timeline, bank);
        cluster = new Cluster(
                timeline,
                scenario.shape(nodes, timeline),
                bank::nowMillis,
                stack -> errands.beside(bank.beside(workload.application(stack), stack), stack));
        cluster.onBoot(stack -> stack.threads.timeTransactionsBy(() -> bank.nowMillis() + clockError(stack)));
        weather = new Weather(cluster);
        faults = new Faults(cluster, weather, workload);
        causality = new SurvivorsHaveTheirCauses(timeline);
        List.of(
                        new MutualExclusion(timeline),
                        new HandlersRunAlone(timeline),
                        new FailedThreadsOverwriteNothing(timeline),
                        new TheDeadStayDead(timeline),
                        new ReentryNeverBlocks(timeline, weather),
                        new InterruptsRaisedOnce(timeline),
                        new InterruptsArePrompt(timeline, weather),
                        new UnreleasedWritesAreUndone(timeline),
                        new HoldsKeepTheirWrites(timeline),
                        new NoWaitIsLost(timeline, weather),
                        new TokensRise(timeline),
                        new FailuresAreReportedInTime(timeline, weather),
                        new ProbesEndInTime(timeline, weather),
                        new SlowCallsAreSpared(timeline, weather),
                        new CalmHarmsNobody(cluster, weather))
                .forEach(workload::observe);
        if (!scenario.losesSavedWrites()) {
            watchForLostWrites();
        }
        timeline.afterEveryEvent(workload::afterEvent);
    }

    /** Every other node's wall clock is two days ahead, which is more than an ID lasts. */
    private long clockError(Stack stack) {
        return cluster.nodes.indexOf(stack.process.host) % 2 == 0 ? TimeUnit.DAYS.toMillis(2) : 0;
    }

    private void watchForLostWrites() {
        workload.observe(new SavedWritesSurvive(timeline));
        workload.observe(new SeenReleasesStand(timeline));
        workload.observe(causality);
        CaughtUpBeforeServing.watch(cluster);
        Ledger ledger = new Ledger(cluster);
        OpenShardsLackNoRecord.watch(timeline, ledger);
        SavesHaveTheirPast.watch(timeline, ledger, workload);
    }

    static Result run(long seed, Scenario scenario, int nodes, @Nullable Consumer<String> tracer) {
        Timeline timeline = new Timeline(seed, tracer);
        if (tracer != null) {
            TraceLogging.sendTo(timeline);
        }
        try {
            return new Simulation(seed, scenario, nodes, timeline).run();
        } finally {
            if (tracer != null) {
                TraceLogging.sendTo(null);
            }
        }
    }

    private Result run() {
        timeline.trace(() -> cluster.shape + " "
                + cluster.machines.stream().map(machine -> machine.hosts).toList());
        cluster.start();
        settle();
        if (timeline.violation() == null) {
            strikeAndAudit();
        }
        return new Result(
                seed,
                timeline.violation(),
                timeline.knownBug(),
                timeline.eventCount(),
                timeline.now(),
                weather.storms().size(),
                workload.started(),
                workload.succeeded());
    }

    private void strikeAndAudit() {
        workload.begin(cluster);
        boolean hasBank = scenario == Scenario.TRANSFERS || scenario == Scenario.FAULTS_MEET_COMMITS;
        if (hasBank) {
            bank.begin(cluster, weather);
            workload.burstWith(bank::burst);
        } else if (scenario == Scenario.SUBMISSIONS) {
            bank.open(cluster, weather);
            errands.begin(cluster);
            workload.burstWith(errands::burst);
        }
        if (timeline.chance(0.7)) {
            // In the other runs, the faults meet objects that are being made.
            workload.audit();
        }
        scenario.script.accept(new Scripts(cluster, faults, workload));
        await(
                faults::areOver,
                FAULTS_LIMIT_NANOS,
                () -> "an operator's command is never answered: " + cluster.whyNotReady());
        settle();
        workload.stop();
        finishPlans();
        workload.audit();
        finishPlans();
        if (hasBank && timeline.violation() == null) {
            bank.close(cluster, DRAIN_LIMIT_NANOS);
        } else if (scenario == Scenario.SUBMISSIONS && timeline.violation() == null) {
            errands.close(cluster, DRAIN_LIMIT_NANOS);
        }
        if (timeline.violation() == null) {
            causality.afterAudit();
            NoGuestIsLeft.await(cluster);
        }
    }

    private void settle() {
        await(
                weather::isSettled,
                READY_LIMIT_NANOS,
                () -> "the cluster is not ready after 60 s: " + cluster.whyNotReady());
    }

    /** Each taker is offered permits, so one that still waits has lost a notification (P8). */
    private void finishPlans() {
        if (!timeline.runUntil(workload::isIdle, DRAIN_LIMIT_NANOS) && timeline.violation() == null) {
            cluster.hosts.stream().map(Host::process).filter(Objects::nonNull).forEach(SimProcess::traceThreads);
            boolean waits = workload.live().stream().anyMatch(Plan::waits);
            timeline.fail(
                    waits ? "P8" : "Progress",
                    "these plans never end: "
                            + workload.live().stream().limit(10).toList());
        }
    }

    private void await(BooleanSupplier condition, long limitNanos, Supplier<String> otherwise) {
        if (!timeline.runUntil(condition, limitNanos) && timeline.violation() == null) {
            timeline.fail("Progress", otherwise.get());
        }
    }
}
