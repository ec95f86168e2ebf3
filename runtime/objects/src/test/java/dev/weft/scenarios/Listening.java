package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.util.List;

/** Listeners that an earlier release saved, with no list of their copies. */
public final class Listening {
    private Listening() {}

    @Shared
    static class Dock {
        private Runnable listener;

        synchronized void listen(Runnable next) {
            listener = next;
        }

        synchronized void fire() {
            listener.run();
        }
    }

    @Shared
    static class Carrier {
        private final int[] count = {0};
        private int step = 1;
        private Runnable listener;

        synchronized void listen(Runnable next) {
            listener = next;
        }

        synchronized int fire() {
            listener.run();
            return count[0];
        }

        void subscribe(Dock dock, Carrier other) {
            int[] mine = count;
            Runnable alone = () -> mine[0]++;
            listen(alone);
            dock.listen(alone);
            other.listen(() -> mine[0] += step++);
        }
    }

    public static void anOlderListenerIsACopyIfItsKeeperCannotHaveMadeIt() {
        Carrier maker = Weft.get(Carrier.class, "maker");
        Carrier other = Weft.get(Carrier.class, "other");
        Dock dock = Weft.get(Dock.class, "dock");
        maker.subscribe(dock, other);
        List.of(maker, other, dock).forEach(ForgetfulThreads::saveAsOlder);
        ForgetfulThreads.dropBodies();
        assertThatThrownBy(dock::fire).hasMessageContainingAll("int[]", "has been kept");
        assertThatThrownBy(other::fire).hasMessageContainingAll("int[]", "has been kept");
        assertThat(maker.fire()).isEqualTo(1);
    }
}
