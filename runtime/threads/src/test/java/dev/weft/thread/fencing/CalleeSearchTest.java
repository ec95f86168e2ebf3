package dev.weft.thread.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.PointerMessages.Doubt;
import dev.weft.thread.fencing.PointerMessages.Traced;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The orders that {@link TerminationEchoModelTest} finds only in millions of seeds. A dead base's target has said that it has only a pointer. */
class CalleeSearchTest implements TerminationEcho.Cluster, CalleeSearch.Listener {
    private static final long BASE = 1;
    private static final long TARGET = 2;
    private static final long OTHER = 3;
    private static final long HOP = 5;
    private static final ThreadId THREAD = new ThreadId(BASE, 1);

    private final Set<Long> gone = new HashSet<>();
    private final List<Long> asked = new ArrayList<>();
    private final CalleeSearch search = new CalleeSearch(this, this, THREAD, "", chain(), call(), false);

    private static CallChain chain() {
        CallChain chain = new CallChain(1);
        chain.push(BASE, 0);
        return chain;
    }

    private static Outcall call() {
        return (Outcall) Proxy.newProxyInstance(
                Outcall.class.getClassLoader(),
                new Class<?>[] {Outcall.class},
                (_, method, _) -> switch (method.getName()) {
                    case "target" -> (Object) TARGET;
                    case "hop" -> HOP;
                    case "depth", "chainSize" -> 1;
                    default -> null;
                });
    }

    @BeforeEach
    void theTargetHasOnlyAPointer() {
        search.answered(TARGET, new Traced(THREAD, 1, HOP, false));
        assertThat(search.isOver()).isFalse();
    }

    @Test
    void theLastPointerOfAnEarlierCallEndsNothing() {
        gone.add(OTHER);
        assertThat(search.needs(4, new Doubt(THREAD, 1, HOP - 1, OTHER, HOP))).isFalse();
        assertThat(search.isOver()).isFalse();
    }

    /** To ask a lost member is to wait for the barrier. */
    @Test
    void aLostTargetIsAskedAgainThoughItHasAnswered() {
        gone.add(TARGET);
        var _ = search.needs(4, new Doubt(THREAD, 1, HOP - 1, TARGET, HOP));
        search.memberLost();
        assertThat(search.isOver()).isTrue();
        assertThat(asked).containsExactly(TARGET);
    }

    @Override
    public void alsoCalls(long member, boolean isInnermost) {}

    @Override
    public void alsoAsk(long member, boolean isCallback) {
        asked.add(member);
    }

    @Override
    public long self() {
        return BASE;
    }

    @Override
    public void send(long to, Message message) {}

    @Override
    public boolean isGone(long member) {
        return gone.contains(member);
    }

    @Override
    public long fenceEpoch() {
        return gone.size();
    }

    @Override
    public boolean hasBarrierStopped(ThreadId thread, long epoch) {
        return false;
    }
}
