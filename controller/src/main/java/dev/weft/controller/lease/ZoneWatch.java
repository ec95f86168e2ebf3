package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.Beat;
import dev.weft.controller.quorum.Peers;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.placement.Layout;
import dev.weft.placement.Zones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the shard map cannot say of {@link Zones}: where the controllers are, and whether a write from before the zones is still in one. */
final class ZoneWatch {
    private final Peers peers;
    private final Horizons horizons;
    private final String ownZone;

    /** Every log has saved in two zones from this epoch on, as far as this controller has seen. 0 if one does not now. */
    private long apartSince;

    ZoneWatch(Peers peers, Horizons horizons, String ownZone) {
        this.peers = peers;
        this.horizons = horizons;
        this.ownZone = ownZone;
    }

    void reset(ClusterView view) {
        apartSince = 0;
        applied(view);
    }

    void applied(ClusterView view) {
        if (!Zones.savesInTwo(view.shards())) {
            apartSince = 0;
        } else if (apartSince == 0) {
            apartSince = view.epoch();
        }
    }

    /** An earlier record may be saved only as a guest, in a log that was in one zone. That is over once its own log has it. */
    Optional<String> earlierWrites() {
        return apartSince > horizons.epochClaimedByAll()
                ? Optional.of("the latest writes are not yet known to be in two zones")
                : Optional.empty();
    }

    /** The zone that has a majority of the controllers, or empty. One that has never been heard is in none. */
    String zoneOfMajority() {
        List<String> zones =
                IntStream.range(0, peers.size()).mapToObj(this::zoneOf).toList();
        return zones.stream()
                .filter(zone -> Collections.frequency(zones, zone) >= peers.majority())
                .findAny()
                .orElse("");
    }

    private String zoneOf(int index) {
        Beat beat = peers.lastBeat(index);
        return index == peers.self()
                ? ownZone
                : beat == null ? "" : beat.location().zone();
    }

    /**
     * Why this controller may not run in that cluster, or null. Zones that are gone count until they are drained, and a drain needs
     * the controllers. So none is refused while only one zone is left.
     */
    @Nullable
    String refusal(Layout layout) {
        if (!Zones.areEnoughUp(layout)) {
            return null;
        }
        if (ownZone.isEmpty()) {
            return Zones.lacksZone("it", Zones.counted(layout.nodes()));
        }
        return zoneOfMajority().equals(ownZone) ? Zones.crowdsControllers(ownZone) : null;
    }

    /** Empty if the loss of any one zone would lose no write and stop no object. */
    List<String> weaknesses(Layout layout) {
        List<String> weaknesses = new ArrayList<>(Zones.weaknesses(layout));
        if (weaknesses.isEmpty()) {
            earlierWrites().ifPresent(weaknesses::add);
        }
        if (!layout.isZoned()) {
            return weaknesses;
        }
        List<String> voting = new ArrayList<>();
        List<String> unfit = new ArrayList<>();
        for (int index = 0; index < peers.size(); index++) {
            Beat beat = peers.lastBeat(index);
            if (index != peers.self()
                    && (beat == null || !peers.hears(index) || !beat.post().caughtUp())) {
                unfit.add("controller-" + (index + 1) + " is away");
            } else if (zoneOf(index).isEmpty()) {
                unfit.add("controller-" + (index + 1) + " has no zone");
            } else {
                voting.add(zoneOf(index));
            }
        }
        int inOneZone = voting.stream()
                .mapToInt(zone -> Collections.frequency(voting, zone))
                .max()
                .orElse(0);
        if (voting.size() - inOneZone < peers.majority()) {
            weaknesses.add("the controllers could lose their majority"
                    + (unfit.isEmpty() ? "" : ", since " + String.join(" and ", unfit)));
        }
        return weaknesses;
    }
}
