package dev.weft.thread.resident;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * The objects that were lost with their borrowers while a stuck thread may hold locks that nobody can name. They are served again, but none of
 * their locks is given out until that thread has stopped, as in a shard that has lost its primary. Guarded by the loop lock.
 *
 * <p>Each later primary is told of them. An earlier one does not forget them, since it may have the object on loan.
 */
final class LostLoans {
    private final LocalMember local;

    /** Each with an epoch that covers its borrower's eviction. Until that is stable, a view need not list the stuck thread. */
    private final Map<Ref, Long> fences = new LinkedHashMap<>();

    LostLoans(LocalMember local) {
        this.local = local;
    }

    boolean has(Ref ref) {
        return !fences.isEmpty() && fences.containsKey(ref);
    }

    void add(Ref ref, long fence) {
        fences.merge(ref, fence, Math::max);
    }

    void forEachOf(int shard, ObjLongConsumer<Ref> action) {
        fences.forEach((ref, fence) -> {
            if (ref.shard(local.view().shards().count()) == shard) {
                action.accept(ref, fence);
            }
        });
    }

    /** Call after each view, and after adding. */
    void forgetFree() {
        View view = local.view();
        if (!fences.isEmpty() && view.stuck().stream().noneMatch(View.Stuck::hasUnknownMonitors)) {
            fences.values().removeIf(fence -> view.stableEpoch() >= fence);
        }
    }
}
