package dev.weft.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.log.Rig;
import java.io.IOException;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpoolTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final Rig rig = new Rig(disk);
    private final Spool spool = rig.store.spool();
    private final byte[] first = Rig.bytes(new Random(1), 1_000);
    private final byte[] second = Rig.bytes(new Random(2), 3_000);

    SpoolTest() throws IOException {}

    private byte[] take(Spool.Page page) {
        byte[] bytes = page.take(() -> {});
        rig.settle();
        return bytes != null ? bytes : Objects.requireNonNull(page.take(() -> {}));
    }

    @Test
    void pagesLeaveTheHeapAndComeBackInAnyOrderAndThenTheFileGoes() {
        Spool.Page one = spool.add(first);
        Spool.Page other = spool.add(second);
        Spool.Page dropped = spool.add(first);
        rig.settle();
        assertThat(spool.heapBytes()).isZero();
        assertThat(take(other)).isEqualTo(second);
        assertThat(take(one)).isEqualTo(first);
        dropped.drop();
        rig.settle();
        assertThat(disk.list()).doesNotContain(Spool.FILE);
        assertThat(spool.heapBytes()).isZero();
    }

    @Test
    void aPageThatIsAddedAsTheLastOneGoesIsKept() {
        spool.add(first).drop();
        Spool.Page next = spool.add(second);
        rig.settle();
        assertThat(take(next)).isEqualTo(second);
    }

    @Test
    void aPageStaysInTheHeapIfTheLogNeedsTheDisk() {
        disk.capacity(disk.bytes() + 2L * second.length);
        Spool.Page page = spool.add(second);
        rig.settle();
        assertThat(spool.heapBytes()).isEqualTo(second.length);
        assertThat(spool.trouble()).contains("the log may need");
        assertThat(take(page)).isEqualTo(second);
    }

    @Test
    void aDamagedPageIsRefused() {
        Spool.Page page = spool.add(first);
        rig.settle();
        disk.put(Spool.FILE, second);
        assertThatThrownBy(() -> take(page)).hasMessageContaining("is damaged");
    }
}
