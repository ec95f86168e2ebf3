package dev.weft.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerAddressesTest {
    @ParameterizedTest
    @CsvSource({
        "10.0.0.1, 10.0.0.1:7400",
        "Ctl-1.Example.com:17400, ctl-1.example.com:17400",
        "3f4a9c, 3f4a9c:7400",
        "[fd00::1], [fd00::1]:7400",
        "[::1]:17400, [::1]:17400"
    })
    void whatPassesIsAHostInAUri(String given, String expected) {
        Address address = ControllerAddresses.parse(List.of(given)).getFirst();

        assertThat(address).hasToString(expected);
        assertThat(URI.create("weft://" + address).getHost()).isEqualTo(address.host());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "weft_ctl_1",
                "ctl-1.x.",
                "::1:17400",
                "fd00::1",
                "[fe80::1%eth0]",
                "[1::2::3]",
                "[10.0.0.1]",
                "ctl.1x",
                "-ctl",
                "a..b",
                "a b",
                "bücher",
                "",
                "http://ctl",
                "10.0.0.256",
                "010.0.0.1",
                "127.1",
                "7400",
                "0.0.0.0",
                "[::]",
                "224.0.0.1",
                "ctl:0",
                "ctl:70000",
                "ctl:",
                "127.0.0.1,10.0.0.1",
                "localhost,10.0.0.1"
            })
    void whatCouldNeverElectALeaderIsRefused(String given) {
        assertThatThrownBy(() -> ControllerAddresses.parse(List.of(given.split(",", -1))))
                .isInstanceOf(UserError.class);
    }
}
