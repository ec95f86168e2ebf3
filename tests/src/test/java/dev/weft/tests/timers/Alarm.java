package dev.weft.tests.timers;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Notes each timer that fires. The start of a timer's name says what else it does. */
@Shared
@SuppressWarnings("UnusedMethod") // Weft calls them
class Alarm {
    private final Timers timers = new Timers();
    private final List<String> fired = new ArrayList<>();
    private Box bell;
    private int loads;
    private transient String loadedOn;

    @SuppressWarnings("unused")
    private Object unsavable;

    static Alarm fresh() {
        return Weft.get(Alarm.class, UUID.randomUUID().toString());
    }

    @OnLoad
    private synchronized void loaded() {
        loads++;
        loadedOn = Weft.nodeName();
    }

    @OnTimer
    private void ring(String name) {
        fired.add(name);
        notifyAll();
        long times = fired.stream().filter(name::equals).count();
        if (name.startsWith("throws") && times < 3) {
            throw new IllegalStateException("not yet");
        } else if (name.startsWith("hourly")) {
            timers.set(name, Duration.ofHours(1));
        } else if (name.startsWith("poison")) {
            unsavable = new Thread();
        } else if (bell != null) {
            bell.add(1);
        }
    }

    synchronized void set(String name, Duration delay) {
        timers.set(name, delay);
    }

    synchronized void setOnEnd(String name, LogicalThread<?> thread) {
        timers.setOnEnd(name, thread);
    }

    void setWithoutTheMonitor() {
        timers.set("loose", Duration.ZERO);
    }

    synchronized boolean cancel(String name) {
        return timers.cancel(name);
    }

    /** So that a test can see a timer fire without touching this object. */
    synchronized void ringAlso(Box box) {
        bell = box;
    }

    synchronized <T> T locked(Box.Code<T> code) throws Exception {
        return code.run();
    }

    synchronized List<String> names() {
        return timers.names();
    }

    synchronized Timers timers() {
        return timers;
    }

    synchronized List<String> fired() {
        return List.copyOf(fired);
    }

    synchronized List<String> awaitFired(String name) throws InterruptedException {
        while (!fired.contains(name)) {
            wait();
        }
        return fired();
    }

    synchronized int loads() {
        return loads;
    }

    String loadedOn() {
        return loadedOn;
    }
}
