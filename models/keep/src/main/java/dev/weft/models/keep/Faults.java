package dev.weft.models.keep;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.protocol.Member;
import dev.weft.models.keep.protocol.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Kills, power cuts, wrongful evictions, moves and bad disks. */
final class Faults {
    /** The shards that have had two copies on damaged disks at once. */
    final BitSet unsound = new BitSet();

    private final World world;
    private final Scenario scenario;
    private final List<Log[][]> oldDisks = new ArrayList<>();

    Faults(World world, Scenario scenario) {
        this.world = world;
        this.scenario = scenario;
        copyDisks();
    }

    void copyDisks() {
        oldDisks.add(Arrays.stream(world.disks).map(Log[]::clone).toArray(Log[][]::new));
    }

    void strike() {
        int node = world.random.nextInt(world.nodes);
        world.count("faults");
        switch (world.random.nextInt(16)) {
            case 0, 1, 2, 3 -> {
                world.kill(node);
                world.controllers.evict(node);
            }
            case 4 -> world.kill(node);
            case 5, 6 -> loseZone(world.zone(node));
            case 7 -> world.nodesIn(world.zone(node)).forEach(world::kill);
            case 8 -> cutAllPower();
            case 9 -> world.controllers.evict(node);
            case 10, 11 -> pauseAndEvict(node);
            case 12 -> world.controllers.breakOff(world.random.nextInt(world.shards));
            case 13 -> world.clearing.changeLeader();
            default -> {
                if (scenario == Scenario.ASSUMED && !world.judge.diskDamaged) {
                    damage(world.zone(node), world.chance(.3));
                }
            }
        }
    }

    private void pauseAndEvict(int node) {
        Member member = world.running(node);
        if (member != null) {
            member.delays.pause();
        }
        world.controllers.evict(node);
    }

    void cutAllPower() {
        IntStream.range(0, world.nodes).forEach(world::kill);
        world.clearing.changeLeader();
        world.count("power cuts of everything");
    }

    void loseZone(int zone) {
        world.nodesIn(zone).forEach(world::kill);
        world.nodesIn(zone).forEach(world.controllers::evict);
    }

    /** Goes beyond the assumptions, with a crash of some other node or of all. */
    void damageTwoZones() {
        int first = world.random.nextInt(world.zones);
        List<Integer> zones = List.of(first, (first + 1) % world.zones);
        for (int shard = 0; shard < world.shards; shard++) {
            Entry entry = world.view().entry(shard);
            unsound.set(
                    shard,
                    zones.stream()
                                    .flatMap(zone -> world.nodesIn(zone).stream())
                                    .filter(entry::involves)
                                    .count()
                            > 1);
        }
        for (int zone : zones) {
            damage(zone, scenario != Scenario.TWO_OLD_DISKS);
            loseZone(zone);
        }
        if (world.chance(.5)) {
            cutAllPower();
        } else {
            world.kill(world.random.nextInt(world.nodes));
        }
        if (scenario == Scenario.TWO_ZONES_GIVEN_UP) {
            world.controllers.acceptDataLoss();
        }
    }

    private void damage(int zone, boolean empty) {
        Log[][] old = oldDisks.get(Math.max(0, oldDisks.size() - 1 - world.random.nextInt(4)));
        for (int node : world.nodesIn(zone)) {
            world.kill(node);
            Arrays.setAll(world.disks[node], shard -> empty ? Log.EMPTY : old[node][shard]);
        }
        world.judge.diskDamaged = true;
        world.count("zones with old or empty disks");
    }
}
