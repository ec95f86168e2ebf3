package dev.weft.bench.operations;

import dev.weft.bench.operations.app.BesideSolvers;
import dev.weft.bench.operations.app.HotKey;
import dev.weft.bench.operations.app.LargeObjects;
import dev.weft.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Loads in which a call could cost far more than what it touches. Each is timed beside the same load without that cause. */
final class Cliffs {
    private Cliffs() {}

    static void largeObjects(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            client.ask("large 10 CHANGE 6");
            client.ask("large 10000 CHANGE 6");
            for (LargeObjects.Shape shape : LargeObjects.Shape.values()) {
                for (int entries : List.of(10, 100_000)) {
                    Lab.print(
                            nameOf(shape) + ", " + entries + " entries",
                            client.ask("large " + entries + " " + shape + " 3"));
                }
            }
            Lab.print("change, 1000000 entries", client.ask("large 1000000 CHANGE 9"));
        }
    }

    static void hotKey(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            client.ask("hot-key 9 PLAIN");
            client.ask("hot-key 9 ATOMIC");
            for (HotKey.Way way : HotKey.Way.values()) {
                Lab.print("hot key, " + nameOf(way), client.ask("hot-key 5 " + way));
            }
        }
    }

    static void besideSolvers(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            client.ask("beside-solvers 15 NONE");
            for (BesideSolvers.Loops loops : BesideSolvers.Loops.values()) {
                Lab.print("beside solvers, " + nameOf(loops), client.ask("beside-solvers 12 " + loops));
            }
        }
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
