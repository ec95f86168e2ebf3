package dev.weft.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.store.table.ChangeMaker;
import dev.weft.store.table.Lookahead;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CopyStateTest {
    private final Table primary = new Table(new Pages());
    private final CopyState backup = new CopyState(new Pages(), 0);

    private void write(String key, byte @Nullable [] value) {
        byte[] record = new ChangeMaker().write(primary, 0, backup.stamp + 1, 0, 0, Ref.of("T", key), value);
        assertThat(backup.follow(record, 0, record.length, 1 << 20, new Lookahead()))
                .isEqualTo(record.length);
    }

    @Test
    void putsOffAddingAndDeletingSmallKeysButFreesALargeValueAtOnce() {
        write("large", new byte[10_000]);
        write("brief", new byte[100]);
        write("kept", new byte[200]);
        write("brief", null);
        assertThat(backup.isCaughtUp()).isFalse();

        write("large", null);
        assertThat(backup.isCaughtUp()).isTrue();
        assertThat(backup.table().size()).isEqualTo(1);
        assertThat(backup.table().bytes()).isEqualTo(primary.bytes());
    }
}
