package dev.weft.thread.records;

import static dev.weft.thread.records.RecordSet.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.records.ToyNode.Report;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a closed shard is sent, and what the controllers are told. */
class RescueTest {
    private final ToyCluster cluster = new ToyCluster();
    private final ToyNode home = cluster.node(0);
    private final ToyNode other = cluster.node(1);
    private final ToyNode holder = cluster.node(2);
    private final ToyNode heir = cluster.node();

    private void failOverAndRead() {
        cluster.failOver(0, heir);
        heir.readLog(0, List.of());
    }

    @Test
    void aNodeOwesARecordAndItsAncestorsUntilItsHomeHasSavedThem() {
        home.carry(home.write(0, "b", other.carry(other.write(1, "a", NONE), home)), holder);
        other.carry(other.write(1, "unrelated", NONE), holder);
        holder.reports.clear();
        failOverAndRead();

        assertThat(heir.guests(0)).containsExactlyInAnyOrder("a", "b");
        cluster.loop.runFor(300);
        assertThat(holder.reports).as("while no log has saved them").isEmpty();
        holder.saveLog(2);
        assertThat(holder.reports).containsExactly(new Report(cluster.nodeFence(), IntList.of(0), IntList.of(2, 0)));
        heir.saveLog(0);
        assertThat(holder.reports).last().isEqualTo(new Report(cluster.nodeFence(), IntList.of(), IntList.of(2, 0)));
    }

    @Test
    void nothingIsReportedUntilAllThatIsRememberedHasBeenLookedThrough() {
        int records = 3 * SlicedScan.SIZE;
        for (int i = 0; i < records; i++) {
            home.carry(home.write(0, "r" + i, NONE), holder);
        }
        holder.reports.clear();
        failOverAndRead();
        assertThat(holder.reports).isEmpty();

        cluster.loop.runFor(10);
        assertThat(heir.guests(0)).hasSize(records);
        heir.saveLog(0);
        assertThat(holder.reports).containsExactly(new Report(cluster.nodeFence(), IntList.of(), IntList.of(2, 0)));
    }

    @Test
    void norUntilTheNodesOwnRecordsAreSaved() {
        holder.write(2, "a", NONE);
        holder.reports.clear();
        failOverAndRead();
        cluster.loop.runFor(10);
        assertThat(holder.reports).isEmpty();

        holder.saveLog(2);
        assertThat(holder.reports).containsExactly(new Report(cluster.nodeFence(), IntList.of(), IntList.of(2, 0)));
    }

    @Test
    void aRecordThatIsSavedAsAGuestIsRescuedToo() {
        ToyNode sender = cluster.node();
        holder.write(2, "b", home.carry(home.write(0, "a", NONE), holder));
        holder.saveLog(2);
        home.log(0).congested = true;
        sender.sets.save(home.carry(home.write(0, "kept", NONE), sender), () -> {});
        cluster.loop.runFor(100);
        other.saveLog(1);
        cluster.nodes.remove(sender);
        failOverAndRead();

        assertThat(heir.guests(0)).containsExactlyInAnyOrder("a", "kept");
    }

    @Test
    void aPrimaryThatStaysAMemberRescuesItsOwnRecords() {
        ToyNode primary = cluster.node(3, 4);
        primary.write(3, "saved", NONE);
        primary.saveLog(3);
        primary.write(4, "host", primary.write(3, "guest", NONE));
        primary.saveLog(4);
        primary.write(3, "open", primary.write(4, "ancestor", NONE));
        cluster.failOver(3, primary);
        primary.readLog(3, List.of());

        assertThat(primary.guests(3)).containsExactlyInAnyOrder("guest", "open", "ancestor");
    }

    @Test
    void aLogCountsAsReadOnlyWithWhatItsGuestsAreOwed() {
        holder.write(2, "b", home.carry(home.write(0, "a", NONE), holder));
        List<byte[]> guests = holder.log(2).guests;
        cluster.failOver(2, other);
        failOverAndRead();
        other.reports.clear();
        other.readLog(2, guests);

        assertThat(other.reports)
                .containsExactly(new Report(cluster.nodeFence(), IntList.of(0), IntList.of(1, 0, 2, 1)));
        assertThat(heir.guests(0)).containsExactly("a");
    }

    @Test
    void aSuccessorRemembersTheGuestsOfTheLogThatItIsHanded() {
        holder.write(2, "b", home.carry(home.write(0, "a", NONE), holder));
        List<byte[]> guests = holder.log(2).guests;
        cluster.moveTo(other, 2);
        other.readLog(2, guests);
        cluster.nodes.remove(holder);
        failOverAndRead();

        assertThat(heir.guests(0)).containsExactly("a");
    }

    @Test
    void aDebtFollowsItsShard() {
        home.carry(home.write(0, "a", NONE), holder);
        cluster.failOver(0, heir);
        cluster.moveTo(other, 0);
        other.readLog(0, List.of());
        assertThat(other.guests(0)).containsExactly("a");

        cluster.moveTo(heir, 0);
        heir.readLog(0, List.of());
        assertThat(heir.guests(0)).containsExactly("a");
    }

    @Test
    void nothingIsOwedThatTheHorizonHasPassed() {
        home.carry(home.write(0, "a", NONE), holder);
        home.saveLog(0);
        cluster.moveHorizon();
        home.carry(home.write(0, "b", NONE), holder);
        cluster.moveHorizon(0);
        failOverAndRead();

        assertThat(heir.guests(0)).containsExactly("b");
    }

    @Test
    void onlyAnOpenShardClaimsAndOnlyWhatItsOwnLogHasSaved() {
        ToyNode primary = cluster.node(3, 4);
        long round = cluster.round();
        primary.write(4, "b", primary.write(3, "a", NONE));
        primary.saveLog(4);
        failOverAndRead();
        assertThat(primary.claims()).containsExactly(3, round, 4, cluster.round());
        assertThat(heir.claims()).isEmpty();

        cluster.clear(0);
        assertThat(heir.claims()).containsExactly(0, cluster.round());
    }
}
