package dev.weft.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.config.ClusterConfig;
import dev.weft.config.Credentials;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.JdkSslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may stay connected to a controller's log. */
class LogPortTest {
    private static final String HOST = "127.0.0.1";

    /** Less than the 10 s after which Netty gives up on a handshake by itself. */
    private static final int READ_MILLIS = 5_000;

    private final Credentials credentials =
            ClusterConfig.create(List.of(new Address(HOST, 1)), 1).credentials();
    private final List<Socket> sockets = new ArrayList<>();
    private RaftServer server;

    @BeforeEach
    void listen(@TempDir Path folder) throws IOException {
        RaftPeerId instance = RaftPeerId.valueOf("instance");
        server = RaftServer.newBuilder()
                .setServerId(instance)
                .setProperties(RatisSettings.properties(HOST, 0, folder, 1))
                .setParameters(RatisSettings.parameters(credentials, new RequestFilter(instance, () -> false)))
                .setStateMachine(new BaseStateMachine())
                .build();
        server.start();
    }

    @AfterEach
    void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void theOldestUnfinishedHandshakesGiveWayAndControllersStay() throws IOException {
        Socket earlier = shakeHands(true);
        assertThat(earlier.getInputStream().read()).isNotNegative();
        Socket idle = connect();
        for (int i = 0; i < 300; i++) {
            connect();
        }

        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertThat(shakeHands(true).getInputStream().read()).isNotNegative();
        earlier.setSoTimeout(100);
        assertThatThrownBy(earlier.getInputStream()::readAllBytes).isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void aCallerWithNoCertificateIsRefused() {
        assertThatThrownBy(() -> shakeHands(false).getInputStream().readNBytes(1))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                server.getServerRpc().getInetSocketAddress().getPort());
        sockets.add(socket);
        socket.setSoTimeout(READ_MILLIS);
        return socket;
    }

    /** The server speaks first once it has accepted the caller. */
    private Socket shakeHands(boolean withCertificate) throws IOException {
        SslContextBuilder builder =
                SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(credentials.authority());
        if (withCertificate) {
            builder.keyManager(credentials.privateKey(), credentials.certificate());
        }
        SSLSocket socket = (SSLSocket)
                ((JdkSslContext) builder.build()).context().getSocketFactory().createSocket(connect(), HOST, 0, true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }
}
