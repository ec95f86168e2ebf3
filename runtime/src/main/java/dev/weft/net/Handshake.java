package dev.weft.net;

import dev.weft.config.ClusterConfig;
import dev.weft.wire.Out;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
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
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the channel
final class Handshake extends ByteToMessageDecoder {
    /** Of everything that members and controllers send each other. */
    static final int WIRE_VERSION = 3;

    private static final int MAGIC = 0x57454654;
    private static final int NONCE_BYTES = 16;
    private static final int GREETING_BYTES = 24 + NONCE_BYTES;
    private static final int PROOF_BYTES = 32;

    /** What all of a network's handshakes share. Used only on the loop's thread. */
    static final class Keys {
        private final UUID cluster;
        private final SecureRandom random = new SecureRandom();
        private final Mac mac;

        Keys(ClusterConfig config) {
            cluster = config.id();
            try {
                mac = Mac.getInstance("HmacSHA256");
                mac.init(new SecretKeySpec(config.credentials().secret(), mac.getAlgorithm()));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every JDK has HmacSHA256", e);
            }
        }
    }

    private final Keys keys;
    private final boolean dialler;
    private final NettyConnection connection;
    private final byte[] ours = new byte[GREETING_BYTES];
    private final byte[] theirs = new byte[GREETING_BYTES];
    private final byte[] sockets;
    private boolean greeted;
    private boolean refused;

    /** {@code plain} is the channel, unless TLS protects it. */
    Handshake(Keys keys, boolean dialler, NettyConnection connection, @Nullable Channel plain) {
        this.sockets = plain == null ? new byte[0] : sockets(plain, dialler);
        this.keys = keys;
        this.dialler = dialler;
        this.connection = connection;
        byte[] nonce = new byte[NONCE_BYTES];
        keys.random.nextBytes(nonce);
        Unpooled.wrappedBuffer(ours)
                .clear()
                .writeInt(MAGIC)
                .writeInt(WIRE_VERSION)
                .writeLong(keys.cluster.getMostSignificantBits())
                .writeLong(keys.cluster.getLeastSignificantBits())
                .writeBytes(nonce);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (dialler) {
            context.writeAndFlush(Unpooled.wrappedBuffer(ours));
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (refused) {
            in.skipBytes(in.readableBytes());
        } else if (!greeted) {
            readGreeting(context, in);
        } else if (in.readableBytes() >= PROOF_BYTES) {
            readProof(context, in);
        }
    }

    private void readGreeting(ChannelHandlerContext context, ByteBuf in) {
        if (in.readableBytes() >= Integer.BYTES && in.getInt(in.readerIndex()) != MAGIC) {
            refuse("the other end does not speak Weft's protocol; check the address");
        } else if (in.readableBytes() >= GREETING_BYTES) {
            in.readBytes(theirs);
            greeted = true;
            String difference = difference();
            if (!dialler) {
                context.writeAndFlush(Unpooled.wrappedBuffer(ours, difference == null ? proof(false) : new byte[0]));
            }
            if (difference != null) {
                refuse(difference);
            }
        }
    }

    private @Nullable String difference() {
        ByteBuf greeting = Unpooled.wrappedBuffer(theirs).skipBytes(Integer.BYTES);
        int version = greeting.readInt();
        UUID cluster = new UUID(greeting.readLong(), greeting.readLong());
        if (version != WIRE_VERSION) {
            return "the other end speaks wire version " + version + " and this process " + WIRE_VERSION
                    + "; run releases of Weft with the same wire version";
        }
        if (!cluster.equals(keys.cluster)) {
            return "the other end belongs to cluster " + cluster + " and this process to " + keys.cluster
                    + "; check the address and the cluster's folder";
        }
        return null;
    }

    private void readProof(ChannelHandlerContext context, ByteBuf in) {
        byte[] proof = new byte[PROOF_BYTES];
        in.readBytes(proof);
        if (!MessageDigest.isEqual(proof, proof(!dialler))) {
            refuse("the other end has a different secret, or a proxy on loopback stands between; give both the same"
                    + " cluster folder, and connect them directly");
            return;
        }
        if (dialler) {
            context.writeAndFlush(Unpooled.wrappedBuffer(proof(true)));
        }
        connection.established();
        context.pipeline().replace(this, "frames", new FrameReader(connection));
    }

    private byte[] proof(boolean ofDialler) {
        keys.mac.update((byte) (ofDialler ? 1 : 0));
        keys.mac.update(dialler ? ours : theirs);
        keys.mac.update(dialler ? theirs : ours);
        return keys.mac.doFinal(sockets);
    }

    private static byte[] sockets(Channel channel, boolean dialler) {
        List<SocketAddress> ends = List.of(channel.localAddress(), channel.remoteAddress());
        Out out = new Out();
        for (SocketAddress end : dialler ? ends : ends.reversed()) {
            InetSocketAddress socket = (InetSocketAddress) end;
            byte[] host = socket.getAddress().getAddress();
            out.raw(host, 0, host.length).i32(socket.getPort());
        }
        return out.toBytes();
    }

    private void refuse(String reason) {
        refused = true;
        connection.broke(Network.MISMATCH + reason);
    }
}
