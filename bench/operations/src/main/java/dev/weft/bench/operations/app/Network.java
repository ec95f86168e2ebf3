package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import org.jgrapht.graph.DefaultDirectedWeightedGraph;
import org.jgrapht.graph.DefaultWeightedEdge;

/** A large state that is not plain: a JGraphT graph of 13,000 places and 39,000 roads. */
@Shared
public class Network {
    private static final int PLACES = 13_000;

    private final DefaultDirectedWeightedGraph<Integer, DefaultWeightedEdge> roads =
            new DefaultDirectedWeightedGraph<>(DefaultWeightedEdge.class);

    public Network() {
        for (int place = 0; place < PLACES; place++) {
            roads.addVertex(place);
        }
        for (int place = 0; place < PLACES; place++) {
            for (int step : new int[] {1, 7, 113}) {
                roads.addEdge(place, (place + step) % PLACES);
            }
        }
    }

    public synchronized double weight(int from, int to) {
        return roads.getEdgeWeight(roads.getEdge(from, to));
    }

    static Times reads() throws Exception {
        Network network = Weft.get(Network.class, "one");
        return Times.warm(() -> Orders.check(network.weight(0, 1) == 1, "a weight"));
    }
}
