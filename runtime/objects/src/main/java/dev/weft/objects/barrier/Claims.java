package dev.weft.objects.barrier;

import dev.weft.thread.jvm.Fences;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** The table of {@link Parts}: for each watched object, who has it. */
final class Claims {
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

    private final WeakTable<Claim> table = new WeakTable<>();

    /** How many claims have been made, and how many of those all threads are known to see. */
    private final AtomicLong added = new AtomicLong();

    private volatile long published;

    /**
     * Woven code passes over an object that has no identity hash, and takes no fence for that. After this call, its change to an
     * object that has a claim by now is either visible to the caller, or its second look finds the hash.
     */
    void publish() {
        long count = added.get();
        if (published != count) {
            Fences.atOnce();
            published = count;
        }
    }

    @Nullable
    Claim get(Object part) {
        return table.get(part);
    }

    /** Returns the claim that the part has, which is a new one unless another thread was first. */
    Claim add(Object part, Parts.Owner owner, long walk, long fields) {
        var _ = System.identityHashCode(part); // the hash must be there before the claim is counted
        added.incrementAndGet();
        return table.add(part, new Claim(part, owner, walk, fields));
    }
}
