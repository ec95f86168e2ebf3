package dev.weft.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.store.table.Change;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CopyStateTest {
    private final Table primary = new Table(new Pages());
    private final CopyState backup = new CopyState(new Pages(), 0);

    private void write(String key, byte @Nullable [] value) {
        Change change = new Change();
        change.write(primary, Ref.of("T", key), value);
        backup.follow(backup.stamp + 1, change.head().array(), 0, change.length(), 1 << 20);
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
