package dev.weft.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ResolverTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");

    private Optional<InetAddress> answer = Optional.of(FIRST);
    private boolean hangs;
    private int lookups;
    private long seconds;
    private final Resolver resolver = new Resolver(_ -> answer, this::lookUp, () -> TimeUnit.SECONDS.toNanos(seconds));

    private void lookUp(Runnable lookup) {
        lookups++;
        if (!hangs) {
            lookup.run();
        }
    }

    private Optional<InetAddress> resolve() throws Exception {
        return resolver.resolve("host").get();
    }

    @BeforeEach
    void stayConnectedForAnHour() throws Exception {
        assertThat(resolve()).contains(FIRST);
        seconds += 3_600;
    }

    @Test
    void theLastAddressServesFor30SecondsFromTheFirstFailure() throws Exception {
        answer = Optional.empty();
        for (long end = seconds + 30; seconds < end; seconds++) {
            assertThat(resolve()).contains(FIRST);
        }
        assertThat(resolve()).isEmpty();
    }

    @Test
    void andAgainInALaterOutage() throws Exception {
        answer = Optional.empty();
        assertThat(resolve()).contains(FIRST);
        seconds += 32;
        assertThat(resolve()).contains(FIRST);
    }

    @Test
    void alsoIfTheNameServerIsSilent() throws Exception {
        hangs = true;
        assertThat(resolve()).contains(FIRST);
        assertThat(resolve()).contains(FIRST);
        assertThat(lookups).isEqualTo(2);
    }

    @Test
    void aNewAddressIsUsedAtOnce() throws Exception {
        answer = Optional.of(SECOND);
        assertThat(resolve()).contains(SECOND);
    }
}
