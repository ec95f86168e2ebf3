package dev.weft.sim.check;

import dev.weft.sim.check.Ledger.Entry;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The two rules of order, without waiting for a crash to show a breach. When a write is saved, or a thread is seen from outside,
 * some log has saved each write that it followed.
 */
public final class SavesHaveTheirPast implements Observer, Ledger.Listener {
    private final Timeline timeline;
    private final Workload workload;
    private final Set<Write> saved = new HashSet<>();

    private SavesHaveTheirPast(Timeline timeline, Workload workload) {
        this.timeline = timeline;
        this.workload = workload;
    }

    public static void watch(Timeline timeline, Ledger ledger, Workload workload) {
        SavesHaveTheirPast invariant = new SavesHaveTheirPast(timeline, workload);
        ledger.listen(invariant);
        workload.observe(invariant);
    }

    @Override
    public void saved(List<Entry> records) {
        List<Write> news = new ArrayList<>();
        for (Entry record : records) {
            for (Write newest : workload.writesIn(record.ref, record.value)) {
                for (Write write = newest; write != null && saved.add(write); write = write.parent) {
                    news.add(write);
                }
            }
        }
        news.forEach(write -> requireSaved(write.followed, write, "is saved"));
    }

    @Override
    public void exposed(Plan plan) {
        requireSaved(plan.seen, plan, "is seen from outside");
    }

    private void requireSaved(Write.@Nullable Seen past, Object follower, String event) {
        for (Write.Seen cause = past; cause != null; cause = cause.rest()) {
            if (cause.write().plan != null && !saved.contains(cause.write())) {
                timeline.fail("Causality", follower + " " + event + " before " + cause.write() + " is saved");
            }
        }
    }
}
