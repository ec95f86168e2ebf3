/**
 * Authenticated connections that carry frames. Protocols see only {@link dev.weft.net.Network}. The real one is {@link
 * dev.weft.net.NettyNetwork}; a connection's pipeline is TLS (off loopback), {@code Handshake}, then {@code FrameReader}.
 */
package dev.weft.net;
