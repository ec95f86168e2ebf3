package dev.weft.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import org.junit.jupiter.api.Test;

class ReasonsTest {
    @Test
    void aBrokenConnectionIsExplainedWithoutClassesOrSystemCalls() {
        Epoll.ensureAvailability();
        assertThat(NettyConnection.inWords(Errors.newIOException("recvAddress", Errors.ERRNO_ECONNRESET_NEGATIVE)))
                .isEqualTo("the connection failed: Connection reset by peer");
    }
}
