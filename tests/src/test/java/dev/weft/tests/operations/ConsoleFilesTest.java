package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A console that may open fewer files than it takes connections. */
@Tag("long")
class ConsoleFilesTest {
    @Test
    void idleConnectionsGiveWayToACallerWithTheToken() throws Exception {
        List<Path> app = List.of(TestApps.of(ConsoleFilesTest.class));
        List<Socket> idle = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start("ConsoleFilesTest", ClusterSpec.of(1, app))) {
            ProcessBuilder console = Web.command(cluster, app, List.of());
            console.command().addAll(0, List.of("prlimit", "--nofile=1024"));
            try (Web web = Web.launch(cluster, console)) {
                assertThat(web.get("metrics").status()).isEqualTo(200);
                URI url = URI.create(web.url());
                while (idle.size() < 1_100) {
                    idle.add(new Socket(url.getHost(), url.getPort()));
                }
                HttpRequest request = HttpRequest.newBuilder(url.resolve("metrics"))
                        .header("Authorization", "Bearer " + web.token())
                        .timeout(Duration.ofSeconds(10))
                        .build();
                try (HttpClient newcomer = HttpClient.newHttpClient()) {
                    assertThat(newcomer.send(request, HttpResponse.BodyHandlers.discarding())
                                    .statusCode())
                            .isEqualTo(200);
                }
            }
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }
}
