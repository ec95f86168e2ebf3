package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Write;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Rule 9, on the borrower: its objects, and its claims to them after a shard's service is broken off. */
final class Loans {
    private final Member member;
    private final Map<Key, Borrowed> objects = new LinkedHashMap<>();
    private final Set<Integer> unclaimed = new TreeSet<>();

    /** Loans that have ended here, until a primary has taken note. */
    private final Set<Map.Entry<Key, Service.Loan>> returns = new LinkedHashSet<>();

    Loans(Member member) {
        this.member = member;
    }

    boolean isEmpty() {
        return objects.isEmpty() && returns.isEmpty() && unclaimed.isEmpty();
    }

    @Nullable
    Borrowed borrowed(Key key) {
        return objects.get(key);
    }

    Set<Integer> unclaimed() {
        return Set.copyOf(unclaimed);
    }

    void borrow(Key key, Service.Loan loan, @Nullable Write value, List<LogRecord> set) {
        objects.put(key, new Borrowed(member, key, loan, value, set));
        member.world.count("loans");
    }

    /** A borrower's records are rescued like any others, so it gives up an object only if data may have been lost. */
    void viewChanged(int shard, Entry before) {
        Entry entry = member.view.entry(shard);
        if (entry.fence == before.fence) {
            return;
        }
        for (Borrowed object : of(shard)) {
            if (entry.doubted) {
                objects.remove(object.key);
                member.threads.failIn(object);
            } else {
                unclaimed.add(shard);
            }
        }
    }

    private List<Borrowed> of(int shard) {
        return objects.values().stream()
                .filter(object -> object.key.shard() == shard)
                .toList();
    }

    void step() {
        if (isEmpty() || member.world.chance(.5)) {
            return;
        }
        for (Borrowed object : List.copyOf(objects.values())) {
            if (object.isStamped(object.written())
                    && !member.threads.objectsInUse(object.key.shard()).contains(object.key)) {
                objects.remove(object.key);
                returns.add(Map.entry(object.key, object.loan));
            } else if (!unclaimed.contains(object.key.shard())) {
                object.sendWrites();
            }
        }
        if (member.world.chance(.2)) {
            unclaimed.forEach(this::claim);
            returns.forEach(this::giveBack);
        }
    }

    private void claim(int shard) {
        Entry entry = member.view.entry(shard);
        List<Borrowed> claimed = of(shard);
        member.send(entry.primary, peer -> {
            Service service = peer.service(shard);
            if (service != null && peer.view.entry(shard).fence == entry.fence) {
                claimed.forEach(object -> service.lent.put(object.key, object.loan));
                peer.reply(member, () -> {
                    if (member.view.entry(shard).fence == entry.fence && unclaimed.remove(shard)) {
                        member.world.count("loans claimed after a failover");
                    }
                });
            }
        });
    }

    private void giveBack(Map.Entry<Key, Service.Loan> loan) {
        int shard = loan.getKey().shard();
        member.send(member.view.entry(shard).primary, peer -> {
            Service service = peer.service(shard);
            if (service != null) {
                service.lent.remove(loan.getKey(), loan.getValue());
                peer.reply(member, () -> returns.remove(loan));
            }
        });
    }
}
