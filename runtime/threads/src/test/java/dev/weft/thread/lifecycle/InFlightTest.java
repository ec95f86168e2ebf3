package dev.weft.thread.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.lifecycle.LifecycleMessages.Counted;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What {@link Admission} makes of the nodes' counts. */
class InFlightTest {
    private static final long SELF = 9;
    private static final List<Long> NODES = List.of(1L, 2L, 3L);
    private static final int WINDOW = Admission.LEAST_WINDOW;
    private static final int IDLE_ON_EACH = 8_000;

    private final List<View.Member> members = NODES.stream()
            .map(node -> fake(View.Member.class, Map.of("isNode", true, "incarnation", node)::get))
            .toList();
    private final View view = fake(View.class, Map.of("members", members, "member", members.getFirst())::get);
    private final InFlight inFlight = new InFlight(
            new LocalMember(
                    fake(Loop.class, _ -> 0L),
                    fake(Links.class, _ -> true),
                    fake(Membership.class, Map.of("self", SELF, "view", view)::get),
                    null,
                    new MonitorNames(new byte[0])),
            _ -> {});
    private final Admission admission = new Admission(inFlight, 0);
    private long now;

    private static <T> T fake(Class<T> type, Function<String, ?> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answers.apply(method.getName())));
    }

    private void ask() {
        now += 100 * Limits.MILLI;
        inFlight.refresh(now);
        inFlight.counted(SELF, new Counted(0, 0, false));
    }

    private void allCount(int idle) {
        NODES.forEach(node -> inFlight.counted(node, new Counted(idle, 0, false)));
    }

    private void parkMany() {
        for (int i = 0; i < NODES.size() * IDLE_ON_EACH; i++) {
            inFlight.started();
        }
        ask();
        allCount(IDLE_ON_EACH);
    }

    /** Returns how many of that many starts are made at once. */
    private int offer(int starts) {
        int made = 0;
        for (; made < starts && admission.admits(now); made++) {
            admission.starting(now);
            inFlight.started();
        }
        return made;
    }

    @Test
    void oneSlowNodeHoldsNobodyBack() {
        parkMany();
        inFlight.counted(1, new Counted(IDLE_ON_EACH, 0, true));
        for (int round = 0; round < 50; round++) {
            assertThat(offer(WINDOW)).isEqualTo(WINDOW);
            for (int i = 0; i < WINDOW; i++) {
                inFlight.ended(false);
            }
            ask();
            // The slow one answers no more.
            inFlight.counted(2, new Counted(IDLE_ON_EACH, 0, false));
            inFlight.counted(3, new Counted(IDLE_ON_EACH, 0, false));
        }
        assertThat(inFlight.isAnyOverloaded()).isTrue();
    }

    @Test
    void theRetriesOfThreadsThatFailedWhileIdleComeAWindowAtATime() {
        parkMany();
        int failed = 18_000;
        for (int i = 0; i < failed; i++) {
            inFlight.ended(true);
        }
        int retried = offer(failed);
        assertThat(retried).isBetween(WINDOW, 3 * WINDOW / 2);

        ask();
        allCount(IDLE_ON_EACH + (retried - failed) / NODES.size());
        assertThat(offer(failed - retried)).isBetween(WINDOW, 2 * WINDOW);
    }
}
