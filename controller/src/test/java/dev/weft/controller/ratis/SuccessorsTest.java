package dev.weft.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.Test;

class SuccessorsTest {
    @Test
    void aPeerThatIsDownIsPassedOverAndOneThatAgreesInVainIsNotAlwaysAsked() {
        Successors successors = new Successors();
        List<String> agreed = new ArrayList<>();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(successors.anyAgrees(List.of("down", "stalled", "sound"), peer -> {
                        if (peer.equals("down")) {
                            throw Status.UNAVAILABLE.asRuntimeException();
                        }
                        return agreed.add(peer);
                    }))
                    .isTrue();
        }
        assertThat(agreed).contains("sound");
    }
}
