package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** Sizes and depths within the stated limits, and past them. */
public final class Limits {
    private static final int MB = 1 << 20;

    private Limits() {}

    @Shared
    static class Blob {
        private final List<byte[]> parts = new ArrayList<>();

        synchronized byte[] echo(byte[] bytes) {
            return bytes;
        }

        synchronized void growTo(int megabytes) {
            while (parts.size() < megabytes) {
                byte[] part = new byte[MB];
                new SplittableRandom(parts.size()).nextBytes(part);
                parts.add(part);
            }
        }

        synchronized String digest() {
            return parts.size() + " "
                    + parts.stream().mapToLong(Arrays::hashCode).sum();
        }
    }

    /** One program, so that a small machine has one large thing in hand at a time. */
    public static Object largeArgumentsAndObjects(Run run) {
        Blob blob = run.get(Blob.class);
        String before = blob.digest();
        blob.growTo(65);
        byte[] bytes = new byte[17 * MB];
        new SplittableRandom(run.round()).nextBytes(bytes);
        return before + Arrays.equals(run.get(Blob.class, 1).echo(bytes), bytes);
    }

    @Differs({"RefusedError", "Blob.echo", "32 MB"})
    public static Object anArgumentPastTheLimit(Run run) {
        return run.get(Blob.class).echo(new byte[33 * MB]).length;
    }

    @Differs({"Blob.parts", "128 MB", "then 0 0"})
    public static Object anObjectPastTheLimit(Run run) {
        Blob blob = run.get(Blob.class, 2);
        try {
            blob.growTo(129);
            return "grew";
        } catch (RefusedError e) {
            return e.getMessage() + " then " + blob.digest();
        }
    }

    @Shared
    static class Hop {
        private int visits;
        private final Object lock = new Object();
        private final ReentrantLock jdkLock = new ReentrantLock();

        synchronized int go(Hop next, Hop after, int left) {
            visits++;
            return left == 0 ? visits : next.go(after, this, left - 1);
        }

        synchronized int down(int depth) {
            return down(depth + 1) + 1;
        }

        int downUnderPrivateLocks(Hop other) {
            synchronized (lock) {
                return other.downUnderPrivateLocks(this) + 1;
            }
        }

        int downUnderJdkLock() {
            jdkLock.lock();
            try {
                return downUnderJdkLock() + 1;
            } finally {
                jdkLock.unlock();
            }
        }

        boolean jdkLockIsFree() {
            return !jdkLock.isLocked();
        }

        /** Parks at every level, so that its frames go to the heap. */
        synchronized int downPausing() {
            synchronized (this) {
                Thread.yield();
                return downPausing() + 1;
            }
        }

        int downThenCall(int depth, Hop other) {
            return depth == 0 ? other.go(this, other, 1) : downThenCall(depth - 1, other) + 1;
        }

        synchronized boolean isFree() {
            synchronized (lock) {
                return true;
            }
        }
    }

    private static int go(Run run, int second, int third, int hops) {
        return run.get(Hop.class).go(run.get(Hop.class, second), run.get(Hop.class, third), hops);
    }

    public static Object aThousandHops(Run run) {
        return go(run, 1, 2, 1_100);
    }

    public static Object aThousandHopsOnOneNode(Run run) {
        return go(run, 3, 6, 1_100);
    }

    private static String overflow(Run run, Run.Action action) throws Exception {
        String thrown = Run.thrownBy(action);
        boolean held = IntStream.range(0, 7).anyMatch(i -> Thread.holdsLock(run.get(Hop.class, i)));
        var free = Weft.start(() ->
                IntStream.range(0, 7).allMatch(i -> run.get(Hop.class, i).isFree()));
        return thrown + " " + held + " " + free.join();
    }

    public static Object endlessRemoteRecursion(Run run) throws Exception {
        return overflow(run, () -> go(run, 1, 2, -1));
    }

    public static Object endlessRecursionOnOneNode(Run run) throws Exception {
        return overflow(run, () -> go(run, 3, 6, -1));
    }

    public static Object endlessSelfRecursion(Run run) throws Exception {
        return overflow(run, () -> run.get(Hop.class).down(0));
    }

    public static Object endlessRecursionThatParks(Run run) throws Exception {
        return overflow(run, () -> run.get(Hop.class).downPausing());
    }

    public static Object aCallFromDeepInOneObject(Run run) {
        return run.get(Hop.class).downThenCall(7_000, run.get(Hop.class, 1));
    }

    public static Object endlessRecursionUnderPrivateLocks(Run run) throws Exception {
        return overflow(run, () -> run.get(Hop.class).downUnderPrivateLocks(run.get(Hop.class, 1)));
    }

    /** The JDK's own lock may stay held after an overflow inside it, so only a cluster can be asked whether it is free. */
    public static Object endlessRecursionUnderAJdkLock(Run run) throws Exception {
        List<String> outcomes = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            Hop hop = run.fresh(Hop.class, i);
            outcomes.add(
                    overflow(run, hop::downUnderJdkLock) + (Weft.nodeName().equals("single") || hop.jdkLockIsFree()));
        }
        return outcomes;
    }

    private static int downInBlocks(Hop one, Hop other) {
        synchronized (one) {
            return downInBlocks(other, one) + 1;
        }
    }

    public static Object endlessRecursionInAClientsBlocks(Run run) throws Exception {
        return overflow(run, () -> downInBlocks(run.get(Hop.class), run.get(Hop.class, 1)));
    }
}
