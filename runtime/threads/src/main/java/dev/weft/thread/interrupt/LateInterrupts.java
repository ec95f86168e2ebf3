package dev.weft.thread.interrupt;

import dev.weft.loop.log.LoopLog;
import dev.weft.membership.View;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;

/**
 * Logs the interrupts from this member that took over 200 ms, at most one line a second. Each is START+LENGTH@MEMBER, in milliseconds and
 * with the member that had the head. bench/late-interrupts sets them against the times at which members stood still.
 */
final class LateInterrupts {
    private static final Logger LOG = LoopLog.of(LateInterrupts.class);

    private static final long LATE_NANOS = 200 * Limits.MILLI;
    private static final long GATHERING_NANOS = 1_000 * Limits.MILLI;
    private static final int MOST_LISTED = 100;

    private final LocalMember local;
    private final List<String> listed = new ArrayList<>();
    private int count;

    LateInterrupts(LocalMember local) {
        this.local = local;
    }

    void took(long nanos, long head) {
        if (nanos <= LATE_NANOS) {
            return;
        }
        if (++count == 1) {
            local.loop.schedule(GATHERING_NANOS, this::log);
        }
        if (count <= MOST_LISTED) {
            long millis = nanos / Limits.MILLI;
            listed.add(local.membership.agreedMillis(0) - millis + "+" + millis + "@" + nameOf(head));
        }
    }

    private void log() {
        LOG.info("{} had {} late interrupts at {}", nameOf(local.self), count, String.join(" ", listed));
        listed.clear();
        count = 0;
    }

    private String nameOf(long incarnation) {
        View.Member member = local.view().member(incarnation);
        return member == null ? "incarnation-" + incarnation : member.name();
    }
}
