package dev.weft.net;

import dev.weft.config.ClusterConfig;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Proves both ways that the other end knows the cluster's secret.
 *
 * <pre>
 * dialler:  greeting
 * listener: greeting, proof
 * dialler:  proof, frames...
 *
 * greeting = "WEFT", wire version (4 bytes), cluster id (16), nonce (16)
 * proof    = HMAC-SHA256(secret, who proves, dialler's greeting, listener's greeting, sockets)
 * sockets  = the dialler's address and port, then the listener's; empty inside TLS
 * </pre>
 *
 * Without TLS the frames are not protected, so a proof holds only for one connection: whoever takes a dead member's port
 * cannot pass the handshake on to a live member and then speak for the dialler. Inside TLS the sockets are left out,
 * since a network may translate them.
 *
 * <p>Every part has a fixed size, so a stranger cannot make this end keep more than one read. A listener that refuses a
 * greeting still sends its own, so that the dialler can name the difference.
 */
final class Handshake {
    /** It rises only with a release that cannot be rolled in. Any other change to a message takes a new level of the cluster. */
    static final int WIRE_VERSION = 8;

    private static final int MAGIC = 0x57454654;
    private static final int NONCE_BYTES = 16;
    private static final int GREETING_BYTES = 24 + NONCE_BYTES;
    private static final int PROOF_BYTES = 32;

    /** What all of a network's handshakes share. Used only in the loop's turn. */
    static final class Keys {
        private final UUID cluster;
        private final SecureRandom random = new SecureRandom();

        /** This end proves the first, and takes a proof of any. */
        private final List<Mac> macs;

        Keys(ClusterConfig config) {
            cluster = config.id();
            macs = config.credentials().acceptedSecrets().stream()
                    .map(Keys::macOf)
                    .toList();
        }

        private static Mac macOf(byte[] secret) {
            try {
                Mac mac = Mac.getInstance("HmacSHA256");
                mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
                return mac;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every JDK has HmacSHA256", e);
            }
        }
    }

    /** The other end is not a process of this cluster and wire version. The message says what to do. */
    static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        Refusal(String reason) {
            super(reason);
        }
    }

    private final Keys keys;
    private final boolean dialler;
    private final ByteStream stream;
    private final byte[] ours = new byte[GREETING_BYTES];
    private byte[] theirs = new byte[GREETING_BYTES];
    private final byte[] sockets;
    private boolean greeted;

    /** {@code ends} are the dialler's socket and the listener's, or none if TLS protects the stream. */
    Handshake(Keys keys, boolean dialler, List<InetSocketAddress> ends, ByteStream stream) {
        this.sockets = sockets(ends);
        this.keys = keys;
        this.dialler = dialler;
        this.stream = stream;
        byte[] nonce = new byte[NONCE_BYTES];
        keys.random.nextBytes(nonce);
        ByteBuffer.wrap(ours)
                .putInt(MAGIC)
                .putInt(WIRE_VERSION)
                .putLong(keys.cluster.getMostSignificantBits())
                .putLong(keys.cluster.getLeastSignificantBits())
                .put(nonce);
    }

    void start() throws IOException {
        if (dialler) {
            stream.write(ours, ours.length);
        }
    }

    /** Takes the parts that have arrived whole, and returns whether the handshake has succeeded. */
    boolean read(In in) throws IOException {
        if (!greeted) {
            readGreeting(in);
        }
        if (!greeted || in.remaining() < PROOF_BYTES) {
            return false;
        }
        readProof(in.raw(PROOF_BYTES));
        return true;
    }

    private void readGreeting(In in) throws IOException {
        if (in.remaining() >= Integer.BYTES && ByteBuffer.wrap(in.array()).getInt(in.position()) != MAGIC) {
            throw new Refusal("the other end does not speak Weft's protocol; check the address");
        }
        if (in.remaining() < GREETING_BYTES) {
            return;
        }
        theirs = in.raw(GREETING_BYTES);
        greeted = true;
        String difference = difference();
        if (!dialler) {
            Out answer = new Out().raw(ours, 0, GREETING_BYTES);
            if (difference == null) {
                answer.raw(proof(keys.macs.getFirst(), false), 0, PROOF_BYTES);
            }
            stream.write(answer.array(), answer.size());
        }
        if (difference != null) {
            throw new Refusal(difference);
        }
    }

    private @Nullable String difference() {
        ByteBuffer greeting = ByteBuffer.wrap(theirs).position(Integer.BYTES);
        int version = greeting.getInt();
        UUID cluster = new UUID(greeting.getLong(), greeting.getLong());
        if (version != WIRE_VERSION) {
            return "the other end speaks wire version " + version + " and this process " + WIRE_VERSION
                    + "; these releases of Weft cannot run together, so stop every process and client, and start them on one";
        }
        if (!cluster.equals(keys.cluster)) {
            return "the other end belongs to cluster " + cluster + " and this process to " + keys.cluster
                    + "; check the address and the cluster's folder";
        }
        return null;
    }

    private void readProof(byte[] proof) throws IOException {
        if (keys.macs.stream().noneMatch(mac -> MessageDigest.isEqual(proof, proof(mac, !dialler)))) {
            throw new Refusal(
                    "the other end has a different secret, or a proxy on loopback stands between; give both the same"
                            + " cluster folder, and connect them directly");
        }
        if (dialler) {
            stream.write(proof(keys.macs.getFirst(), true), PROOF_BYTES);
        }
    }

    private byte[] proof(Mac mac, boolean ofDialler) {
        mac.update((byte) (ofDialler ? 1 : 0));
        mac.update(dialler ? ours : theirs);
        mac.update(dialler ? theirs : ours);
        return mac.doFinal(sockets);
    }

    private static byte[] sockets(List<InetSocketAddress> ends) {
        Out out = new Out();
        for (InetSocketAddress socket : ends) {
            byte[] host = socket.getAddress().getAddress();
            out.raw(host, 0, host.length).i32(socket.getPort());
        }
        return out.toBytes();
    }
}
