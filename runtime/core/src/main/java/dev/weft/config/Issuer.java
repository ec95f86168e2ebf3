package dev.weft.config;

import dev.weft.model.Address;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a new cluster's credentials. The only class that loads Bouncy Castle. */
final class Issuer {
    // Valid at any date, so that neither age nor a wrong wall clock cuts a member off.
    private static final Instant FROM = Instant.EPOCH;
    private static final Instant UNTIL = Instant.parse("9999-12-31T23:59:59Z");

    private Issuer() {}

    static Credentials issue(UUID cluster, List<Address> controllers) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair authorityKeys = generator.generateKeyPair();
            KeyPair memberKeys = generator.generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
            X500Name issuer = new X500Name("CN=Weft authority " + cluster);
            byte[] authority = certificate(issuer, authorityKeys, 1, issuer, authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                    .build(signer)
                    .getEncoded();
            byte[] member = certificate(issuer, authorityKeys, 2, new X500Name("CN=Weft member " + cluster), memberKeys)
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.subjectAlternativeName, false, names(controllers))
                    .build(signer)
                    .getEncoded();
            return new Credentials(
                    randomHex(),
                    pem("CERTIFICATE", authority),
                    pem("CERTIFICATE", member),
                    pem("PRIVATE KEY", memberKeys.getPrivate().getEncoded()));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
        }
    }

    static String randomHex() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Strict verifiers, such as Python's, refuse a certificate without the identifiers of both keys. */
    private static X509v3CertificateBuilder certificate(
            X500Name issuer, KeyPair issuerKeys, int serial, X500Name subject, KeyPair keys)
            throws GeneralSecurityException, IOException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        BigInteger.valueOf(serial),
                        Date.from(FROM),
                        Date.from(UNTIL),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
    }

    private static GeneralNames names(List<Address> controllers) {
        return new GeneralNames(controllers.stream()
                .map(address -> address.host().replaceAll("[\\[\\]]", ""))
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static String pem(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----";
    }
}
