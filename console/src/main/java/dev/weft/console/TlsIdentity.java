package dev.weft.console;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;

/** A certificate and a key that have been shown to work together. */
record TlsIdentity(SslContext context, Instant expiry) {
    /** The extended key usages serverAuth and any. */
    private static final List<String> SERVER_USES = List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

    /** Takes the contents of the files. The message of a failure names the file and the fix. */
    static TlsIdentity of(ConsoleServer.TlsFiles files, byte[] chain, byte[] key, Instant now) throws IOException {
        X509Certificate certificate = serverCertificate(files, chain);
        Instant start = certificate.getNotBefore().toInstant();
        Instant expiry = certificate.getNotAfter().toInstant();
        if (now.isAfter(expiry)) {
            throw new IOException(files.certificate() + " expired at " + expiry + "; renew it");
        } else if (now.isBefore(start)) {
            throw new IOException(
                    files.certificate() + " is not valid until " + start + "; check this machine's clock");
        }
        SslContextBuilder builder;
        try {
            builder = SslContextBuilder.forServer(new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    "cannot read " + files.key() + " with " + files.certificate() + " (" + e.getMessage()
                            + "); give both in PEM, and the key without a passphrase",
                    e);
        }
        try {
            SslContext context = builder.sslProvider(SslProvider.JDK).build();
            shakeHands(context, certificate);
            return new TlsIdentity(context, expiry);
        } catch (DecoderException | SSLException e) {
            throw new IOException(
                    "no client could connect with " + files.certificate() + " and " + files.key() + " ("
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                            + "); the key must be that of the chain's first certificate, and each issuer must follow what it signed",
                    e);
        }
    }

    private static X509Certificate serverCertificate(ConsoleServer.TlsFiles files, byte[] chain) throws IOException {
        // The key may come first in the same file.
        int from = Math.max(0, new String(chain, StandardCharsets.ISO_8859_1).indexOf("-----BEGIN CERTIFICATE"));
        try {
            X509Certificate first = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(chain, from, chain.length - from));
            List<String> uses = first.getExtendedKeyUsage();
            if (uses != null && Collections.disjoint(uses, SERVER_USES)) {
                throw new IOException(
                        files.certificate() + " is not for servers; have it issued with the usage serverAuth");
            }
            return first;
        } catch (CertificateException e) {
            throw new IOException(
                    files.certificate() + " has no certificate (" + e.getMessage() + "); give a chain in PEM", e);
        }
    }

    /** A handshake in memory fails for whatever would fail every real one, such as another certificate's key. */
    private static void shakeHands(SslContext context, X509Certificate certificate) throws IOException {
        SslContext trusting = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate)
                .endpointIdentificationAlgorithm(null)
                .build();
        EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(trusting.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                deliver(client, server);
                deliver(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes; (bytes = from.readOutbound()) != null; ) {
            to.writeInbound(bytes);
        }
    }
}
