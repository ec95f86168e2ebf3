package dev.weft.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aReservedPortIsFreeToListenOnButNotForAnotherLauncher() throws IOException {
        try (Ports other = new Ports()) {
            int port;
            try (Ports ports = new Ports()) {
                port = ports.reserveAny();
                assertThat(other.tryReserve(port)).isFalse();
                try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Ports.HOST))) {
                    assertThat(ports.tryReserve(port)).isFalse();
                }
            }
            assertThat(other.tryReserve(port)).isTrue();
        }
    }
}
