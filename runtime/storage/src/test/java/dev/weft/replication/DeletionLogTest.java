package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Horizon;
import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.wire.In;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which deletions a shard notes for feeds, and for how long. */
class DeletionLogTest {
    private final Cluster cluster = new Cluster(1, 3, 3, 1);

    DeletionLogTest() {
        cluster.writing = false;
        cluster.ledgers.getFirst().waived = true;
        cluster.await("service", () -> cluster.served(0) && cluster.whole());
    }

    private <V> V onPrimary(Function<Shards, V> action) {
        List<V> result = new ArrayList<>();
        FakeNode primary = cluster.primary(0);
        primary.run(() -> result.add(action.apply(primary.shards)));
        return result.getFirst();
    }

    private long follow() {
        return onPrimary(shards -> shards.follow(0, "F"));
    }

    private void create(String type, String key) {
        var _ = onPrimary(shards -> shards.write(0, Ref.of(type, key), new byte[8], 0, 0));
    }

    private byte[] delete(String type, String key) {
        return onPrimary(shards -> shards.write(0, Ref.of(type, key), null, shards.saved(0), 0));
    }

    private void createAndDelete(String type, String key) {
        create(type, key);
        var _ = delete(type, key);
    }

    private void passHours(int hours) {
        cluster.controllers.timeOfDayMillis += TimeUnit.HOURS.toMillis(hours);
        for (int i = 0; i < 3; i++) {
            cluster.primary(0).moveHorizon(new Horizon(1, IntSet.of()));
        }
    }

    /** Every copy must have the same. */
    private void assertNotedAfter(long since, List<String> expected) {
        cluster.time.run(2_000 * MILLI);
        for (FakeNode voter : cluster.voters(0)) {
            Store.Copy copy = voter.store.copy(0);
            List<String> keys = new ArrayList<>();
            for (Ref block : copy.refs(DeletedKeys.prefix())) {
                DeletedKeys.forEachAfter(
                        since,
                        new In(copy.read(block)),
                        copy.version(block),
                        Ref.prefix("F"),
                        ref -> keys.add(ref.key()));
            }
            assertThat(keys).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void onlyTheDeletionsOfAFollowedClassAreNotedAndTheyShareBlocks() {
        createAndDelete("F", "before any reader");
        assertThat(cluster.primary(0).shards.size(0)).isZero();
        var _ = follow();
        createAndDelete("G", "of another class");
        List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "key-" + i).toList();
        keys.subList(0, 600).forEach(key -> createAndDelete("F", key));
        long middle = onPrimary(shards -> shards.written(0));
        keys.subList(600, 1000).forEach(key -> createAndDelete("F", key));

        assertNotedAfter(0, keys);
        assertNotedAfter(middle, keys.subList(600, 1000));
        assertThat(cluster.primary(0).shards.size(0)).isLessThan(6);
    }

    @Test
    void aDeletionThatIsRescuedWithoutItsNoteIsNotedAgain() {
        create("F", "a");
        long keptAfter = follow();
        cluster.time.run(2_000 * MILLI);
        byte[] deletion = delete("F", "a");

        cluster.controllers.clears = false;
        int first = cluster.nodes.indexOf(cluster.primary(0));
        cluster.crash(first, 0);
        cluster.time.run(1_000 * MILLI);
        cluster.restart(first, new MemoryDisk());
        assertThat(cluster.primary(0).store.copy(0).refs(DeletedKeys.prefix())).isEmpty();
        var _ = onPrimary(shards -> shards.keep(0, deletion, deletion.length, 0));
        cluster.controllers.clears = true;
        cluster.await("opening", () -> cluster.served(0) && cluster.whole());

        assertThat(cluster.primary(0).store.copy(0).read(Ref.of("F", "a"))).isNull();
        assertNotedAfter(keptAfter, List.of("a"));
        assertThat(follow()).isEqualTo(keptAfter);
    }

    @Test
    void notesAreKeptForSevenDaysAndAReaderIsToldWhichAreGone() {
        long atFirst = follow();
        createAndDelete("F", "old");
        long afterOld = onPrimary(shards -> shards.written(0));
        passHours(7 * 24);
        assertThat(follow()).isEqualTo(atFirst);
        createAndDelete("F", "new");
        assertNotedAfter(0, List.of("old", "new"));

        passHours(2);
        assertNotedAfter(0, List.of("new"));
        assertThat(follow()).isGreaterThan(atFirst).isLessThanOrEqualTo(afterOld);
    }

    @Test
    void aClassThatNobodyHasReadForSevenDaysCostsNothingAgain() {
        var _ = follow();
        createAndDelete("F", "noted");
        passHours(7 * 24 + 2);
        createAndDelete("F", "not noted");
        long afterBoth = onPrimary(shards -> shards.written(0));
        assertNotedAfter(0, List.of());
        assertThat(follow()).isGreaterThan(afterBoth);
    }
}
