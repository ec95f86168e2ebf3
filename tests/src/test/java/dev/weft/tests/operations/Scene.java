package dev.weft.tests.operations;

import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.util.List;

/** One of the {@link Scenes}, running: the nodes of its three yards, and its threads. */
record Scene(Command client, List<String> nodes, List<String> threads) implements AutoCloseable {
    static Scene play(TestCluster cluster, String scene, String name) throws InterruptedException {
        Command client = cluster.run(Scenes.class, scene, name);
        List<String> words = List.of(
                client.awaitLine(Scenes.SET).substring(Scenes.SET.length()).split(" ", -1));
        return new Scene(client, words.subList(0, 3), words.subList(3, words.size()));
    }

    String thread() {
        return threads.getFirst();
    }

    @Override
    public void close() {
        client.close();
    }
}
