package dev.weft.models.keep;

import dev.weft.models.keep.protocol.Flaw;
import dev.weft.models.keep.protocol.Member;
import dev.weft.models.keep.protocol.Violation;
import dev.weft.models.keep.protocol.World;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One seed: load with faults, healing, the loss of a zone, and the last judgement. */
final class Run {
    static final String GUEST_LOST = "seeds in which a sound shard lost a shown write";

    private static final int PATIENCE_STEPS = 1_000_000;

    final World world;
    private final Scenario scenario;
    private final Faults faults;

    Run(Scenario scenario, Flaw flaw, long seed) {
        this.scenario = scenario;
        world = new World(seed, flaw, scenario == Scenario.ASSUMED);
        faults = new Faults(world, scenario);
    }

    /** Throws a {@link Violation} if a promise is broken. */
    void run() {
        heal();
        if (scenario == Scenario.ASSUMED) {
            for (int phase = 0; phase < 3; phase++) {
                work(1500, .001);
                heal();
            }
            work(300, 0);
            goOnWithoutAZone();
        } else {
            work(600, 0);
            faults.damageTwoZones();
            work(600, .001);
        }
        heal();
        settle(() -> world.atRest() && world.allServed(), "guests, loans or threads are left for ever");
        world.judge.finish();
        if (scenario != Scenario.ASSUMED
                && world.judge.finishAfterLoss(faults.unsound, scenario != Scenario.TWO_OLD_DISKS)) {
            world.count(GUEST_LOST);
        }
    }

    /** One lost zone stops nothing for long. After a power cut of everything that takes the operator's command, which loses nothing. */
    private void goOnWithoutAZone() {
        int zone = world.random.nextInt(world.zones);
        faults.loseZone(zone);
        if (world.chance(.3)) {
            faults.cutAllPower();
            IntStream.range(0, world.nodes)
                    .filter(node -> world.zone(node) != zone)
                    .forEach(world::start);
            world.judge.diskDamaged = true;
            world.controllers.acceptDataLoss();
        }
        settle(world::allServed, "a shard is not served without one zone");
    }

    private void work(int stepsPerNode, double faultOdds) {
        world.aiming = faultOdds > 0;
        double restartOdds = world.chance(.5) ? .02 : .002;
        double delayOdds = world.chance(.5) ? .06 : .015;
        double heat = 0; // One fault often strikes during the recovery from the last.
        for (int i = 0; i < stepsPerNode * world.nodes; i++) {
            step();
            disturb(world.random.nextInt(world.nodes + 1), restartOdds, delayOdds);
            if (world.chance(.01 / world.nodes)) {
                faults.copyDisks();
                world.judge.diskDamaged &= !world.fullyCopied();
                world.judge.audit();
            }
            if (faultOdds > 0 && world.chance(.01 / world.nodes)) {
                world.controllers.rebalance(world.random.nextInt(world.shards));
            }
            heat *= 1 - .006 / world.nodes;
            if (world.chance((faultOdds + heat) / world.nodes)) {
                faults.strike();
                heat = .006;
            }
        }
    }

    private void disturb(int id, double restartOdds, double delayOdds) {
        Member member = world.running(id);
        if (member == null) {
            if (world.chance(.03)) {
                world.controllers.evict(id);
            } else if (world.chance(restartOdds)) {
                world.start(id);
            }
        } else if (world.chance(.02)) {
            member.threads.offer();
        } else if (world.chance(delayOdds)) {
            member.delays.changeOne();
        }
    }

    private void step() {
        Member member = world.running(world.random.nextInt(world.nodes + 1));
        if (member != null) {
            member.step();
        }
        if (world.chance(.1 / world.nodes)) {
            world.controllers.plan();
            world.clearing.step();
        }
    }

    private void heal() {
        for (int id = 0; id <= world.nodes; id++) {
            Member member = world.running(id);
            if (member == null || member.isEvicted()) {
                world.start(id);
            }
        }
        settle(world::fullyCopied, "a shard is not served and copied after healing");
        world.judge.diskDamaged = false;
    }

    private void settle(BooleanSupplier done, String otherwise) {
        world.calm = true;
        IntStream.rangeClosed(0, world.nodes)
                .mapToObj(world::running)
                .filter(Objects::nonNull)
                .forEach(member -> member.delays.clear());
        for (int i = 1; i % 50 != 0 || !done.getAsBoolean(); i++) {
            step();
            if (i == PATIENCE_STEPS / 20 && scenario != Scenario.ASSUMED) {
                world.controllers.acceptDataLoss();
            } else if (i == PATIENCE_STEPS) {
                throw new Violation(otherwise);
            }
        }
        world.calm = false;
    }
}
