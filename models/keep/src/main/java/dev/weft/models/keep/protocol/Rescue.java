package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Rule 6: sends each closed shard the records of it that this node remembers. It looks only at a fence and on reading a log.
 * A record that comes at another time is still owed by its sender, whose eviction would be another fence.
 */
final class Rescue {
    private static final class Debt {
        final int shard;
        final List<LogRecord> records;
        boolean sent;

        Debt(int shard, List<LogRecord> records) {
            this.shard = shard;
            this.records = records;
        }
    }

    private final Member member;
    private final World world;
    private final List<Debt> debts = new ArrayList<>();

    Rescue(Member member) {
        this.member = member;
        world = member.world;
    }

    void fenced() {
        debts.clear();
        if (!member.isClient()) {
            owe(member.pool.remembered());
        }
    }

    void found(Collection<LogRecord> guests) {
        if (!world.has(Flaw.RESCUES_ONLY_AT_FENCES)) {
            owe(guests);
        }
    }

    private void owe(Collection<LogRecord> records) {
        records.stream()
                .filter(record -> member.view.entry(record.home()).closed)
                .filter(record -> !(world.has(Flaw.RESCUES_ONLY_SAVED_RECORDS) && member.pool.isOpen(record)))
                .collect(Collectors.groupingBy(LogRecord::home, TreeMap::new, Collectors.toList()))
                .forEach((shard, ofShard) -> debts.add(new Debt(shard, ofShard)));
    }

    Set<Integer> owed() {
        return debts.stream().map(debt -> debt.shard).collect(Collectors.toSet());
    }

    void step() {
        debts.removeIf(debt -> !member.view.entry(debt.shard).closed);
        List<Debt> due = debts.stream()
                .filter(debt -> !debt.sent && member.view.entry(debt.shard).primary != Entry.NONE)
                .toList();
        if (!due.isEmpty()) {
            pay(world.pick(due));
        }
    }

    private void pay(Debt debt) {
        Set<LogRecord> set = new LinkedHashSet<>(debt.records);
        debt.records.forEach(record -> set.addAll(member.pool.companions(record)));
        debt.sent = true;
        member.keeper.send(
                debt.shard, world.has(Flaw.RESCUES_WITHOUT_ANCESTORS) ? debt.records : List.copyOf(set), kept -> {
                    debt.sent = false;
                    if (kept) {
                        debts.remove(debt);
                    }
                });
        world.aimed.sentRescue(member, set);
    }
}
