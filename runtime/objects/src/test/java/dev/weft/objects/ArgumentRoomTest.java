package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ArgumentRoomTest {
    @Test
    void waitersGoInOrderButOneThatTheOpenCallsMayAwaitGoesAhead() throws InterruptedException {
        ArgumentRoom room = new ArgumentRoom(100, Duration.ofMinutes(1));
        assertThat(room.tryTake(150, false)).isTrue();
        Thread waiter = startWaiting(room, false);
        assertThat(room.tryTake(60, true)).isTrue();
        assertThat(room.tryTake(1, true)).isFalse();
        room.giveBack(150);
        assertThat(room.tryTake(1, false)).isFalse();
        waiter.join();
        assertThat(room.bytes()).isEqualTo(180);
    }

    @Test
    void aWaitInWhichNoCallReturnsIsRefusedAndKeepsItsInterrupt() {
        ArgumentRoom room = new ArgumentRoom(100, Duration.ofMillis(20));
        assertThat(room.tryTake(100, false)).isTrue();
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> room.take(10, false, () -> {}))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("was not made");
        assertThat(Thread.interrupted()).isTrue();
        room.giveBack(100);
        assertThat(room.tryTake(1, false)).isTrue();
    }

    @Test
    void anAwaitedThreadWakesThoughOneAheadOfItHasNoRoom() throws InterruptedException {
        ArgumentRoom room = new ArgumentRoom(100, Duration.ofMinutes(1));
        assertThat(room.tryTake(250, false)).isTrue();
        Thread first = startWaiting(room, false);
        Thread holder = startWaiting(room, true);
        room.giveBack(100);
        assertThat(holder.join(Duration.ofSeconds(20))).isTrue();
        room.giveBack(270);
        first.join();
    }

    private static Thread startWaiting(ArgumentRoom room, boolean isAwaited) throws InterruptedException {
        Thread waiter = Thread.ofPlatform().start(() -> room.take(120, isAwaited, () -> {}));
        while (waiter.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        return waiter;
    }
}
