package dev.weft.thread.records;

import dev.weft.model.Records;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded sets that this node has received or found in a log, until the horizon passes them. A record that is saved as a
 * guest stays too, since its home may yet lose it. Nothing indexes them, since only a {@link Rescue} reads them.
 *
 * <p>It also empties the links that no log of this node will save.
 */
final class Remembered {
    /** A round with this many links is searched for saved ones, so that memory does not depend on a moving known.horizon(). */
    private static final int MANY_LINKS = 1 << 16;

    /** All that has its newest record in one round. */
    static final class Round {
        final Remembered memory;
        final long number;

        /** Each has the open ancestors of its records. */
        private final List<byte[]> sets = new ArrayList<>();

        /** These are saved, and so are their ancestors. */
        private final List<byte[]> savedSets = new ArrayList<>();

        private final List<RecordSet> links = new ArrayList<>();
        private int linkLimit = MANY_LINKS;

        private Round(Remembered memory, long number) {
            this.memory = memory;
            this.number = number;
        }

        void add(byte[] set) {
            sets.add(set);
        }

        void addSaved(byte[] set) {
            savedSets.add(set);
        }
    }

    final Consumer<RecordSet> onLongChain;

    private final KnownRecords known;
    private final Long2ObjectLinkedOpenHashMap<Round> rounds = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable Round lastUsed;

    Remembered(KnownRecords known, Consumer<RecordSet> onLongChain) {
        this.known = known;
        this.onLongChain = onLongChain;
    }

    Round round(long number) {
        return lastUsed != null && lastUsed.number == number ? lastUsed : find(number);
    }

    private Round find(long number) {
        Round round = rounds.get(number);
        if (round == null) {
            round = new Round(this, number);
            rounds.put(number, round);
        }
        lastUsed = round;
        return round;
    }

    /** The link is emptied once the horizon has passed it. */
    void watch(RecordSet link) {
        Round round = round(link.round().number);
        if (round.links.size() >= round.linkLimit) {
            thinOut(round);
        }
        round.links.add(link);
    }

    private void thinOut(Round round) {
        round.links.removeIf(this::clearIfSaved);
        round.linkLimit = Math.max(MANY_LINKS, 2 * round.links.size());
    }

    List<byte[]> sets() {
        return rounds.values().stream().flatMap(round -> round.sets.stream()).toList();
    }

    List<byte[]> savedSets() {
        return rounds.values().stream()
                .flatMap(round -> round.savedSets.stream())
                .toList();
    }

    void forgetBehindHorizon() {
        lastUsed = null;
        rounds.values().removeIf(round -> round.number < known.horizon().round() && forget(round));
    }

    /** Shows the visitor the links that are open only because the horizon excepts a shard. */
    void forEachOverdue(Consumer<RecordSet> visitor) {
        rounds.values().stream()
                .filter(round -> round.number < known.horizon().round())
                .forEach(round -> round.links.forEach(visitor));
    }

    /** Returns whether nothing is left of the round. */
    private boolean forget(Round round) {
        if (known.horizon().excepted().isEmpty()) {
            round.links.forEach(RecordSet::clear);
            return true;
        }
        round.sets.removeIf(this::isPassed);
        round.savedSets.removeIf(this::isPassed);
        round.links.removeIf(this::clearIfSaved);
        return round.sets.isEmpty() && round.savedSets.isEmpty() && round.links.isEmpty();
    }

    private boolean isPassed(byte[] set) {
        for (Records records = new Records().over(set); records.next(); ) {
            if (!known.horizon().hasPassed(records.shard(), records.round())) {
                return false;
            }
        }
        return true;
    }

    /** It looks no further than the link itself, since those behind it are older and have had their turn. */
    private boolean clearIfSaved(RecordSet link) {
        if (isOpen(link.first) || isOpen(link.second) || !known.areSaved(link.records, link.start)) {
            return false;
        }
        link.clear();
        return true;
    }

    private static boolean isOpen(@Nullable RecordSet link) {
        return link != null && !link.isEmpty();
    }

    static long highestRound(byte[] set) {
        long highest = 0;
        for (Records records = new Records().over(set); records.next(); ) {
            highest = Math.max(highest, records.round());
        }
        return highest;
    }
}
