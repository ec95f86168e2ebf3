package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Pair;
import dev.weft.models.keep.data.Write;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's objects on its primary, for one term: opening (rule 8), writing (rule 2) and claiming (rule 5). */
final class Service {
    private enum Stage {
        UNREAD,
        READ,
        OPENING,
        OPEN
    }

    /** An object that stays on an earlier primary, which had it in that term. */
    record Loan(Member borrower, int term) {}

    /** What a giver tells its successor. */
    record Note(boolean wasOpen, Map<Key, Loan> lent) {}

    final Map<Key, Loan> lent = new LinkedHashMap<>();
    final Leader leader;

    private final Member member;
    private final World world;
    private final Map<Key, List<LogRecord>> sets = new HashMap<>();
    private final ArrayDeque<LogRecord> unsavedAtHome = new ArrayDeque<>();
    private Stage stage = Stage.UNREAD;

    Service(Leader leader) {
        this.leader = leader;
        member = leader.member;
        world = member.world;
    }

    boolean isRead() {
        return stage != Stage.UNREAD;
    }

    boolean isOpen() {
        return stage == Stage.OPEN;
    }

    /** The term's start is saved, and so is every guest before it. */
    void read(@Nullable Note note) {
        if (note == null || !world.has(Flaw.SUCCESSOR_IGNORES_GUESTS)) {
            member.pool.found(leader.log().guests());
            member.rescue.found(leader.log().guests());
        }
        stage = Stage.READ;
        if (note != null && (note.wasOpen || world.has(Flaw.EVERY_SUCCESSOR_SERVES))) {
            lent.putAll(note.lent);
            stage = Stage.OPEN;
        }
    }

    void openIfCleared() {
        if (stage != Stage.READ || leader.entry().closed) {
            return;
        }
        List<LogRecord> missing = leader.log().guests().stream()
                .filter(this::isMissing)
                .sorted(Comparator.comparingLong(LogRecord::stamp))
                .toList();
        Map<Long, LogRecord> replayed = new TreeMap<>();
        for (LogRecord guest : missing) {
            LogRecord earlier = replayed.get(guest.after());
            // Only beyond the assumptions can a key's earlier record be gone.
            if (guest.after() <= cut(guest)
                    || (earlier != null && earlier.key().equals(guest.key()))
                    || world.has(Flaw.REPLAYS_ACROSS_A_GAP)) {
                replayed.put(guest.stamp(), guest);
            }
        }
        world.judge.replaying(leader.log(), replayed.values(), missing.size() - replayed.size());
        stage = Stage.OPENING;
        leader.append(leader.log().open(List.copyOf(replayed.values())));
        leader.whenSaved(saved -> {
            if (saved) {
                stage = Stage.OPEN;
                world.judge.opened(leader);
            }
        });
    }

    private boolean isMissing(LogRecord guest) {
        Log log = leader.log();
        return guest.home() == leader.shard
                && (guest.stamp() > cut(guest) || world.has(Flaw.REPLAYS_BELOW_THE_CUT))
                && (guest.stamp() > log.mark() || world.has(Flaw.REPLAYS_BELOW_THE_MARK));
    }

    /** It is the log's true cut even after an accepted loss, when the product's {@code Shards.saved} calls earlier terms whole. */
    private long cut(LogRecord guest) {
        int term = Pair.first(guest.stamp());
        return world.has(Flaw.SALVAGED_TERMS_COUNT_AS_WHOLE) && term < leader.entry().salvagedBefore
                ? Long.MAX_VALUE
                : leader.log().cut(term);
    }

    @Nullable
    Write value(Key key) {
        return leader.log().value(key);
    }

    /** The open records that the key's value made or followed. */
    List<LogRecord> set(Key key) {
        return member.pool.open(sets.getOrDefault(key, List.of()));
    }

    /** Appends the open records that the writes follow, and then one record for the writes. */
    LogRecord write(List<Write> writes, Collection<LogRecord> followed) {
        Key key = writes.getLast().key();
        List<LogRecord> guests = member.pool.open(followed);
        boolean late = world.has(Flaw.LOGS_GUESTS_LAST);
        if (!guests.isEmpty() && !late && !world.has(Flaw.LOGS_NO_GUESTS)) {
            member.keeper.append(leader, guests, _ -> {});
        }
        long after = Math.max(
                leader.saved(), sets.containsKey(key) ? sets.get(key).getLast().stamp() : 0);
        LogRecord record = new LogRecord(leader.log().stamp() + 1, member.round(), after, value(key), writes);
        leader.append(leader.log().apply(record));
        List<LogRecord> set = Stream.concat(guests.stream(), Stream.of(record)).toList();
        member.pool.take(set);
        sets.put(key, set);
        unsavedAtHome.add(record);
        leader.whenSaved(saved -> {
            if (saved) {
                unsavedAtHome.remove(record);
                world.judge.savedAtHome(record);
                member.pool.forget(record); // Nobody need rescue what its home has saved.
            }
        });
        if (late) {
            member.keeper.append(leader, guests, _ -> {});
        }
        return record;
    }

    /** The round below which all of the shard's records are saved at home. */
    long claim() {
        return unsavedAtHome.isEmpty()
                ? member.round()
                : unsavedAtHome.getFirst().round();
    }

    /** Null if the object is here. A loan ends with its borrower's eviction. */
    @Nullable
    Loan loan(Key key) {
        Loan loan = lent.get(key);
        return loan != null && member.view.members()[loan.borrower.id] == loan.borrower.incarnation ? loan : null;
    }

    /** The objects in which threads wait stay here, with their sets. */
    Note end() {
        if (isOpen()) {
            for (Key key : member.threads.objectsInUse(leader.shard)) {
                if (member.loans.borrowed(key) == null) {
                    Loan loan = new Loan(member, leader.term);
                    member.loans.borrow(key, loan, value(key), set(key));
                    lent.put(key, loan);
                }
            }
        }
        return new Note(isOpen(), lent);
    }
}
