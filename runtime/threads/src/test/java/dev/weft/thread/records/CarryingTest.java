package dev.weft.thread.records;

import static dev.weft.thread.records.RecordSet.NONE;
import static dev.weft.thread.records.RecordSets.LARGE_BOUND;
import static dev.weft.thread.records.RecordSets.SMALL_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Records;
import dev.weft.model.Stamp;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What sets have, what writes append, and what both cost. */
class CarryingTest {
    private final ToyCluster cluster = new ToyCluster();
    private final ToyNode one = cluster.node(0, 1);
    private final ToyNode two = cluster.node(2, 3);

    @Test
    void aWriteLogsWhatItFollowsOnce() {
        RecordSet made = one.write(1, "b", one.write(0, "a", NONE));
        RecordSet first = two.write(2, "c", one.carry(made, two));
        RecordSet second = two.write(2, "d", one.carry(made, two).union(first));
        one.write(0, "e", two.carry(second, one));

        assertThat(one.guests(1)).containsExactly("a");
        assertThat(two.guests(2)).containsExactlyInAnyOrder("a", "b");
        assertThat(one.guests(0)).containsExactlyInAnyOrder("b", "c", "d");
    }

    @Test
    void aSavedWriteSavesAllThatItFollowed() {
        RecordSet a = one.write(0, "a", NONE);
        RecordSet arrived = one.carry(a, two);
        RecordSet b = two.write(3, "b", arrived);
        two.write(2, "c", b);
        two.saveLog(2);

        assertThat(List.of(arrived, b)).allMatch(RecordSet::isEmpty);
        assertThat(one.carry(a, two)).isSameAs(NONE);
        assertThat(one.sets.isSaved(a)).isFalse();
    }

    @Test
    void aHeadTellsWhatItsNodesLogsHaveSaved() {
        RecordSet made = one.write(1, "b", one.write(0, "a", NONE));
        byte[] underWay = one.encode(made);
        RecordSet arrived = two.sets.arrive(underWay);
        one.saveLog(0);

        assertThat(two.sets.arrive(newsForTwo())).isSameAs(NONE);
        assertThat(two.open(arrived)).containsExactly("b");
        assertThat(two.open(two.sets.arrive(underWay))).containsExactly("b");
        assertThat(two.open(one.carry(one.write(0, "c", NONE), two))).containsExactly("c");
        assertThat(newsForTwo()).isEmpty();
    }

    @Test
    void oldSavesAreNotTold() {
        one.write(0, "a", NONE);
        one.saveLog(0);
        cluster.loop.runFor(10);

        assertThat(newsForTwo()).isEmpty();
    }

    private byte[] newsForTwo() {
        Out news = new Out();
        assertThat(one.sets.pack(NONE, 0, two.self(), news)).isTrue();
        return news.toBytes();
    }

    @Test
    void aSaveInALaterTermSaysNothingOfAnEarlierOne() {
        HomeSaves primary = new HomeSaves(new KnownRecords());
        KnownRecords known = new KnownRecords();
        HomeSaves other = new HomeSaves(known);
        Out news = new Out();
        primary.saved(7, Stamp.of(2, 5), 0);
        primary.write(0, 0, news);
        other.hear(news.toBytes());

        assertThat(covers(known, 7, Stamp.of(2, 5))).isTrue();
        assertThat(covers(known, 7, Stamp.of(1, 3))).isFalse();
    }

    private static boolean covers(KnownRecords known, int shard, long stamp) {
        return known.placeOf(Records.encode(0, shard, stamp, 0, 0, new Out(), 0), 0) == KnownRecords.SAVED;
    }

    /** There are more of them than slots, so they evict each other. */
    @Test
    void aRecordNeverHasThePlaceOfAnother() {
        KnownRecords known = new KnownRecords();
        MetRecords met = new MetRecords();
        for (int i = 1; i < 60_000; i++) {
            int shard = i % 300 * 219;
            long stamp = Stamp.of(1 + i % 7, i / 2100);
            byte[] record = Records.encode(0, shard, stamp, 0, 0, new Out(), 0);
            assertThat(known.placeOf(record, 0)).isEqualTo(KnownRecords.UNKNOWN);
            known.setPlace(record, 0, record.length, i);
            assertThat(known.placeOf(record, 0)).isEqualTo(i);
            assertThat(met.add(shard, stamp)).isTrue();
            assertThat(met.add(219, Stamp.of(2, 0))).isFalse();
        }
    }

    @Test
    void notesThatAreLostRepeatedOrLateCoverNothingUnsaved() {
        Random random = new Random(1);
        HomeSaves primary = new HomeSaves(new KnownRecords());
        KnownRecords known = new KnownRecords();
        HomeSaves other = new HomeSaves(known);
        List<byte[]> notes = new ArrayList<>();
        int[][] savedByShardAndTerm = new int[3][102];
        int covered = 0;
        for (int step = 0; step < 5000; step++) {
            int shard = random.nextInt(3);
            int term = 1 + step / 50 + random.nextInt(2);
            int saved = savedByShardAndTerm[shard][term];
            assertThat(covers(known, shard, Stamp.of(term, saved + 1))).isFalse();
            covered += covers(known, shard, Stamp.of(term, saved)) ? 1 : 0;

            primary.saved(shard, Stamp.of(term, ++savedByShardAndTerm[shard][term]), 0);
            Out note = new Out();
            primary.write(Math.max(0, step - random.nextInt(30)), 0, note);
            notes.add(note.toBytes());
            other.hear(notes.get(Math.max(0, step - random.nextInt(60))));
        }
        assertThat(covered).isPositive();
    }

    @Test
    void largeSetsInARowStartOneSave() {
        one.encode(one.write(0, "a", SMALL_BOUND, NONE));
        RecordSet second = one.write(1, "b", SMALL_BOUND, NONE);
        one.encode(second);
        assertThat(one.log(1).hurried).isZero();

        cluster.loop.runFor(1);
        one.encode(second);
        assertThat(one.log(1).hurried).isEqualTo(one.log(1).written);
    }

    @Test
    void aRecordNamesItsKeysLastOneUntilItsHomeHasSavedThat() {
        one.write(0, "a1", NONE);
        one.write(0, "b", NONE);
        RecordSet second = one.write(0, "a2", NONE);
        assertThat(one.open(second)).containsExactly("a2", "a1");
        assertThat(one.sets.ofKey(0, ToyNode.keyOf("a"))).isSameAs(second);

        one.write(1, "c", second);
        one.saveLog(1);
        assertThat(one.sets.ofKey(0, ToyNode.keyOf("a"))).isSameAs(NONE);
        assertThat(indexBefore(one.write(0, "a3", NONE))).isEqualTo(3);

        one.write(0, "b", NONE);
        one.saveLog(0);
        assertThat(indexBefore(one.write(0, "a4", NONE))).isEqualTo(5);
    }

    private long indexBefore(RecordSet write) {
        Records records = new Records().over(one.encode(write));
        assertThat(records.next()).isTrue();
        return Stamp.index(records.after());
    }

    @Test
    void aSetOverItsBoundIsRefusedWhole() {
        RecordSet large = one.write(0, "b", SMALL_BOUND, one.write(0, "a", NONE));

        assertThat(one.sets.encode(large, SMALL_BOUND)).isNull();
        assertThat(one.sets.follow(1, large, SMALL_BOUND)).isFalse();
        assertThat(one.guests(1)).isEmpty();

        assertThat(one.sets.follow(1, large, LARGE_BOUND)).isTrue();
        assertThat(one.guests(1)).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void onlyASetOverTheSmallBoundStartsASave() {
        RecordSet small = one.write(0, "a", NONE);
        assertThat(one.sets.encode(small, LARGE_BOUND)).isNotEmpty();
        assertThat(one.log(0).hurried).isZero();

        assertThat(one.sets.encode(one.write(0, "b", SMALL_BOUND, small), LARGE_BOUND))
                .isNotEmpty();
        assertThat(one.log(0).hurried).isEqualTo(one.log(0).written);
    }

    @Test
    void aNodeThatOnlyPassesOnALargeSetLogsNothing() {
        RecordSet arrived = one.carry(one.write(0, "a", SMALL_BOUND, NONE), two);

        assertThat(two.open(arrived)).containsExactly("a");
        assertThat(List.of(two.guests(2), two.guests(3))).allMatch(List::isEmpty);
    }

    @Test
    void aVisitCostsNoMoreWithALongerBacklog() {
        assertThat(stepsOfAVisit(100_000))
                .isLessThanOrEqualTo(stepsOfAVisit(1_000))
                .isLessThan(1_000);
    }

    private static long stepsOfAVisit(int backlog) {
        ToyCluster cluster = new ToyCluster();
        ToyNode caller = cluster.node(0);
        ToyNode hot = cluster.node(1);
        RecordSet object = NONE;
        for (int i = 0; i < backlog; i++) {
            object = hot.write(
                    1, "h", caller.carry(caller.write(0, "c", NONE), hot).union(object));
            caller.saveLog(0);
        }
        long before = hot.sets.steps();
        object = hot.write(1, "h", caller.carry(caller.write(0, "c", NONE), hot).union(object));
        assertThat(hot.sets.encode(object, LARGE_BOUND)).isNull();
        hot.sets.save(object, () -> {});
        assertThat(hot.log(1).guests).hasSize(backlog + 1);
        return hot.sets.steps() - before;
    }

    @Test
    void aRepeatedUnionMakesNoLink() {
        RecordSet a = one.write(0, "a", NONE);
        RecordSet b = one.write(1, "b", NONE);
        RecordSet both = a.union(b);
        RecordSet c = one.write(0, "c", both);

        assertThat(List.of(both.union(a), b.union(both), both.union(both), NONE.union(both)))
                .containsOnly(both);
        assertThat(both.union(c)).isSameAs(c);
    }

    @Test
    void aThreadThatOnlyReadsDoesNotGrowItsSetForEver() {
        List<RecordSet> objects = List.of(one.write(0, "a", NONE), one.write(0, "b", NONE), one.write(0, "c", NONE));
        List<RecordSet> arrived =
                objects.stream().map(set -> one.carry(set, two)).toList();
        RecordSet reader = NONE;
        for (int i = 0; i < 1_000; i++) {
            reader = reader.union(arrived.get(i % 3));
            cluster.loop.runFor(0);
            if (two.log(2).hurried > two.log(2).saved) {
                two.saveLog(2);
            }
        }
        assertThat(reader).isSameAs(NONE);
    }

    @Test
    void theHorizonEmptiesTheSetsOfParkedThreads() {
        RecordSet ofZero = one.carry(one.write(0, "a", NONE), two);
        RecordSet ofOne = one.carry(one.write(1, "b", NONE), two);
        RecordSet own = two.write(2, "c", NONE);
        RecordSet ofEndedTerm = two.write(3, "d", NONE);
        List<RecordSet> passed = List.of(ofZero, ofZero.union(own), ofEndedTerm);
        List<RecordSet> excepted = List.of(ofOne, ofOne.union(ofZero));
        two.saveLog(2);
        cluster.moveTo(one, 3);

        cluster.moveHorizon(1);
        assertThat(passed).allMatch(RecordSet::isEmpty);
        assertThat(excepted).allSatisfy(set -> assertThat(two.open(set)).containsExactly("b"));
        assertThat(two.sets.remembered()).map(ToyNode::names).containsExactly(List.of("b"));

        cluster.moveHorizon();
        List<RecordSet> all = new ArrayList<>(passed);
        all.addAll(excepted);
        all.add(own);
        assertThat(all)
                .allMatch(set -> set.isEmpty() && set.first == null && set.second == null && set.records.length == 0);
        assertThat(two.sets.remembered()).isEmpty();
    }

    @Test
    void anExpelledNodeBelievesNoLaterHorizon() {
        RecordSet perhapsLost = one.carry(one.write(0, "a", NONE), two);
        two.local.expel("the test says so");
        cluster.moveHorizon();
        assertThat(two.sets.isSaved(perhapsLost)).isFalse();
    }
}
