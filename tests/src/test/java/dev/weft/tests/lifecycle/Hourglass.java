package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The timers that the fixtures hold from 0.2.0 on. They name this class and its fields, so neither may change. */
@Shared
public class Hourglass {
    private static final int COUNT = 10;

    private final Timers timers = new Timers();
    private final List<String> heard = new ArrayList<>();

    private static Hourglass get(Object key) {
        return Weft.get(Hourglass.class, key.toString());
    }

    synchronized void turn() {
        timers.set("in a thousand years", Duration.ofDays(365_000));
        timers.setOnEnd("the writer has gone", Weft.currentThread());
    }

    @OnTimer
    void ring(String name) {
        get("listener").hear(Weft.keyOf(this) + ": " + name);
    }

    synchronized void hear(String news) {
        if (!heard.contains(news)) {
            heard.add(news);
            notifyAll();
        }
    }

    synchronized List<String> awaitAll() throws InterruptedException {
        while (heard.size() < COUNT) {
            wait();
        }
        return heard;
    }

    synchronized List<String> names() {
        return timers.names();
    }

    /** Sets the timers, and stays alive so that none fires before the cluster is stopped. */
    static class Write {
        static final String DONE = "set";

        public static void main(String[] args) throws InterruptedException {
            IntStream.range(0, COUNT).forEach(number -> get(number).turn());
            System.out.println(DONE);
            Thread.currentThread().join();
        }
    }

    /** Touches no object with timers until they have fired, so only the stored wake-ups can make them fire. */
    static class Check {
        public static void main(String[] args) throws InterruptedException {
            assertThat(get("listener").awaitAll())
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, COUNT)
                            .mapToObj(number -> number + ": the writer has gone")
                            .toList());
            for (int number = 0; number < COUNT; number++) {
                assertThat(get(number).names()).contains("in a thousand years");
            }
        }
    }
}
