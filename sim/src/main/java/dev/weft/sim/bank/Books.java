package dev.weft.sim.bank;

import dev.weft.model.Ref;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What callers have been told of each transfer and note, against which every audit is judged. */
final class Books {
    private static final String RULE = "Atomic";

    /** It moves money between its first two accounts, and is only booked in any others. */
    record Transfer(long number, List<Ref> accounts) {}

    /** What is known at one time. Neither outcome can change afterwards. */
    record Known(Set<Long> committed, Set<Long> over, Map<Long, Ref> notes) {}

    private final Timeline timeline;
    private final List<Transfer> transfers = new ArrayList<>();
    private final Set<Long> committed = new TreeSet<>();
    private final Set<Long> undone = new TreeSet<>();

    /** Those that have failed and are not tried again. The next audit shows their outcome. */
    private final Set<Long> failed = new TreeSet<>();

    private final Map<Long, Ref> notes = new TreeMap<>();

    Books(Timeline timeline) {
        this.timeline = timeline;
    }

    Transfer add(List<Ref> accounts) {
        transfers.add(new Transfer(transfers.size(), accounts));
        return transfers.getLast();
    }

    void committed(Transfer transfer) {
        committed.add(transfer.number);
        requireOneOutcome(transfer);
    }

    void undone(Transfer transfer) {
        undone.add(transfer.number);
        requireOneOutcome(transfer);
    }

    private void requireOneOutcome(Transfer transfer) {
        require(
                !committed.contains(transfer.number) || !undone.contains(transfer.number),
                transfer + " was both committed and undone");
    }

    void failed(Transfer transfer) {
        failed.add(transfer.number);
    }

    void noted(long note, Ref account) {
        notes.put(note, account);
    }

    Known known() {
        return new Known(new TreeSet<>(committed), new TreeSet<>(failed), new TreeMap<>(notes));
    }

    /** A thread that began when that was known has held these accounts' monitors together, and has returned with their states. */
    void audit(Known before, Map<Ref, Account> seen) {
        for (Transfer transfer : transfers) {
            List<Integer> counts = transfer.accounts.stream()
                    .filter(seen::containsKey)
                    .map(ref -> Collections.frequency(Objects.requireNonNull(seen.get(ref)).transfers, transfer.number))
                    .distinct()
                    .toList();
            require(counts.size() <= 1, "an audit saw a part of " + transfer);
            if (counts.equals(List.of(0))) {
                require(!before.committed.contains(transfer.number), transfer + " is lost");
                if (before.over.contains(transfer.number)) {
                    undone(transfer);
                }
            } else if (!counts.isEmpty()) {
                require(counts.getFirst() <= 1, transfer + " counts " + counts.getFirst() + " times");
                committed(transfer);
            }
        }
        before.notes.forEach((note, ref) -> {
            Account account = seen.get(ref);
            require(account == null || account.notes.contains(note), "note " + note + " of " + ref + " is lost");
        });
    }

    void require(boolean holds, String otherwise) {
        if (!holds) {
            timeline.fail(RULE, otherwise);
        }
    }
}
