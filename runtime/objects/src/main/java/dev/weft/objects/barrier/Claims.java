package dev.weft.objects.barrier;

import dev.weft.loop.SpinLock;
import dev.weft.values.identity.IdentityHashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The table of {@link Parts}: for each watched object, who has it. It keeps no object alive. A look-up takes no lock and
 * allocates nothing, since woven code makes one for a single store.
 */
final class Claims {
    private static final VarHandle HASHES = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int LEAST_SLOTS = 1 << 10;

    /** Open addressing, at most half full. A slot is filled once, its hash last; a hash of 0 marks it as empty. */
    private static final class Table {
        final int[] hashes;
        final Claim[] claims;
        int used;

        Table(int slots) {
            hashes = new int[slots];
            claims = new Claim[slots];
        }

        void add(int hash, Claim claim) {
            int slot = hash & (hashes.length - 1);
            while (hashes[slot] != 0) {
                slot = (slot + 1) & (hashes.length - 1);
            }
            claims[slot] = claim;
            HASHES.setVolatile(hashes, slot, hash);
            used++;
        }
    }

    /** One owner's claim on one object. */
    static final class Claim extends WeakReference<Object> {
        private static final AtomicReferenceFieldUpdater<Claim, Parts.Owner> OWNER =
                AtomicReferenceFieldUpdater.newUpdater(Claim.class, Parts.Owner.class, "owner");

        volatile Parts.Owner owner;

        /** The first other owner to have had the object at the same time. Nobody may change it from then on. */
        volatile Parts.@Nullable Owner rival;

        /** The number of the owner's last walk that met the object. */
        volatile long walk;

        /** The owner's fields that led to it then. */
        volatile long fields;

        private Claim(Object part, Parts.Owner owner, long walk, long fields) {
            super(part);
            this.owner = owner;
            this.walk = walk;
            this.fields = fields;
        }

        /** The first field by which a later walk comes starts the fields afresh. */
        void renew(long number, long mask) {
            if (number > walk) {
                fields = mask;
                walk = number;
            } else if ((fields & mask) != mask) {
                fields = fields | mask;
            }
        }

        /** False if a third owner was first. */
        boolean takeOver(Parts.Owner last, Parts.Owner next, long number, long mask) {
            walk = Long.MAX_VALUE; // each owner numbers its own walks, and the claim must not seem over in between
            boolean taken = OWNER.compareAndSet(this, last, next) || owner == next;
            if (taken) {
                fields = mask;
                walk = number;
            }
            return taken;
        }
    }

    private final SpinLock adding = new SpinLock();

    private volatile Table table = new Table(LEAST_SLOTS);

    @Nullable
    Claim get(Object part) {
        return IdentityHashes.mayHaveOne(part) ? find(part) : null;
    }

    private @Nullable Claim find(Object part) {
        Table now = table;
        int hash = hash(part);
        int mask = now.hashes.length - 1;
        for (int slot = hash & mask, found; (found = (int) HASHES.getVolatile(now.hashes, slot)) != 0; ) {
            if (found == hash && now.claims[slot].refersTo(part)) {
                return now.claims[slot];
            }
            slot = (slot + 1) & mask;
        }
        return null;
    }

    /** Returns the claim that the part has, which is a new one unless another thread was first. */
    Claim add(Object part, Parts.Owner owner, long walk, long fields) {
        Claim made = new Claim(part, owner, walk, fields);
        int hash = hash(part);
        try (var _ = adding.lock()) {
            Claim first = find(part);
            if (first != null) {
                return first;
            }
            if (2 * table.used >= table.hashes.length) {
                table = withoutCollected(table);
            }
            table.add(hash, made);
            return made;
        }
    }

    private static Table withoutCollected(Table old) {
        int live = 0;
        for (Claim claim : old.claims) {
            live += claim == null || claim.refersTo(null) ? 0 : 1;
        }
        Table table = new Table(Math.max(LEAST_SLOTS, Integer.highestOneBit(3 * live) << 1));
        for (int slot = 0; slot < old.claims.length; slot++) {
            if (old.hashes[slot] != 0 && !old.claims[slot].refersTo(null)) {
                table.add(old.hashes[slot], old.claims[slot]);
            }
        }
        return table;
    }

    private static int hash(Object part) {
        return System.identityHashCode(part) | Integer.MIN_VALUE;
    }
}
