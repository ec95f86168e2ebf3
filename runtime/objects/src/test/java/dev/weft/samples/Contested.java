package dev.weft.samples;

import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.Shared;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Only its class files are used. They must lie outside the runtime's own packages. */
public final class Contested {
    private Contested() {}

    static final class Order {
        int shipped;

        void ship() {
            shipped++;
        }

        String describe() {
            return "shipped " + shipped;
        }
    }

    @Shared
    @SuppressWarnings({"UnusedVariable", "UnusedMethod"})
    static class Depot {
        private int visits;
        // Each of these is changed both ways.
        private int count;
        private final Map<String, String> cache = new ConcurrentHashMap<>();
        private final Map<String, Order> orders = new HashMap<>();
        private final List<String> sorted = new ArrayList<>();
        private final long[] totals = new long[2];

        // None of these is.
        private volatile boolean cancelled;
        private final AtomicInteger views = new AtomicInteger();
        private final List<Order> legs = new ArrayList<>();
        private int inBlock;
        private int inHelper;

        synchronized void visit() {
            countVisit();
        }

        protected void countVisit() {
            visits++;
        }

        synchronized void plan() {
            count++;
            cancelled = false;
            cached();
            orders.put("new", new Order());
            sorted.add("new " + views.get());
            totals[0]++;
            legs.add(new Order());
            inBlock++;
            help();
        }

        @OnTimer
        void expire(String name) {
            inHelper++;
        }

        @OnLoad
        void loaded() {
            inBlock++;
        }

        private void help() {
            inHelper++;
        }

        String cached() {
            return cache.computeIfAbsent("key", String::trim);
        }

        void tally() {
            synchronized (this) {
                inBlock++;
                help();
            }
            Runnable later = () -> count++;
            later.run();
            long[] alias = totals;
            alias[1]++;
        }

        void ship() {
            orders.get("new").ship();
            Collections.sort(sorted);
        }

        String view() {
            cancelled = true;
            views.incrementAndGet();
            StringBuilder text = new StringBuilder(List.copyOf(legs).toString());
            for (Order leg : legs) {
                text.append(leg.describe());
            }
            return text.toString();
        }
    }
}
