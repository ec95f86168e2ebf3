package dev.weft.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reserves loopback TCP ports for processes that are about to start.
 *
 * <p>A port is reserved by holding the UDP port of the same number: every launcher on the machine sees that, and it
 * ends with its holder. Ports lie outside the range from which the kernel picks for outgoing connections.
 */
public final class Ports implements AutoCloseable {
    public static final String HOST = "127.0.0.1";

    private static final int LOWEST = 10_000;
    private static final int HIGHEST = 65_535;

    private final Map<Integer, DatagramSocket> held = new HashMap<>();
    private final ArrayDeque<Integer> candidates = new ArrayDeque<>();

    /** Returns false if something listens there, or another launcher is about to use it. */
    synchronized boolean tryReserve(int port) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
        try (ServerSocket probe = new ServerSocket()) {
            if (!held.containsKey(port)) {
                held.put(port, new DatagramSocket(address));
            }
            probe.bind(address);
            return true;
        } catch (BindException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int reserveAny() {
        return reserveAnyBut(Set.of());
    }

    synchronized int reserveAnyBut(Set<Integer> avoided) {
        if (candidates.isEmpty()) {
            candidates.addAll(nonEphemeralInRandomOrder());
        }
        for (Integer port; (port = candidates.poll()) != null; ) {
            if (!avoided.contains(port) && !held.containsKey(port) && tryReserve(port)) {
                return port;
            }
        }
        throw new UserError("no port from " + LOWEST + " up is free outside the ephemeral range;"
                + " stop another cluster, or narrow net.ipv4.ip_local_port_range");
    }

    synchronized void release(int port) {
        DatagramSocket reservation = held.remove(port);
        if (reservation != null) {
            reservation.close();
        }
    }

    private static List<Integer> nonEphemeralInRandomOrder() {
        // Read as a stream: the file reports no size, and gives nothing to a second read.
        try (BufferedReader file = Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))) {
            String[] range = file.readLine().strip().split("\\s+", -1);
            int from = Integer.parseInt(range[0]);
            int to = Integer.parseInt(range[1]);
            List<Integer> ports = IntStream.rangeClosed(LOWEST, HIGHEST)
                    .filter(port -> port < from || port > to)
                    .boxed()
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(ports);
            return ports;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        held.values().forEach(DatagramSocket::close);
        held.clear();
    }
}
