package dev.weft.values.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;

class HeldHalvesTest {
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private final List<Lock> halves = List.of(lock.readLock(), lock.writeLock());

    @Test
    void bothHalvesCountAsHeldOnlyWhileEitherIs() {
        for (Lock half : halves) {
            assertThat(halves).noneMatch(HeldLocks::includes);
            half.lock();
            try {
                assertThat(halves).allMatch(HeldLocks::includes);
            } finally {
                half.unlock();
            }
        }
        assertThat(halves).noneMatch(HeldLocks::includes);
    }
}
