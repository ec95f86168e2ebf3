package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends each closed shard the records of it that this node remembers, and tells the controllers how far that has come. They
 * clear a shard once no node owes it anything.
 *
 * <p>It looks only at a node fence, and when a log is read or ends. A record that arrives at another time is still owed by its
 * sender, whose eviction would be another fence. So a look can take its time over the sets that it began with, and nothing is
 * reported until it is over. Nor is anything reported while a record from before the fence is unsaved: see {@link FenceSaves}.
 */
final class Rescue {
    private record Id(int shard, long stamp, long round) {}

    private record Report(long nodeFence, IntList owed, IntList read) {}

    /** A set that a closed shard's log must save, while it is put together. */
    private static final class Parcel {
        final Out set = new Out();
        final Set<Id> ids = new HashSet<>();
        boolean mayBeOpen;

        /** False if it has that record already. */
        boolean add(Records record) {
            boolean isNew = ids.add(new Id(record.shard(), record.stamp(), record.round()));
            if (isNew) {
                set.raw(record.array(), record.offset(), record.length());
            }
            return isNew;
        }
    }

    private static final class Debt {
        final int shard;
        final byte[] set;
        boolean isSent;

        /** It may have a record that no log has saved. */
        boolean mayBeOpen;

        Debt(int shard, Parcel parcel) {
            this.shard = shard;
            set = parcel.set.toBytes();
            mayBeOpen = parcel.mayBeOpen;
        }
    }

    private final LocalMember local;
    private final TermLogs logs;
    private final Remembered remembered;
    private final KnownRecords known;
    private final KeepRequests requests;
    private final FenceSaves saves;

    private final Set<Debt> debts = new LinkedHashSet<>();

    /** These have not been looked through yet. */
    private final List<byte[]> newSets = new ArrayList<>();

    private final List<byte[]> newSavedSets = new ArrayList<>();

    /** A busy node remembers thousands of sets, and interrupts must not wait for all of them to be read. */
    private final SlicedScan<Runnable> look;

    /** By shard: what the present look has found. */
    private final Map<Integer, Parcel> parcels = new TreeMap<>();

    private final Records reader = new Records();

    private long nodeFence = -1;
    private @Nullable Report reported;
    private boolean isDue;
    private boolean isSavingOwn;

    Rescue(
            LocalMember local,
            TermLogs logs,
            Remembered remembered,
            KnownRecords known,
            KeepRequests requests,
            FenceSaves saves) {
        this.local = local;
        this.logs = logs;
        this.remembered = remembered;
        this.known = known;
        this.requests = requests;
        this.saves = saves;
        look = SlicedScan.goingFirst(local.loop, Runnable::run, this::lookEnded);
    }

    void foundInLog(List<byte[]> guests) {
        newSavedSets.addAll(guests);
    }

    void leftByTerm(byte[] set) {
        newSets.add(set);
    }

    /** At the end of the batch every layer has seen the view, and many logs may share one report. */
    void reviewSoon() {
        if (!isDue && local.hasShards()) {
            isDue = true;
            local.loop.atBatchEnd(this::review);
        }
    }

    private void review() {
        isDue = false;
        if (local.expelled() != null) {
            return;
        }
        List<Runnable> steps = new ArrayList<>();
        if (nodeFence == local.view().nodeFence()) {
            addSteps(newSets, newSavedSets, steps);
        } else {
            nodeFence = local.view().nodeFence();
            debts.clear();
            parcels.clear();
            look.clear();
            saveOwn(nodeFence);
            addSteps(remembered.sets(), remembered.savedSets(), steps);
        }
        newSets.clear();
        newSavedSets.clear();
        look.run(steps);
    }

    private void saveOwn(long fence) {
        isSavingOwn = saves.saveOwn(() -> {
            if (fence == nodeFence) {
                isSavingOwn = false;
                reviewSoon();
            }
        });
    }

    /** A report is true of one moment, so there is none while a change is yet to be looked at. */
    private void lookEnded() {
        parcels.forEach((shard, parcel) -> owe(new Debt(shard, parcel)));
        parcels.clear();
        if (!isDue && local.expelled() == null) {
            pay();
            if (!isSavingOwn && debts.stream().noneMatch(debt -> debt.mayBeOpen)) {
                report();
            }
        }
    }

    /** A shard that cannot take its debt must not hold up the others. */
    private void owe(Debt debt) {
        debts.add(debt);
        if (debt.mayBeOpen) {
            local.loop.schedule(Keeper.SLOW_NANOS, () -> {
                if (debts.contains(debt)) {
                    saves.saveElsewhere(debt.set, () -> {
                        debt.mayBeOpen = false;
                        reviewSoon();
                    });
                }
            });
        }
    }

    private void addSteps(List<byte[]> sets, List<byte[]> savedSets, List<Runnable> steps) {
        savedSets.forEach(set -> steps.add(() -> addOwed(reader.over(set))));
        sets.forEach(set -> steps.add(() -> addOwedWithAncestors(set)));
    }

    /** A record's open ancestors are among those that it came with. */
    private void addOwedWithAncestors(byte[] set) {
        for (Parcel parcel : addOwed(reader.over(set))) {
            parcel.mayBeOpen = true;
            for (reader.over(set); reader.next(); ) {
                if (!isPassed(reader)) {
                    var _ = parcel.add(reader);
                }
            }
        }
    }

    /** Puts each record of a closed shard in that shard's parcel, and returns the parcels that have grown. */
    private List<Parcel> addOwed(Records records) {
        ShardMap map = local.view().shards();
        List<Parcel> grown = new ArrayList<>();
        while (records.next()) {
            if (map.isClosed(records.shard()) && !isPassed(records)) {
                Parcel parcel = parcels.computeIfAbsent(records.shard(), _ -> new Parcel());
                if (parcel.add(records) && !grown.contains(parcel)) {
                    grown.add(parcel);
                }
            }
        }
        return grown;
    }

    private boolean isPassed(Records record) {
        return known.horizon().hasPassed(record.shard(), record.round());
    }

    /** A closed shard's primary refuses only in a newer view, which its answer waits for. So trying again at once never spins. */
    private void pay() {
        ShardMap map = local.view().shards();
        debts.removeIf(debt -> !map.isClosed(debt.shard));
        for (Debt debt : debts) {
            if (!debt.isSent && map.primary(debt.shard) != 0) {
                debt.isSent = true;
                requests.send(debt.shard, debt.set, saved -> {
                    debt.isSent = false;
                    if (saved) {
                        debts.remove(debt);
                    }
                    reviewSoon();
                });
            }
        }
    }

    private void report() {
        IntList owed = IntImmutableList.toList(
                debts.stream().mapToInt(debt -> debt.shard).distinct().sorted());
        IntList read = new IntArrayList();
        for (TermLog log : logs.all()) {
            read.add(log.shard);
            read.add(log.generation);
        }
        Report report = new Report(nodeFence, owed, read);
        if (!report.equals(reported)) {
            reported = report;
            local.membership.rescued(nodeFence, owed, read);
        }
    }
}
