package dev.weft.membership.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ViewDelta.Condemned;
import dev.weft.membership.protocol.ViewDelta.StuckOn;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.placement.Layout;
import dev.weft.wire.In;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
    private static final byte[] NO_SHARDS = Encodings.bytes(out -> Layout.EMPTY.writeSince(0, out));
    private static final ThreadId THREAD = new ThreadId(1, 7);

    private final ClusterView first = ClusterView.EMPTY.apply(new ViewDelta(
            0,
            3,
            3,
            2,
            0,
            List.of(peer(1), peer(2), peer(3)),
            List.of(3L),
            List.of(),
            List.of(new Condemned(THREAD, "asked", 3)),
            List.of(new StuckOn(2, List.of(new View.Stuck(THREAD, List.of(-1L))))),
            NO_SHARDS,
            Restoration.NEVER));
    private final ViewDelta next = new ViewDelta(
            3,
            5,
            5,
            4,
            3,
            List.of(peer(5)),
            List.of(),
            List.of(new Departure(2, "node n2", 5, "it died")),
            List.of(),
            List.of(),
            NO_SHARDS,
            Restoration.NEVER);

    @Test
    void aDeltaEndsWhatItShouldAndLeavesTheOldViewAlone() {
        ClusterView second = first.apply(ViewDelta.read(new In(Encodings.bytes(next))));

        assertThat(second.members()).containsExactly(peer(1), peer(5));
        assertThat(second.describeGone(2)).isEqualTo("node n2 was evicted because it died");
        assertThat(second.condemned()).isEmpty();
        assertThat(first.members()).containsExactly(peer(1), peer(2));
        assertThat(first.stuck()).hasSize(1);
        assertThat(first.condemned()).containsEntry(THREAD, "asked");
    }

    @Test
    void anEvictedMembersStuckThreadsStayUntilTheEvictionIsStable() {
        ClusterView evicted = first.apply(next);
        ClusterView later = withStableEpoch(evicted, evicted.stableEpoch());

        assertThat(evicted.stuck()).hasSize(1).isEqualTo(first.stuck());
        assertThat(later.stuck()).isEqualTo(first.stuck());
        assertThat(ClusterView.read(new In(Encodings.bytes(later))).stuck()).isEqualTo(first.stuck());
        assertThat(withStableEpoch(later, later.fenceEpoch()).stuck()).isEmpty();
    }

    @Test
    void aMemberIsFencedOnceItsOwnEvictionIsStable() {
        ClusterView evicted = first.apply(next);
        ClusterView inLaterBarrier = evicted.apply(new ViewDelta(
                5, 6, 6, 4, 5, List.of(), List.of(), List.of(), List.of(), List.of(), NO_SHARDS, Restoration.NEVER));

        assertThat(evicted.isFenced(2)).isFalse();
        assertThat(inLaterBarrier.isFenced(2)).isTrue();
        assertThat(inLaterBarrier.isFenced(4)).as("of which there is no record").isFalse();
        assertThat(withStableEpoch(inLaterBarrier, 6).isFenced(4)).isTrue();
        assertThat(withStableEpoch(inLaterBarrier, 6).isFenced(1)).isFalse();
    }

    @Test
    void aLiveMembersStuckThreadsOutlastTheBarrier() {
        assertThat(withStableEpoch(first, first.fenceEpoch()).stuck())
                .hasSize(1)
                .isEqualTo(first.stuck());
    }

    @Test
    void aWholeViewGoesOnLikeTheOneItCameFrom() {
        ClusterView copy = ClusterView.read(new In(Encodings.bytes(first)));

        assertThat(copy.stuck()).isEqualTo(first.stuck());
        assertThat(copy.condemned()).isEqualTo(first.condemned());
        assertThat(Encodings.bytes(copy.apply(next))).isEqualTo(Encodings.bytes(first.apply(next)));
    }

    @Test
    void aDeltaFromAnotherEpochIsRefused() {
        assertThatThrownBy(() -> ClusterView.EMPTY.apply(next)).hasMessageContaining("does not fit");
    }

    private static ClusterView withStableEpoch(ClusterView view, long stable) {
        return view.apply(new ViewDelta(
                view.epoch(),
                view.epoch() + 1,
                view.fenceEpoch(),
                view.nodeFence(),
                stable,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                NO_SHARDS,
                Restoration.NEVER));
    }

    private static Peer peer(long incarnation) {
        return new Peer(incarnation, "n" + incarnation, "m", true, new Address("127.0.0.1", 1));
    }
}
