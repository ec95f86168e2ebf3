package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rule 9: an object on loan. Its writes go to the primary as one whole value with the object's set, one request at a time.
 * The answer brings the record that the primary made of them, or says that it is saved.
 */
final class Borrowed {
    final Key key;
    final Service.Loan loan;

    private final Member member;
    private final World world;
    private final Set<LogRecord> set;
    private final List<Write> unstamped = new ArrayList<>();
    private @Nullable Write value;
    private int stamped;

    /** The primary that has the request, or {@link Entry#NONE}, and its incarnation. */
    private int sentTo = Entry.NONE;

    private int sentToIncarnation;

    Borrowed(Member member, Key key, Service.Loan loan, @Nullable Write value, List<LogRecord> set) {
        this.member = member;
        this.key = key;
        this.loan = loan;
        this.value = value;
        this.set = new LinkedHashSet<>(set);
        world = member.world;
    }

    @Nullable
    Write value() {
        return value;
    }

    List<LogRecord> set() {
        set.removeIf(record -> !member.pool.isOpen(record));
        return List.copyOf(set);
    }

    /** How many writes it has had on loan. */
    int written() {
        return stamped + unstamped.size();
    }

    boolean isStamped(int writes) {
        return stamped >= writes;
    }

    void write(Write write, Collection<LogRecord> followed) {
        value = write;
        unstamped.add(write);
        set.addAll(followed);
        world.count("writes on loan");
    }

    /** A request whose primary is lost is made again. Its first record may be rescued too, which does no harm. */
    void sendWrites() {
        int primary = member.view.entry(key.shard()).primary;
        boolean underWay = sentTo != Entry.NONE && member.view.members()[sentTo] == sentToIncarnation;
        if (unstamped.isEmpty() || underWay || primary == Entry.NONE) {
            return;
        }
        sentTo = primary;
        sentToIncarnation = member.view.members()[primary];
        List<Write> writes = List.copyOf(unstamped);
        List<LogRecord> followed = world.has(Flaw.LOAN_WRITE_WITHOUT_SET) ? List.of() : set();
        member.send(primary, peer -> writeOn(peer, writes, followed));
    }

    private void writeOn(Member primary, List<Write> writes, List<LogRecord> followed) {
        Service service = primary.service(key.shard());
        if (service == null || !loan.equals(service.loan(key))) {
            primary.reply(member, () -> answered(0, List.of()));
            return;
        }
        primary.pool.take(followed);
        LogRecord record = service.write(writes, followed);
        if (world.chance(.2)) { // The record is too large to travel.
            service.leader.whenSaved(saved ->
                    primary.reply(member, () -> answered(saved ? writes.size() : 0, List.of())));
        } else {
            List<LogRecord> made = world.has(Flaw.LOAN_ANSWER_WITHOUT_RECORD) ? List.of() : service.set(record.key());
            primary.reply(member, () -> answered(writes.size(), made));
        }
    }

    private void answered(int taken, List<LogRecord> made) {
        sentTo = Entry.NONE;
        member.pool.take(made);
        set.addAll(made);
        if (!made.isEmpty()) {
            world.judge.issued(made.getLast());
        }
        unstamped.subList(0, taken).clear();
        stamped += taken;
    }
}
