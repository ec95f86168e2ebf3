package dev.weft.thread.records;

import static dev.weft.thread.records.RecordSet.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which log saves a set, and when its waiter hears of that. */
class KeeperTest {
    private final ToyCluster cluster = new ToyCluster();
    private final ToyNode one = cluster.node(0, 1);
    private final ToyNode two = cluster.node(2);
    private int saves;

    private RecordSet save(ToyNode node, RecordSet set) {
        node.sets.save(set, () -> {
            assertThat(set.isEmpty()).isTrue();
            saves++;
        });
        cluster.loop.runFor(0);
        return set;
    }

    @Test
    void aSetWaitsOnlyForItsOwnWrite() {
        save(one, one.write(1, "b", one.write(0, "a", NONE)));
        long stamp = one.log(1).written;
        one.write(1, "c", NONE);
        assertThat(one.log(1).hurried).isEqualTo(stamp);
        assertThat(one.log(0).hurried).isZero();

        one.saveLog(1, stamp - 1);
        assertThat(saves).isZero();
        one.saveLog(1, stamp);
        assertThat(saves).isOne();
    }

    @Test
    void aSlowLogGivesWayToAnotherAndThenToAnotherNode() {
        save(one, one.write(0, "a", NONE));
        cluster.loop.runFor(200);
        assertThat(one.guests(1)).isEmpty();
        cluster.loop.runFor(100);
        assertThat(one.guests(1)).containsExactly("a");
        cluster.loop.runFor(300);
        assertThat(two.guests(2)).containsExactly("a");
        assertThat(saves).isZero();

        two.saveLog(2);
        one.saveLog(0);
        one.saveLog(1);
        assertThat(saves).isOne();
    }

    @Test
    void aNodeWhoseDiskHasStalledAsksAnotherAtOnce() {
        save(one, one.write(0, "a", NONE));
        cluster.loop.runFor(2_000);
        save(one, one.write(0, "b", NONE));
        assertThat(two.guests(2)).contains("b");
    }

    @Test
    void theEndOfATermSavesNothing() {
        RecordSet set = save(one, one.write(0, "a", NONE));
        cluster.moveTo(one, 0);
        one.readLog(0, List.of());
        one.write(0, "b", NONE);
        one.saveLog(0);
        assertThat(one.open(set)).containsExactly("a");

        one.saveLog(1);
        assertThat(saves).isOne();
    }

    @Test
    void aNodeWithoutALogAsksUntilAnotherHasSavedTheSet() {
        ToyNode empty = cluster.node();
        one.log(1).congested = true;
        save(empty, one.carry(one.write(1, "a", NONE), empty));
        assertThat(one.guests(1)).isEmpty();

        cluster.loop.runFor(100);
        assertThat(two.guests(2)).containsExactly("a");
        assertThat(saves).isZero();
        two.saveLog(2);
        assertThat(saves).isOne();
    }

    @Test
    void theHorizonEndsAWait() {
        save(two, one.carry(one.write(0, "a", NONE), two));
        one.saveLog(0);
        cluster.moveHorizon();
        cluster.loop.runFor(100);
        assertThat(saves).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {RecordSets.LARGE_BOUND, Bytes.HUGE + 1})
    void aLargeRecordIsCopiedOnlyIfItsTermEnds(int bytes) {
        save(one, one.write(1, "b", NONE).union(one.write(0, "a", bytes, NONE)));
        cluster.loop.runFor(2_000);
        one.saveLog(0);
        one.saveLog(1);
        cluster.loop.runFor(2_000);
        assertThat(saves).isOne();
        assertThat(one.guests(1)).doesNotContain("a");
        assertThat(two.guests(2)).doesNotContain("a");

        save(one, one.write(0, "c", bytes, NONE));
        cluster.moveTo(two, 0);
        assertThat(one.guests(1)).containsExactly("c");
        one.saveLog(1);
        assertThat(saves).isEqualTo(2);
    }

    @Test
    void aWaitForTheHomeFailsWithItsTerm() {
        List<Boolean> answers = new ArrayList<>();
        one.write(0, "a", NONE);
        one.sets.whenSavedAtHome(0, one.log(0).written, answers::add);
        one.saveLog(0);
        one.write(0, "b", NONE);
        long stamp = one.log(0).written;
        one.sets.whenSavedAtHome(0, stamp, answers::add);
        cluster.moveTo(one, 0);
        one.readLog(0, List.of());
        one.sets.whenSavedAtHome(0, stamp, answers::add);
        cluster.loop.runFor(0);

        assertThat(answers).containsExactly(true, false, false);
    }

    /** Its thread has failed by then, and an outage brings new ones all the time. */
    @Test
    void aSaveThatNoLogCanMakeIsGivenUp() {
        RecordSet set = one.write(0, "a", NONE);
        one.sets.save(set, () -> saves++);
        cluster.loop.runFor(5_000);
        assertThat(saves).isZero();
        cluster.loop.runFor(10_000);
        assertThat(saves).isOne();
        assertThat(one.open(set)).containsExactly("a");

        long requests = one.sets.counts().keepRequests;
        cluster.loop.runFor(60_000);
        assertThat(one.sets.counts().keepRequests).isEqualTo(requests);
    }

    @Test
    void aStalledLogKeepsOnlyItsRecentWaiters() {
        List<Boolean> answers = new ArrayList<>();
        one.write(0, "a", NONE);
        for (int second = 0; second < 100; second++) {
            one.sets.whenSavedAtHome(0, one.log(0).written, answers::add);
            cluster.loop.runFor(1_000);
        }
        assertThat(answers).hasSizeBetween(75, 95).containsOnly(false);
        one.saveLog(0);
        assertThat(answers).hasSize(100).endsWith(true);
    }

    /** Each set that brings such a record to a node is remembered there until the shard is back. */
    @Test
    void theRecordsOfAShardThatCannotSaveStopTravelling() {
        RecordSet atHome = one.write(0, "a", NONE);
        RecordSet abroad = one.carry(atHome, two);
        for (int i = 0; i < 2; i++) {
            cluster.moveHorizon(0);
            cluster.loop.runFor(250);
        }
        one.saveLog(1);
        two.saveLog(2);
        assertThat(one.open(atHome)).isEmpty();
        assertThat(two.open(abroad)).isEmpty();
    }
}
