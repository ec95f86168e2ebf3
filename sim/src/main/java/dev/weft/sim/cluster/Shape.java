package dev.weft.sim.cluster;

import dev.weft.sim.world.Timeline;

/** The size of a simulated cluster. Controllers and clients share the nodes' machines. */
public record Shape(int machines, int nodes, int clients, int controllers, int shards, int zones) {
    public static Shape random(Timeline timeline) {
        int machines = timeline.random.nextInt(3, 6);
        int controllers = machines == 5 && timeline.chance(0.3) ? 5 : 3;
        return new Shape(
                machines, machines + timeline.random.nextInt(3), 2, controllers, timeline.random.nextInt(3, 9), 0);
    }

    /** Four nodes to a machine, as Kestrel has them. */
    public static Shape large(int nodes) {
        return new Shape(Math.max(3, nodes / 4), nodes, 2, 3, 4 * nodes, 0);
    }

    /** Three or four zones, which need not be of one size. */
    public static Shape zoned(Timeline timeline) {
        int machines = timeline.random.nextInt(5, 8);
        return new Shape(
                machines,
                machines + timeline.random.nextInt(3),
                2,
                3,
                timeline.random.nextInt(6, 12),
                timeline.random.nextInt(3, 5));
    }
}
