/**
 * Reliable messages between incarnations, over connections that may break. Protocols see only {@link
 * dev.weft.link.Links}. {@code Wire} has the frames, {@code Outbox} and {@code Inbox} the rules that lose and double
 * nothing, {@code PeerLink} the choice of connection, {@code Trunks} and {@code Dials} what spares and paces handshakes, and {@code Silence} the probing. Nothing here touches a socket
 * or a clock.
 */
package dev.weft.link;
