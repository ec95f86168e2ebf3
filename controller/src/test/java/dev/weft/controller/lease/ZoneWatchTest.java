package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.quorum.Peers;
import dev.weft.placement.Location;
import dev.weft.placement.Placer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneWatchTest {
    @Test
    void theControllersMayGatherInTheLastZoneThatIsLeft() {
        Placer placer = new Placer(8, 3);
        for (int node = 1; node <= 3; node++) {
            placer.joined(node, "n" + node, new Location("m" + node, "z" + node), "", new byte[0]);
        }
        World.Host host = new World(1).new Host("c", "m1");
        ZoneWatch watch = new ZoneWatch(new Peers(0, List.of(host.address), host), new Horizons(), "z1");

        placer.evicted(3);
        placer.commit(4);
        assertThat(watch.refusal(placer.layout())).contains("a majority of the controllers would be in zone z1");
        placer.evicted(2);
        placer.commit(5);
        assertThat(watch.refusal(placer.layout())).isNull();
    }
}
