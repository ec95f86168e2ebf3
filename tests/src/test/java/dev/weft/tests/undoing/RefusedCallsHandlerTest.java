package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A call's save is refused before it uses another object, which undoes its writes. Its handlers then run. */
@OnCluster(nodes = 1)
class RefusedCallsHandlerTest {
    @Shared
    static class Theatre {
        private final AtomicInteger tickets = new AtomicInteger(3);
        private final List<Object> notes = new ArrayList<>();
        private int seats = 3;
        private int refusals;

        void sell(Box account) {
            boolean isPaid = false;
            tickets.decrementAndGet();
            try {
                notes.add(new ThreadLocal<>());
                isPaid = account.add(1) > 0;
            } finally {
                if (!isPaid) {
                    tickets.incrementAndGet();
                }
            }
        }

        void sellByCount(Box account) {
            seats--;
            try {
                notes.add(new ThreadLocal<>());
                account.add(1);
            } catch (RefusedError refused) {
                seats++;
            }
        }

        /** It notes the refusal in a field that the call had not changed. */
        void tryToSell(Box account) {
            try {
                notes.add(new ThreadLocal<>());
                account.add(1);
            } catch (RefusedError refused) {
                refusals++;
            }
        }

        String counts() {
            return seats + " " + refusals;
        }

        String show() {
            return tickets + " " + notes;
        }
    }

    @Test
    void theyDoNotGiveBackWhatTheUndoingHas() throws Exception {
        Theatre theatre = Weft.get(Theatre.class, Undone.freshKey());
        assertThatThrownBy(() -> theatre.sell(Box.fresh())).isInstanceOf(RefusedError.class);
        assertThat(retrying(theatre::show)).isEqualTo("3 []");
    }

    @Test
    void norDoesOneThatSwallowsTheRefusal() throws Exception {
        Theatre theatre = Weft.get(Theatre.class, Undone.freshKey());
        assertThatThrownBy(() -> theatre.sellByCount(Box.fresh())).isInstanceOf(RefusedError.class);
        assertThat(retrying(theatre::counts)).isEqualTo("3 0");
    }

    @Test
    void theyMayChangeOtherFields() throws Exception {
        Theatre theatre = Weft.get(Theatre.class, Undone.freshKey());
        theatre.tryToSell(Box.fresh());
        assertThat(theatre.counts()).isEqualTo("3 1");
    }
}
