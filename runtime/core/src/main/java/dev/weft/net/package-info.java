/**
 * Authenticated connections that carry frames. Protocols see only {@link dev.weft.net.Network}. The real one is {@link
 * dev.weft.net.NettyNetwork}; bytes go from a {@code TcpSocket} through a {@code ByteStream} (TLS, off
 * loopback) to the {@code Handshake}, and after that to the frames of a {@code NettyConnection}.
 */
package dev.weft.net;
