package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all members have listed as stuck, as of the last view. It is read only when that has changed. */
final class StuckLists {
    private List<View.Stuck> all = List.of();
    private Map<ThreadId, List<View.Stuck>> byThread = Map.of();
    private LongOpenHashSet monitors = new LongOpenHashSet();

    /** Returns whether the lists have changed. */
    boolean read(View view) {
        List<View.Stuck> before = all;
        all = view.stuck();
        if (all.equals(before)) {
            return false;
        }
        byThread = new HashMap<>();
        monitors = new LongOpenHashSet();
        for (View.Stuck listed : all) {
            byThread.computeIfAbsent(listed.thread(), _ -> new ArrayList<>(1)).add(listed);
            monitors.addAll(listed.monitors());
        }
        return true;
    }

    List<View.Stuck> all() {
        return all;
    }

    /** One listing for each member that has the thread. */
    List<View.Stuck> of(ThreadId thread) {
        return byThread.getOrDefault(thread, List.of());
    }

    /** Whether some member lists the thread, and does not say that it only waits there. */
    boolean runs(ThreadId thread) {
        return of(thread).stream().anyMatch(listed -> !listed.monitors().contains(View.Stuck.YIELDS));
    }

    boolean hasMonitors() {
        return !monitors.isEmpty();
    }

    boolean hasMonitor(long name) {
        return monitors.contains(name);
    }
}
