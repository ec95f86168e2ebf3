package dev.weft.bench.operations;

import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the kernel has counted for a cluster's nodes.
 *
 * @param sentBytes from node to node, over TCP
 * @param writtenBytes passed to write calls: the log, and a few bytes for each wake-up of a thread
 * @param dirtiedBytes of the page cache, in its own large units
 */
record Traffic(long sentBytes, long writtenBytes, long dirtiedBytes, double cpuSeconds) {
    private static final Pattern SOCKET =
            Pattern.compile("(?m)^\\d+\\s+\\d+\\s+\\S+:(\\d+)\\s+\\S+:(\\d+)\\s+\\S+pid=(\\d+),(.*)$");
    private static final Pattern SENT = Pattern.compile("bytes_sent:(\\d+)");
    private static final Pattern WRITTEN = Pattern.compile("(?m)^wchar: (\\d+)");
    private static final Pattern DIRTIED = Pattern.compile("(?m)^write_bytes: (\\d+)");

    static Traffic of(LocalCluster cluster) throws IOException {
        Set<Long> pids = new HashSet<>();
        long written = 0;
        long dirtied = 0;
        double cpu = 0;
        for (LocalProcess node : Lab.nodes(cluster)) {
            pids.add(node.pid());
            String io = Files.readString(Path.of("/proc/" + node.pid() + "/io"));
            written += number(WRITTEN, io);
            dirtied += number(DIRTIED, io);
            cpu += node.stat().orElseThrow().cpuSeconds();
        }
        return new Traffic(sentAmong(pids), written, dirtied, cpu);
    }

    private static long sentAmong(Set<Long> pids) throws IOException {
        Process ss = new ProcessBuilder("ss", "-tinpHO", "state", "established").start();
        Map<List<String>, Long> sentByPorts = new HashMap<>();
        SOCKET.matcher(new String(ss.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .results()
                .filter(socket -> pids.contains(Long.parseLong(socket.group(3))))
                .forEach(socket ->
                        sentByPorts.put(List.of(socket.group(1), socket.group(2)), number(SENT, socket.group(4))));
        if (sentByPorts.isEmpty()) {
            throw new UserError("ss shows none of the nodes' sockets; install a recent iproute2");
        }
        return sentByPorts.entrySet().stream()
                .filter(socket -> sentByPorts.containsKey(socket.getKey().reversed()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static long number(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    Traffic since(Traffic before) {
        return new Traffic(
                sentBytes - before.sentBytes,
                writtenBytes - before.writtenBytes,
                dirtiedBytes - before.dirtiedBytes,
                cpuSeconds - before.cpuSeconds);
    }
}
