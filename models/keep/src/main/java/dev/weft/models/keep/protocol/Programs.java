package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.Transaction;
import dev.weft.models.keep.data.Write;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the threads do: plain chains of visits, and transactions made of ordinary writes (rule 12). */
final class Programs {
    private static final int OBJECTS_PER_SHARD = 2;

    private Programs() {}

    static Head any(World world) {
        Head head = new Head();
        if (world.chance(.25)) {
            Key decision = new Key(world.random.nextInt(world.shards), OBJECTS_PER_SHARD + world.transactions++);
            Transaction transaction = new Transaction(
                    decision,
                    Stream.generate(() -> anyKey(world)).limit(3).distinct().toList());
            transaction.objects().forEach(key -> head.steps.add(new Head.Visit(key, Write.Kind.INTENT, transaction)));
            head.steps.add(new Head.Visit(decision, Write.Kind.COMMIT, transaction));
        } else {
            for (int left = 1 + world.random.nextInt(6); left > 0; left--) {
                head.steps.add(world.chance(.1) ? new Head.CallClient() : plainVisit(world));
            }
        }
        return head;
    }

    /** The target of an interrupt follows all that its sender did. */
    static Head interruptFrom(Head sender, World world) {
        Head head = new Head();
        head.set.addAll(sender.set);
        head.past.or(sender.past);
        if (world.chance(.7)) {
            head.steps.add(new Head.Relay());
        }
        head.steps.add(plainVisit(world));
        return head;
    }

    private static Head.Visit plainVisit(World world) {
        return new Head.Visit(anyKey(world), Write.Kind.PLAIN, null);
    }

    private static Key anyKey(World world) {
        return new Key(world.random.nextInt(world.shards), world.random.nextInt(OBJECTS_PER_SHARD));
    }

    /** Returns what a visit that finds that value writes, if anything. It may change the thread's further steps. */
    static Write.@Nullable Kind decide(World world, Head head, Head.Visit visit, @Nullable Write seen) {
        Transaction locker = seen != null && seen.kind() == Write.Kind.INTENT ? seen.transaction() : null;
        Write.Kind decided = seen == null || seen.kind() == Write.Kind.FORGET ? null : seen.kind();
        return switch (visit.kind()) {
            case PLAIN, INTENT -> {
                if (locker == null) {
                    yield visit.kind() == Write.Kind.PLAIN && world.chance(.25) ? null : visit.kind();
                }
                // Any intent is taken for abandoned, even one whose thread lives. So no clock or fence bears on the
                // outcome.
                head.steps.clear();
                head.steps.add(new Head.Visit(locker.decision(), Write.Kind.ABORT, locker));
                if (visit.transaction() != null) {
                    world.fenced.add(visit.transaction());
                }
                yield null;
            }
            case COMMIT, ABORT -> {
                Transaction transaction = Objects.requireNonNull(visit.transaction());
                if (visit.kind() == Write.Kind.COMMIT) {
                    world.fenced.add(transaction);
                }
                release(world, head, transaction, (decided == null ? visit.kind() : decided) == Write.Kind.COMMIT);
                yield decided == null ? visit.kind() : null;
            }
            case APPLY, DROP -> Objects.equals(locker, visit.transaction()) ? visit.kind() : null;
            case FORGET -> decided == null ? null : visit.kind();
        };
    }

    /** A decision is deleted after its releases, and only once its own thread cannot come to commit. */
    private static void release(World world, Head head, Transaction transaction, boolean committed) {
        Write.Kind kind = committed ? Write.Kind.APPLY : Write.Kind.DROP;
        if (world.has(Flaw.RELEASES_WITHOUT_DECISION)) {
            head.steps.add(new Head.Detach());
        }
        transaction.objects().forEach(key -> head.steps.add(new Head.Visit(key, kind, transaction)));
        if (world.has(Flaw.FORGETS_COMMIT_UNFOLLOWED)) {
            head.steps.add(new Head.Detach());
        }
        if (world.fenced.contains(transaction) || world.has(Flaw.FORGETS_ABORT_EARLY)) {
            head.steps.add(new Head.Visit(transaction.decision(), Write.Kind.FORGET, transaction));
        }
    }
}
