package dev.weft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InProcessTest {
    private final Session session = Weft.runInProcess();

    @Shared
    static class Counter {
        int count = 1;

        synchronized void block() throws InterruptedException {
            while (count > 0) {
                wait();
            }
        }
    }

    @AfterEach
    void close() {
        session.close();
    }

    @Test
    void makesListsAndDeletesObjects() {
        Counter counter = Weft.get(Counter.class, "b");
        counter.count = 5;
        Weft.get(Counter.class, "a");
        assertThat(Weft.get(Counter.class, "b")).isSameAs(counter);
        assertThat(Weft.keys(Counter.class)).containsExactly("a", "b");
        assertThat(Weft.delete(Counter.class, "b")).isTrue();
        assertThat(Weft.exists(Counter.class, "b")).isFalse();
        assertThat(counter.count).isEqualTo(1);
        assertThat(Weft.keyOf(counter)).isEqualTo("b");
    }

    @Test
    void interruptsAndJoinsAThreadByItsId() throws Exception {
        LogicalThread<?> thread = Weft.start(() -> {
            Weft.get(Counter.class, "a").block();
            return null;
        });
        assertThatThrownBy(() -> thread.join(Duration.ofMillis(1))).isInstanceOf(TimeoutException.class);
        Weft.thread(thread.id()).interrupt();
        assertThatThrownBy(thread::join).hasCauseInstanceOf(InterruptedException.class);
        assertThat(thread.isAlive()).isFalse();
        LogicalThread<?> self = Weft.start(Weft::currentThread);
        assertThat(self.join()).isEqualTo(self);
    }

    @Test
    void isNeverAFallback() {
        assertThatThrownBy(Weft::runInProcess).hasMessageContaining("already running");
        session.close();
        assertThatThrownBy(() -> Weft.get(Counter.class, "a")).hasMessageContaining("not running");
    }
}
