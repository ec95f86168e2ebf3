package dev.weft.thread.move;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Moving;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.BodyMaker;
import dev.weft.thread.call.Lives;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.move.HoldMessages.Offer;
import dev.weft.thread.move.HoldMessages.Verdict;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SegmentEdits;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: takes back a lent object together with its hold. One thread of the runtime's loads the bodies in turn. Then, in one step, the loan
 * ends and the holder has the monitor here, with its edit open. So no other thread can get in, and the holder's death is fenced as on the borrower.
 */
final class Adoptions {
    /** The loader lets others run after so many objects. */
    private static final int OBJECTS_PER_TURN = 16;

    /** The head stays pinned meanwhile, so a state that cannot be read has the offer refused. */
    private static final int MOST_FETCHES = 3;

    private record Offered(long by, Offer offer, RecordSet followed) {}

    private final LocalMember local;
    private final Application app;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final RecordSets sets;
    private final Loans loans;
    private final Origin origin;
    private final BodyMaker bodies;
    private final Fencing fencing;
    private final ChainEdits edits;
    private final Landings landings;
    private final Lives lives;

    private final ArrayDeque<Offered> queue = new ArrayDeque<>();
    private boolean hasLoader;

    Adoptions(MoveParts parts, Landings landings) {
        local = parts.local();
        app = parts.app();
        segments = parts.segments();
        residents = parts.residents();
        sets = parts.sets();
        loans = parts.loans();
        origin = parts.origin();
        bodies = parts.bodies();
        fencing = parts.fencing();
        edits = parts.edits();
        lives = parts.lives();
        this.landings = landings;
    }

    void register(Inbox inbox) {
        inbox.on(Offer.TAG, (from, in) -> {
            Offer offer = Offer.read(in);
            queue.add(new Offered(from, offer, sets.arrive(offer.followed())));
            startLoader();
        });
    }

    private void startLoader() {
        if (!hasLoader && !queue.isEmpty() && local.expelled() == null) {
            hasLoader = true;
            origin.startInternal(this::loadAll);
        }
    }

    private void loadAll(ThreadSegment loader) {
        try {
            for (int count = 1; loadNext(loader); count++) {
                if (count % OBJECTS_PER_TURN == 0) {
                    Thread.yield();
                }
            }
        } finally {
            try (var _ = local.loop.lock()) {
                hasLoader = false;
                startLoader();
            }
        }
    }

    /** False if none is left. */
    private boolean loadNext(ThreadSegment loader) {
        Offered offered;
        try (var _ = local.loop.lock()) {
            offered = loader.isDead() ? null : queue.poll();
            if (offered == null) {
                return false;
            }
        }
        Offer offer = offered.offer;
        Moving.Held held = null;
        String whyNot = "";
        try {
            held = bodies.loadApart(
                    loader, offer.ref(), bind -> app.invoking().moving().landHeld(offer.ref(), offer.shared(), bind));
        } catch (Throwable e) {
            OutOfMemory.inRuntime(e);
            whyNot = "the state that it has changed cannot be loaded on the object's next owner: " + e;
        }
        try (var _ = local.loop.lock()) {
            if (held == null || loader.isDead()) {
                local.send(offered.by, new Verdict(offer.thread(), false, loader.isDead() ? "" : whyNot));
            } else {
                decide(offered, held, loader.deps(), MOST_FETCHES);
            }
        }
        return true;
    }

    /** The object's last save may have gone cold here, and is then read first. */
    private void decide(Offered offered, Moving.Held held, RecordSet seenByLoader, int fetchesLeft) {
        Ref ref = offered.offer.ref();
        int shard = ref.shard(local.view().shards().count());
        boolean isCold = local.serves(shard) && !local.shards().isAtHand(shard, ref);
        if (isCold && fetchesLeft > 0) {
            local.shards().fetchForCall(shard, ref, () -> decide(offered, held, seenByLoader, fetchesLeft - 1));
        } else {
            boolean isTaken = !isCold && local.expelled() == null && tryToAdopt(offered, held, seenByLoader);
            local.send(offered.by, new Verdict(offered.offer.thread(), isTaken, ""));
        }
    }

    private boolean tryToAdopt(Offered offered, Moving.Held held, RecordSet seenByLoader) {
        Offer offer = offered.offer;
        ThreadSegment known = segments.get(offer.thread());
        boolean mayLive = (known == null ? offer.thread().origin() != local.self : !known.isDead())
                && Arrays.stream(offer.editors()).noneMatch(local::isGone)
                && !local.view().condemned().containsKey(offer.thread());
        ResidentObject resident = mayLive && !fencing.isStuckIn(offer.ref())
                ? loans.maybeTakeBack(offer.ref(), offered.by, offer.term(), offered.followed.union(seenByLoader))
                : null;
        if (resident == null) {
            return false;
        }
        if (offer.hasCallers() || offer.waiters() > 0) {
            lives.mark(resident.shard, offer.ref(), offer.term());
        }
        bodies.finish(resident, held.body());
        ThreadSegment holder = segmentFor(offer, known);
        residents.use(resident);
        resident.adoptHold(
                holder, offer.hold().token(), offer.hold().marks(), offer.hold().wasNotified());
        SegmentEdits.of(holder).holdForOthers(resident, held.berth());
        fencing.edits.open(holder, offer.editors());
        if (offer.waiters() > 0) {
            // The holder could notify them before they are back.
            landings.landBeside(holder, resident, offer.term(), offer.waiters(), held.berth(), edits.holdUp(holder));
        }
        return true;
    }

    /** Its call chain is still the old one, which the edit's first lap will change. */
    private ThreadSegment segmentFor(Offer offer, @Nullable ThreadSegment known) {
        if (known == null) {
            return segments.create(offer.thread(), offer.chain());
        }
        CallChain chain = known.callChain().first(known.callChain().size());
        chain.extendTo(offer.chain());
        known.replaceCallChain(chain);
        return known;
    }
}
