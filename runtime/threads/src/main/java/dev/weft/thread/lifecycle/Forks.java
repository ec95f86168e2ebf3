package dev.weft.thread.lifecycle;

import dev.weft.model.ThreadId;
import dev.weft.thread.state.Lifetime;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Cancels the threads that were forked on this member once their parent has ended or failed. The parent's head does it for all other
 * reasons, but may be lost with a node. Guarded by the loop lock.
 */
public final class Forks {
    private record Family(Joins.Query parentsEnd, Set<ThreadId> children) {}

    private final Joins joins;
    private final Consumer<ThreadId> cancel;
    private final Map<ThreadId, Family> byParent = new HashMap<>();

    public Forks(Joins joins, Consumer<ThreadId> cancel) {
        this.joins = joins;
        this.cancel = cancel;
    }

    public void add(ThreadId parent, Lifetime child) {
        if (child.isDone()) {
            return;
        }
        Family family = byParent.computeIfAbsent(parent, _ -> new Family(joins.askEnd(parent), new LinkedHashSet<>()));
        boolean isNew = family.children.isEmpty();
        family.children.add(child.thread());
        child.whenEnded(() -> {
            family.children.remove(child.thread());
            if (family.children.isEmpty() && byParent.remove(parent, family)) {
                joins.cancel(family.parentsEnd);
            }
        });
        if (isNew) {
            var _ = family.parentsEnd.reply().thenRun(() -> {
                byParent.remove(parent, family);
                List.copyOf(family.children).forEach(cancel);
            });
        }
    }
}
