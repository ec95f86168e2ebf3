package dev.weft.bench.operations.app;

import com.graphhopper.jsprit.core.algorithm.box.Jsprit;
import com.graphhopper.jsprit.core.problem.Location;
import com.graphhopper.jsprit.core.problem.VehicleRoutingProblem;
import com.graphhopper.jsprit.core.problem.job.Service;
import com.graphhopper.jsprit.core.problem.vehicle.VehicleImpl;
import com.graphhopper.jsprit.core.problem.vehicle.VehicleTypeImpl;
import com.graphhopper.jsprit.core.util.Solutions;
import dev.weft.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jgrapht.alg.flow.PushRelabelMFImpl;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.SimpleWeightedGraph;

/** Runs real libraries under its monitor. Their threads never touch its state. */
@Shared
public class Depot {
    private static final int PLANS = 10_000;
    private static final int ORDERS = 100;
    private static final int PLACES = 3_000;

    public enum Job {
        JSPRIT,
        JSPRIT_ON_FOUR_THREADS,
        JSPRIT_ON_FOUR_AFTER_A_READ,
        JGRAPHT
    }

    private final List<String> history = new ArrayList<>();

    public Depot() {
        for (int i = 0; i < PLANS; i++) {
            history.add("plan " + i);
        }
    }

    /** The nanoseconds of one run, and its answer. */
    public synchronized String run(Job job) {
        if (job == Job.JSPRIT_ON_FOUR_AFTER_A_READ) {
            Orders.check(history.stream().noneMatch(String::isEmpty), "the history");
        }
        long start = System.nanoTime();
        long answer = job == Job.JGRAPHT ? network() : tours(job == Job.JSPRIT ? 1 : 4);
        return (System.nanoTime() - start) + " " + answer;
    }

    /** The orders on the best tours. Which tours those are depends on identity hashes and on the threads' timing. */
    private static long tours(int threads) {
        Random random = new Random(7);
        var problem = VehicleRoutingProblem.Builder.newInstance();
        problem.addVehicle(VehicleImpl.Builder.newInstance("truck")
                .setStartLocation(Location.newInstance(50, 50))
                .setType(VehicleTypeImpl.Builder.newInstance("type")
                        .addCapacityDimension(0, 200)
                        .build())
                .build());
        for (int i = 0; i < ORDERS; i++) {
            problem.addJob(Service.Builder.newInstance("order-" + i)
                    .addSizeDimension(0, 10 + random.nextInt(20))
                    .setLocation(Location.newInstance(random.nextInt(100), random.nextInt(100)))
                    .build());
        }
        var solver = Jsprit.Builder.newInstance(problem.build())
                .setRandom(random)
                .setProperty(Jsprit.Parameter.THREADS, String.valueOf(threads))
                .setProperty(Jsprit.Parameter.FAST_REGRET, "true")
                .buildAlgorithm();
        solver.setMaxIterations(30);
        return Solutions.bestOf(solver.searchSolutions()).getRoutes().stream()
                .mapToLong(route -> route.getActivities().size())
                .sum();
    }

    /** Builds a network, and adds up some shortest paths, its least spanning tree and a greatest flow. */
    private static long network() {
        Random random = new Random(3);
        var graph = new SimpleWeightedGraph<Integer, DefaultWeightedEdge>(DefaultWeightedEdge.class);
        for (int i = 0; i < PLACES; i++) {
            graph.addVertex(i);
        }
        for (int i = 0; i < 5 * PLACES; i++) {
            int to = random.nextInt(PLACES);
            DefaultWeightedEdge road = to == i % PLACES ? null : graph.addEdge(i % PLACES, to);
            if (road != null) {
                graph.setEdgeWeight(road, 1 + random.nextInt(100));
            }
        }
        double sum = new KruskalMinimumSpanningTree<>(graph).getSpanningTree().getWeight()
                + new PushRelabelMFImpl<>(graph).getMaximumFlowValue(0, PLACES - 1);
        for (int from = 0; from < 5; from++) {
            sum += new DijkstraShortestPath<>(graph).getPaths(from).getWeight(PLACES - 1);
        }
        return Math.round(sum);
    }
}
