package dev.weft.thread.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import dev.weft.replication.Shards;
import dev.weft.store.table.Table;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.feed.Position.Moment;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A shard in which only other classes have been written, and so many that its search takes four steps. */
class ShardReaderTest {
    private static final long HOUR = 500_000;
    private static final long WRITTEN = Stamp.of(1, 9_000_000);

    private final ShardMap map = fake(ShardMap.class, (_, _) -> 0);
    private final View view = fake(View.class, (_, _) -> map);
    private final Shards shards = fake(Shards.class, (name, arguments) -> switch (name) {
        case "term" -> (Object) 1;
        case "written", "saved" -> WRITTEN;
        case "changed" -> (Long) arguments[3] + Table.HASHES / 4;
        default -> 0L;
    });
    private final LocalMember local = new LocalMember(
            fake(Loop.class, (_, _) -> 0),
            fake(Links.class, (_, _) -> 0),
            fake(Membership.class, (name, _) -> name.equals("view") ? view : 1L),
            shards,
            new MonitorNames(new byte[0]));

    @Test
    void pagesThatRunOutOfTimeBeforeTheyFindAChangeStillGetThrough() {
        Position position = Position.after(new Moment(Stamp.of(1, 5), HOUR));
        for (int page = 0; page < 4; page++) {
            ShardReader reader = new ShardReader(local, "Quiet", 1, position);
            assertThat(reader.begin(HOUR)).isNull();
            var _ = reader.readSome(1_000, () -> {});
            position = reader.end();
            assertThat(reader.mustBeSaved())
                    .isGreaterThanOrEqualTo(position.pass().stamp());
        }
        assertThat(position).isEqualTo(Position.after(new Moment(WRITTEN, HOUR)));
    }

    private static <T> T fake(Class<T> type, BiFunction<String, Object[], Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answers.apply(method.getName(), arguments)));
    }
}
