package dev.weft.bench.floor;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The messages and syncs of {@code peak}, and nothing else: no objects, locks, threads, encryption, resending or faults.
 * So its CPU and latency are a floor for each way to send and to save. Every node starts its share of the plans.
 *
 * <p>Arguments: HOSTS(comma) PER_HOST SELF tcp|udp none|wait|relay|overlap|travel RATE START_UNIX_S WARM_S TIMED_S DATA_DIR
 */
@SuppressWarnings({"NullAway", "NonFinalStaticField"}) // One thread runs one node, whose fields main sets first.
public final class Floor {
    static final byte HOP = 0, RECORD = 1, ACK = 2, RELAY = 3, LAZY = 4, LAZY_ACK = 5;
    static final int SAVE = 1 << 14, SLEEP = 1 << 15, NODE = SAVE - 1, STATE = 100, PORT = 9000, KEYS = 142_857;

    record Plan(long due, long excused, int at, int[] steps, boolean timed) {
        Plan next(long slept) {
            return new Plan(due, excused + slept, at + 1, steps, timed);
        }
    }

    record Timer(long at, Runnable run) {}

    static int self, count, b1, b2, nextId, lazyRecords, unsynced;
    static boolean udp, lazyArmed, travels;
    static String mode;
    static InetSocketAddress[] address;
    static SocketChannel[] link;
    static ByteBuffer[] out;
    static DatagramChannel datagrams;
    static FileChannel log;
    static long logAt, started, ended;
    static final Random random = new Random();
    static final double[] zipf = new double[KEYS];
    static final List<Integer> dirty = new ArrayList<>();
    static final List<Runnable> afterSync = new ArrayList<>();
    static final Map<Integer, Plan> saving = new HashMap<>();
    static final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::at));
    static final int[] histogram = new int[5000];
    static final ByteBuffer page = ByteBuffer.allocateDirect(1 << 20), in = ByteBuffer.allocateDirect(1 << 16);

    private Floor() {}

    public static void main(String[] a) throws Exception {
        String[] hosts = a[0].split(",", -1);
        int perHost = Integer.parseInt(a[1]);
        count = hosts.length * perHost;
        self = Integer.parseInt(a[2]);
        udp = a[3].equals("udp");
        travels = a[4].equals("travel"); // frames leave with their calls, so a plan returns through no facility
        mode = travels ? "overlap" : a[4];
        double gap = 1e9 * count / Double.parseDouble(a[5]);
        long start = System.nanoTime() + (Long.parseLong(a[6]) * 1000 - System.currentTimeMillis()) * 1_000_000;
        long from = start + Long.parseLong(a[7]) * 1_000_000_000, to = from + Long.parseLong(a[8]) * 1_000_000_000;
        b1 = (self + perHost) % count;
        b2 = (self + 2 * perHost) % count;
        address = new InetSocketAddress[count];
        link = new SocketChannel[count];
        out = new ByteBuffer[count];
        for (int i = 0; i < count; i++) address[i] = new InetSocketAddress(hosts[i / perHost], PORT + i);
        double sum = 0;
        for (int i = 0; i < KEYS; i++) zipf[i] = sum += Math.pow(i + 1, -0.99);
        log = FileChannel.open(Path.of(a[9], "floor-" + self), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        for (int i = 0; i < 8; i++) log.write(page.clear());
        log.force(true);

        Selector selector = Selector.open();
        if (udp) {
            datagrams = DatagramChannel.open(StandardProtocolFamily.INET)
                    .setOption(StandardSocketOptions.SO_RCVBUF, 1 << 21);
            datagrams.bind(address[self]).configureBlocking(false).register(selector, SelectionKey.OP_READ);
        } else {
            connect(selector, start);
        }
        long due = start;
        for (long now; (now = System.nanoTime()) < to; ) {
            for (; due <= now; due += (long) (-gap * Math.log(1 - random.nextDouble()))) launch(due);
            while (!timers.isEmpty() && timers.peek().at <= now)
                timers.poll().run.run();
            endBatch();
            long wait = Math.min(due, timers.isEmpty() ? due : timers.peek().at) - System.nanoTime();
            if (now < from) {
                Arrays.fill(histogram, 0);
                started = ended = 0;
            }
            selector.select(Floor::read, Math.max(1, (wait + 999_999) / 1_000_000));
        }
        StringBuilder line = new StringBuilder("floor " + started + " " + ended);
        for (int ms = 0; ms < histogram.length; ms++)
            if (histogram[ms] > 0) line.append(" " + ms + ":" + histogram[ms]);
        System.out.println(line);
        Thread.sleep(1000);
        System.exit(0);
    }

    /** One connection for each pair, all made before the load starts. */
    static void connect(Selector selector, long start) throws Exception {
        ServerSocketChannel server =
                ServerSocketChannel.open(StandardProtocolFamily.INET).bind(address[self], 4096);
        Thread acceptor = Thread.ofPlatform().daemon().start(() -> {
            try {
                for (int i = 0; i < self; i++) {
                    SocketChannel channel = server.accept();
                    link[new DataInputStream(channel.socket().getInputStream()).readInt()] = channel;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        for (int peer = self + 1; peer < count; peer++) {
            while (link[peer] == null) {
                try {
                    link[peer] = SocketChannel.open(address[peer]);
                } catch (IOException e) {
                    if (System.nanoTime() > start + 5_000_000_000L) throw e;
                    Thread.sleep(200);
                }
            }
            link[peer].write(ByteBuffer.allocate(4).putInt(0, self));
        }
        acceptor.join(30_000);
        for (SocketChannel channel : link) {
            if (channel == null) continue;
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            channel.register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(1 << 14));
        }
    }

    static int facility(int tier) {
        int rank = Arrays.binarySearch(zipf, random.nextDouble() * zipf[KEYS - 1]);
        return new SplittableRandom((long) tier * KEYS + (rank < 0 ? -rank - 1 : rank)).nextInt(count);
    }

    static void launch(long due) {
        int shipment = random.nextInt(count), quote = random.nextInt(count);
        int[] facilities = new int[4 + random.nextInt(4)];
        Arrays.setAll(facilities, Floor::facility);
        List<Integer> steps = new ArrayList<>(List.of(self, shipment));
        for (int f : facilities) steps.add(f | SAVE);
        if (random.nextInt(10) < 6)
            steps.addAll(travels ? List.of(shipment) : List.of(shipment, facilities[facilities.length - 1]));
        steps.add(quote | SLEEP);
        for (int i = facilities.length - 1; i >= 0 && !travels; i--) steps.add(facilities[i]);
        steps.addAll(List.of(shipment | SAVE, self));
        started++;
        leave(new Plan(due, 0, 0, steps.stream().mapToInt(i -> i).toArray(), true), 0);
        leave(new Plan(due, 0, 0, new int[] {self, quote | SAVE, self}, false), 0); // the quote's answer
    }

    static void arrive(Plan plan) {
        long now = System.nanoTime();
        int step = plan.steps[plan.at];
        if (plan.at == plan.steps.length - 1) {
            if (plan.timed) {
                ended++;
                histogram[Math.clamp((now - plan.due - plan.excused) / 1_000_000, 0, histogram.length - 1)]++;
            }
        } else if ((step & SLEEP) != 0) {
            long delay = (long) (-1e9 * Math.log(1 - random.nextDouble())); // 1 s, so that a short run settles
            timers.add(new Timer(now + delay, () -> leave(plan, delay)));
        } else if ((step & SAVE) == 0 || mode.equals("none")) {
            leave(plan, 0);
        } else if (mode.equals("overlap") && plan.at < plan.steps.length - 2) {
            lazily();
            leave(plan, 0);
        } else if (mode.equals("wait")) {
            int id = nextId++;
            unsynced++;
            saving.put(id, plan);
            for (int backup : new int[] {b1, b2})
                send(backup, RECORD, STATE + 8).putInt(self).putInt(id).put(new byte[STATE]);
        } else { // synced here, then on one backup, which sends the thread on; the third copy follows in a batch
            unsynced++;
            lazily();
            afterSync.add(() -> write(b1, RELAY, plan, STATE));
        }
    }

    /** Sends records in batches: every 20 ms to the third copy, or with {@code overlap} to both backups. */
    static void lazily() {
        lazyRecords++;
        if (lazyArmed) return;
        lazyArmed = true;
        timers.add(new Timer(System.nanoTime() + 20_000_000, () -> {
            int bytes = Math.min(lazyRecords, 80) * STATE;
            if (mode.equals("overlap")) {
                unsynced += lazyRecords;
                send(b1, LAZY, bytes + 4).putInt(self).put(new byte[bytes]);
            }
            send(b2, LAZY, bytes + 4).putInt(self).put(new byte[bytes]);
            lazyRecords = 0;
            lazyArmed = false;
        }));
    }

    static void leave(Plan plan, long slept) {
        Plan next = plan.next(slept);
        write(next.steps[next.at] & NODE, HOP, next, 40);
    }

    static void write(int to, byte kind, Plan plan, int padding) {
        ByteBuffer b = send(to, kind, 19 + 2 * plan.steps.length + padding);
        b.putLong(plan.due)
                .putLong(plan.excused)
                .put((byte) plan.at)
                .put((byte) (plan.timed ? 1 : 0))
                .put((byte) plan.steps.length);
        for (int step : plan.steps) b.putChar((char) step);
        b.put(new byte[padding]);
    }

    static ByteBuffer send(int to, byte kind, int length) {
        if (out[to] == null) out[to] = ByteBuffer.allocateDirect(1 << 15);
        if (out[to].remaining() < length + 3) flush(to);
        if (out[to].position() == 0) dirty.add(to);
        return out[to].putShort((short) (length + 1)).put(kind);
    }

    static void flush(int to) {
        ByteBuffer b = out[to].flip();
        try {
            if (to == self) {
                ByteBuffer copy = ByteBuffer.allocate(b.remaining()).put(b).flip();
                timers.add(new Timer(0, () -> deliver(copy)));
            } else if (udp) {
                if (b.hasRemaining()) datagrams.send(b, address[to]);
            } else while (b.hasRemaining()) link[to].write(b);
        } catch (IOException peerEnded) {
            // Its plans count as ones that did not end.
        }
        b.clear();
    }

    static void endBatch() throws IOException {
        for (int round = 0; round < 2; round++) {
            dirty.forEach(Floor::flush);
            dirty.clear();
            if (unsynced == 0) return;
            int bytes = Math.min(unsynced * STATE, 1 << 19);
            log.write(page.clear().limit(bytes), logAt);
            logAt = (logAt + bytes) % (7 << 20);
            log.force(false);
            unsynced = 0;
            afterSync.forEach(Runnable::run);
            afterSync.clear();
        }
    }

    static void read(SelectionKey key) {
        try {
            if (udp) {
                while (datagrams.receive(in.clear()) != null) deliver(in.flip());
                return;
            }
            ByteBuffer b = (ByteBuffer) key.attachment();
            if (((SocketChannel) key.channel()).read(b) < 0) key.cancel();
            deliver(b.flip());
            b.compact();
        } catch (IOException peerEnded) {
            key.cancel();
        }
    }

    static void deliver(ByteBuffer b) {
        while (b.remaining() >= 2 && b.remaining() >= 2 + b.getShort(b.position())) {
            int end = b.position() + 2 + b.getShort();
            switch (b.get()) {
                case HOP -> arrive(plan(b));
                case RELAY -> {
                    Plan plan = plan(b);
                    unsynced++;
                    afterSync.add(() -> leave(plan, 0));
                }
                case RECORD -> {
                    int from = b.getInt(), id = b.getInt();
                    unsynced++;
                    afterSync.add(() -> send(from, ACK, 4).putInt(id));
                }
                case LAZY -> {
                    int from = b.getInt();
                    unsynced++;
                    afterSync.add(() -> send(from, LAZY_ACK, 0));
                }
                case ACK -> {
                    Plan plan = saving.remove(b.getInt());
                    if (plan != null) leave(plan, 0);
                }
                default -> {}
            }
            b.position(end);
        }
    }

    static Plan plan(ByteBuffer b) {
        long due = b.getLong(), excused = b.getLong();
        int at = b.get();
        boolean timed = b.get() == 1;
        int[] steps = new int[b.get()];
        for (int i = 0; i < steps.length; i++) steps[i] = b.getChar();
        return new Plan(due, excused, at, steps, timed);
    }
}
