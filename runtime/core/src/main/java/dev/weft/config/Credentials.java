package dev.weft.config;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;

/**
 * What proves that a process belongs to the cluster. All processes share one certificate, good for both ends of a
 * connection. It names the controllers' hosts, for clients that check host names.
 *
 * @param secretHex the secret that every connection proves it knows
 * @param authorityPem the only certificate to trust; its key was discarded once it had signed {@code certificatePem}
 * @param keyPem the PKCS #8 key of {@code certificatePem}
 */
public record Credentials(String secretHex, String authorityPem, String certificatePem, String keyPem) {
    public byte[] secret() {
        return HexFormat.of().parseHex(secretHex);
    }

    public X509Certificate authority() {
        return parse(authorityPem);
    }

    public X509Certificate certificate() {
        return parse(certificatePem);
    }

    public PrivateKey privateKey() {
        byte[] der = Base64.getMimeDecoder().decode(keyPem.replaceAll("-----[A-Z ]+-----", ""));
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
        } catch (GeneralSecurityException e) {
            throw new ConfigException("the cluster's private key is not an EC key in PKCS #8", e);
        }
    }

    private static X509Certificate parse(String pem) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));
        } catch (CertificateException e) {
            throw new ConfigException("the cluster's certificate is not X.509 in PEM", e);
        }
    }

    /** Shows nothing, so that logging a configuration leaks nothing. */
    @Override
    public String toString() {
        return "Credentials[hidden]";
    }
}
