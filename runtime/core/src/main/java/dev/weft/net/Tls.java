package dev.weft.net;

import dev.weft.config.Credentials;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS 1.3 that trusts only the cluster's own authority. It is BoringSSL's: a new node shakes hands with every
 * other, and the JDK's public-key code is too slow for that until it has been compiled.
 */
final class Tls {
    private final SslContext dialling;
    private final SslContext listening;

    Tls(Credentials credentials) {
        var key = credentials.privateKey();
        var certificate = credentials.certificate();
        // The certificate says "a process of this cluster", whatever its host.
        dialling = build(
                SslContextBuilder.forClient().keyManager(key, certificate).endpointIdentificationAlgorithm(null),
                credentials);
        listening = build(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE), credentials);
    }

    SSLEngine newEngine(boolean dialler) {
        return (dialler ? dialling : listening).newEngine(UnpooledByteBufAllocator.DEFAULT);
    }

    private static SslContext build(SslContextBuilder builder, Credentials credentials) {
        try {
            return builder.sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .trustManager(credentials.authorities())
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("the cluster's key and certificates are not usable for TLS 1.3", e);
        }
    }
}
