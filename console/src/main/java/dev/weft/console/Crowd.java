package dev.weft.console;

import dev.weft.net.Descriptors;

/**
 * Keeps all connections together within the {@link HttpLimits}. Room is made by closing the connection that has kept the
 * console waiting for longest, so nobody waits for a slow caller. One that takes little memory is not closed for memory.
 * A caller without a token never displaces one that has shown it. It is used only on the listener's thread.
 */
final class Crowd {
    final HttpLimits limits;

    private final Ration<HttpConnection> strangers;
    private final Ration<HttpConnection> trusted;
    private int connections;
    private long servedBytes;

    Crowd(HttpLimits limits) {
        this.limits = limits;
        strangers = new Ration<>(limits.bytes(), HttpConnection::abort);
        trusted = new Ration<>(limits.bytes(), HttpConnection::abort);
    }

    /** Whether there is room for a new connection. It counts until it is {@link #closed}, either way. */
    boolean opened() {
        connections++;
        boolean fits = connections <= limits.connections()
                && strangers.holders() < Descriptors.forHandshakes(limits.connections());
        return fits || strangers.takeFromOldest();
    }

    void closed(HttpConnection connection) {
        connections--;
        stopWaitingFor(connection);
    }

    /** The console waits for the caller to send or to read, and keeps that many more bytes meanwhile. */
    void waitFor(HttpConnection connection, long bytes) {
        if (!connection.isTrusted()) {
            strangers.take(connection, bytes);
        } else if (bytes > 0) {
            trusted.take(connection, bytes);
        }
    }

    void stopWaitingFor(HttpConnection connection) {
        strangers.giveBack(connection);
        trusted.giveBack(connection);
    }

    /** Whether a handler may have a body of that size. If so, it counts until it is {@link #served}. */
    boolean serve(int bodyBytes) {
        if (bodyBytes > HttpLimits.SMALL_BODY_BYTES && servedBytes > limits.bytes()) {
            return false;
        }
        servedBytes += bodyBytes;
        return true;
    }

    void served(int bodyBytes) {
        servedBytes -= bodyBytes;
    }
}
