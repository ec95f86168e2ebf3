package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.thread.Message.Overloaded;
import dev.weft.thread.Message.Troubled;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Gathers the signs by which {@link Deadlines} tells that a fault may be holding calls up, and passes them to the members
 * that cannot see them. Overload gives the same signs, so it also keeps count of that.
 */
final class Trouble {
    /** A longer wait for another member is a sign, and so is a longer pause of this one. */
    static final long SIGN_NANOS = 500 * Limits.MILLI;

    /** Trouble lasts this long after its last sign. */
    private static final long AFTERMATH_NANOS = 5_000 * Limits.MILLI;

    /** For this long after a member was lost, overload may be part of the recovery. */
    private static final long RECOVERY_NANOS = 10_000 * Limits.MILLI;

    private final Site site;

    /** Members whose calls are held up here by a fault, or by overload. They are told at the next tick. */
    private final LongOpenHashSet heldUp = new LongOpenHashSet();

    private final LongOpenHashSet queued = new LongOpenHashSet();

    private long fenceEpoch;
    private long signNanos;
    private long faultNanos;
    private long lossNanos;
    private long tickNanos;
    private long overloadedNanos;
    private boolean overloaded;
    private boolean on;

    Trouble(Site site) {
        this.site = site;
        fenceEpoch = site.view().stableEpoch();
        tickNanos = site.loop.nanoTime();
        faultNanos = tickNanos;
        lossNanos = tickNanos - RECOVERY_NANOS;
    }

    boolean isOn() {
        return on;
    }

    /** How long, in all, this member or one that its threads visit has been overloaded. */
    long overloadedNanos() {
        return overloadedNanos;
    }

    boolean wasRecoveringAt(long nanos) {
        return nanos - lossNanos < RECOVERY_NANOS;
    }

    /** Something has had to wait that long for another member. */
    void waited(long nanos) {
        if (nanos > SIGN_NANOS) {
            noteFault();
        }
    }

    /** The strand has waited that long for an owner or a save. */
    void holdsUp(Strand strand, long nanos) {
        if (nanos > SIGN_NANOS) {
            holdsUp(strand);
        }
    }

    /** Its callers cannot tell that from a slow method. */
    void holdsUp(Strand strand) {
        noteFault();
        heldUp.add(strand.id.origin());
        if (strand.caller != 0) {
            heldUp.add(strand.caller);
        }
    }

    /** A watched head has come here during an overload. Any member of its footprint may be timing it. */
    void queues(Strand strand) {
        for (int i = 0; i < strand.footprint.size(); i++) {
            queued.add(strand.footprint.member(i));
        }
    }

    void noteOverload() {
        overloaded = true;
    }

    /** A member was evicted, or this one was. */
    void noteLoss() {
        lossNanos = site.loop.nanoTime();
    }

    void noteFault() {
        noteSign();
        faultNanos = signNanos;
    }

    private void noteSign() {
        on = true;
        signNanos = site.loop.nanoTime();
    }

    void tick() {
        View view = site.view();
        long now = site.loop.nanoTime();
        long elapsed = now - tickNanos;
        tickNanos = now;
        if (elapsed > Limits.TICK_NANOS + SIGN_NANOS) {
            thawed(view);
        } else if (overloaded || site.loop.isOverloaded()) {
            overloadedNanos += elapsed;
        }
        overloaded = false;
        if (view.fenceEpoch() != fenceEpoch) {
            fenceEpoch = view.stableEpoch();
            // A call that fails here raises the fence too, and under overload that would go on for ever.
            if (now - faultNanos < AFTERMATH_NANOS) {
                noteSign();
            }
        }
        on &= now - signNanos < AFTERMATH_NANOS;
        // Any word would restart the silence after which callers give up on a member without a lease.
        if (site.membership.leased()) {
            tell(heldUp, new Troubled());
            tell(queued, new Overloaded());
        }
    }

    /** Callers notice only a pause of over a second, and shorter ones add up. Among many nodes, one has always just had one. */
    private void thawed(View view) {
        if (site.hasShards() && !view.isLarge()) {
            noteFault();
            view.members().forEach(member -> heldUp.add(member.incarnation()));
        }
    }

    private void tell(LongOpenHashSet members, Message message) {
        members.remove(site.self);
        members.forEach((long member) -> site.send(member, message));
        members.clear();
    }
}
