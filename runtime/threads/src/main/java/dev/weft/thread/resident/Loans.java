package dev.weft.thread.resident;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.LoanMessages.LoanClaim;
import dev.weft.thread.resident.LoanMessages.LoanClaimed;
import dev.weft.thread.resident.LoanMessages.LoanWrite;
import dev.weft.thread.resident.LoanMessages.LoanWritten;
import dev.weft.thread.state.LoanedWrite;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a shard without failing a thread. The log moves in one step. Each object that is in use stays on the old
 * primary, on loan, and saves through the new one until it falls idle or {@code Movers} sends it home; meanwhile the new primary redirects its callers.
 * So an object has one owner and one log at any time.
 *
 * <p>The old primary is the <em>borrower</em>. A <em>stamp</em> is a record's place in its shard's log, which only the
 * primary can give.
 *
 * <p>A hot object may never fall idle, so a write does not hold its monitor until the primary has answered. The request
 * carries the open records that the write follows, and the answer brings the write's own. Until then there is no record that
 * a thread could take along. So a thread waits for the stamp before it takes what it has seen out of the object, and before it
 * runs in one that is exposed.
 *
 * <p>A loan ends when the object goes home, or once its borrower's eviction is stable; see {@link LostLoans}. It outlives the primary:
 *
 * <ol>
 *   <li>The borrower sees the shard's generation rise, and names the shard in its report to the barrier. So every view
 *       in which the shard is served again shows that it has unclaimed loans, and no object of it is opened.
 *   <li>The borrower sends the new primary a claim, which lists the objects. Its writes wait until that is taken, and
 *       are then sent again; each carries a whole value, so a repeat is harmless.
 *   <li>The borrower takes the shard out of its report.
 * </ol>
 *
 * If the shard's history is in doubt, the borrower instead fails the object's threads before it reports.
 */
public final class Loans {
    /** Writes, or a return, that the primary has not yet taken. */
    private static final class Request extends LoanedWrite {
        private final long number;
        private final boolean giveBack;
        private int generation;

        /** Null deletes the object. A return has its note here, if any. */
        private byte @Nullable [] state;

        private RecordSet followed = RecordSet.NONE;

        /** Whether that set is too large to send, and is being saved. Later writes stay out, or it might never catch up. */
        private boolean isSaving;

        /** Who has it now; 0 if it must be sent. */
        private long sentTo;

        /** The object's later writes. They wait their turn, so that a repeat never overtakes them. */
        private @Nullable Request next;

        private Request(long number, ResidentObject resident, boolean giveBack, long madeNanos) {
            super(resident, madeNanos);
            this.number = number;
            this.giveBack = giveBack;
        }

        private void takeValue() {
            state = resident.stateOrIntent();
            followed = resident.deps();
        }
    }

    /** A claim that no primary has taken yet. None can before {@code fence} is stable. */
    private static final class Claim {
        private final int generation;
        private final long fence;
        private long sentTo;

        private Claim(int generation, long fence) {
            this.generation = generation;
            this.fence = fence;
        }
    }

    /** What the primary does with the note of an object that has come home, before anybody can use that. */
    public interface Homecoming {
        void land(Ref ref, int shard, int term, byte[] note);
    }

    /** In a note, the borrower of one of the {@link LostLoans}. Its fence stands in place of the term. */
    private static final long LOST = 0;

    private record Loan(int shard, int generation, long borrower, int term) {}

    private final LocalMember local;
    private final ResidentObjects residents;
    private final RecordSets sets;
    private final ShardWriter writer;
    private final Runnable reportToBarrier;
    private final Map<Ref, Loan> lent = new HashMap<>();

    /** Every loan that {@link #lent} has, and perhaps more. Thousands of objects share one, so a view has little to look at. */
    private final Map<Loan, Loan> kinds = new LinkedHashMap<>();

    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final Map<Integer, Claim> claims = new TreeMap<>();
    /** Evicted borrowers, with the fence epoch that covers each. */
    private final Map<Long, Long> goneAt = new HashMap<>();

    private final LostLoans lost;

    private BiFunction<Integer, Ref, RecordSet> beforeLentWrite = (_, _) -> RecordSet.NONE;
    private Consumer<ResidentObject> onBorrowed = _ -> {};
    private Homecoming onHomecoming = (_, _, _, _) -> {};
    private long lastRequest;
    private boolean retryDue;

    public Loans(
            LocalMember local,
            ResidentObjects residents,
            RecordSets sets,
            ShardWriter writer,
            Runnable reportToBarrier) {
        this.local = local;
        this.residents = residents;
        this.sets = sets;
        this.writer = writer;
        this.reportToBarrier = reportToBarrier;
        lost = new LostLoans(local);
    }

    public void register(Inbox inbox) {
        inbox.on(LoanWrite.TAG, (from, in) -> written(from, LoanWrite.read(in)));
        inbox.on(LoanWritten.TAG, (_, in) -> answered(LoanWritten.read(in)));
        inbox.on(LoanClaim.TAG, (from, in) -> claimed(from, LoanClaim.read(in)));
        inbox.on(LoanClaimed.TAG, (_, in) -> answered(LoanClaimed.read(in)));
    }

    /** The action is given the shard and the key before the primary stores a borrower's write. It returns what that must also follow. */
    public void beforeLentWrite(BiFunction<Integer, Ref, RecordSet> action) {
        beforeLentWrite = action;
    }

    /** The first action is given each object that this node borrows, perhaps more than once. */
    public void moveObjectsBy(Consumer<ResidentObject> borrowed, Homecoming cameHome) {
        onBorrowed = borrowed;
        onHomecoming = cameHome;
    }

    /** Who has an object of a shard that this node serves, or 0 if it is not on loan. */
    public long borrower(Ref ref) {
        Loan loan = lent.isEmpty() ? null : lent.get(ref);
        return loan == null ? 0 : loan.borrower;
    }

    /** Whether a stuck thread may hold a lock that the object had on a lost borrower. */
    public boolean hasUnknownLocks(Ref ref) {
        return lost.has(ref);
    }

    /**
     * The note for the next primary: every object of the shard that is in use, here or on an earlier primary. An idle object with
     * open dependencies is borrowed too, and given back at once, so that nobody enters it before those have arrived.
     */
    public byte[] handOver(int shard) {
        List<LeftDependencies.Left> idle = residents.handOver(shard);
        Out note = borrowed(shard);
        for (LeftDependencies.Left left : idle) {
            addLoan(note, left.ref(), local.self, left.term());
            ResidentObject gone = new ResidentObject(left.ref(), shard, left.term(), null);
            gone.setDeps(left.deps());
            giveBack(gone);
        }
        lent.forEach((ref, loan) -> {
            if (loan.shard == shard) {
                addLoan(note, ref, loan.borrower, loan.term);
            }
        });
        lent.values().removeIf(loan -> loan.shard == shard);
        return note.toBytes();
    }

    private Out borrowed(int shard) {
        Out note = new Out();
        lost.forEachOf(shard, (ref, fence) -> addLoan(note, ref, LOST, fence));
        for (ResidentObject resident : residents.of(shard)) {
            if (resident.loan().isBorrowed()) {
                addLoan(note, resident.ref, local.self, resident.term);
                onBorrowed.accept(resident);
            }
        }
        return note;
    }

    private static void addLoan(Out note, Ref ref, long borrower, long term) {
        ref.write(note);
        note.varint(borrower).varint(term);
    }

    public void serving(int shard, byte @Nullable [] note) {
        lend(shard, note == null ? Reply.EMPTY : note);
        viewChanged();
    }

    private void lend(int shard, byte[] note) {
        for (In in = new In(note); in.remaining() > 0; ) {
            Ref ref = Ref.read(in);
            long borrower = in.varint();
            if (borrower == LOST) {
                lost.add(ref, in.varint());
                continue;
            }
            // A borrower that has offered a hold may not have heard yet that it was taken. The later term has the
            // object.
            lent.merge(
                    ref,
                    kinds.computeIfAbsent(new Loan(shard, generation(shard), borrower, in.count()), loan -> loan),
                    (known, claimed) ->
                            known.generation == claimed.generation && known.term > claimed.term ? known : claimed);
        }
        lost.forgetFree();
    }

    /** The shard's generation has risen, and this node keeps objects of it. */
    public void reclaim(int shard) {
        claims.put(shard, new Claim(generation(shard), local.view().fenceEpoch()));
    }

    /** The shards to name to the barrier. */
    public List<Long> unclaimed() {
        return claims.keySet().stream().map(Integer::longValue).toList();
    }

    private void send(int shard, Claim claim) {
        long primary = local.view().shards().primary(shard);
        if (claim.sentTo == 0 && !local.isGone(primary) && local.view().stableEpoch() >= claim.fence) {
            claim.sentTo = primary;
            local.send(
                    primary,
                    new LoanClaim(shard, claim.generation, borrowed(shard).toBytes()));
        }
    }

    private void claimed(long from, LoanClaim claim) {
        boolean taken = local.serves(claim.shard()) && claim.generation() == generation(claim.shard());
        if (taken) {
            lend(claim.shard(), claim.note());
        }
        local.send(from, new LoanClaimed(claim.shard(), claim.generation(), taken));
    }

    private void answered(LoanClaimed answer) {
        Claim claim = claims.get(answer.shard());
        if (claim == null || claim.generation != answer.generation()) {
            return;
        }
        if (answer.taken()) {
            claims.remove(answer.shard());
            reportToBarrier.run();
        }
        claim.sentTo = 0;
        retrySoon();
    }

    /** Sends the object's value to the primary, together with any other writes that come before its turn. */
    public void write(ResidentObject resident) {
        Request last = (Request) resident.loan().unstamped();
        if (last != null && last.sentTo == 0 && !last.isSaving) {
            last.takeValue();
            return;
        }
        Request request = new Request(++lastRequest, resident, false, local.loop.nanoTime());
        request.takeValue();
        ResidentLoan.setUnstamped(resident, request);
        residents.use(resident);
        if (last == null) {
            post(request);
        } else {
            last.next = request;
        }
    }

    /** Comes before the segment takes what it has seen out of an object that it uses. Call without the lock. */
    public void awaitStamp(ThreadSegment segment, ResidentObject resident) {
        if (!resident.loan().isBorrowed() || segment.death() != null) {
            return;
        }
        LoanedWrite request;
        try (var _ = local.loop.lock()) {
            request = resident.loan().unstamped();
            segment.dependOn(resident.deps());
        }
        segment.block(() -> {
            if (resident.isDiscarded()) {
                segment.kill("the service of " + resident.ref + " was broken off as it left");
            }
            segment.checkAlive();
            if (request == null) {
                return true;
            }
            boolean isStamped = request.isStamped(segment);
            if (isStamped) {
                segment.dependOn(request.records());
            }
            return isStamped;
        });
    }

    public void giveBack(ResidentObject resident) {
        giveBack(resident, Reply.EMPTY);
    }

    /** A note that is not empty goes to the primary's {@link Homecoming}, once at most. It is lost if the loan ends by a failover. */
    public void giveBack(ResidentObject resident, byte[] note) {
        Request request = new Request(++lastRequest, resident, true, local.loop.nanoTime());
        request.followed = resident.deps();
        request.state = note.length == 0 ? null : note;
        post(request);
    }

    private void post(Request request) {
        request.generation = generation(request.resident.shard);
        requests.put(request.number, request);
        send(request);
    }

    private void send(Request request) {
        ResidentObject resident = request.resident;
        long primary = local.view().shards().primary(resident.shard);
        if (request.sentTo != 0 || request.isSaving || local.isGone(primary) || claims.containsKey(resident.shard)) {
            return;
        }
        byte[] followed = sets.encode(request.followed, RecordSets.LARGE_BOUND);
        if (followed == null) {
            request.isSaving = true;
            sets.save(request.followed, () -> {
                request.isSaving = false;
                if (requests.containsKey(request.number)) {
                    send(request);
                }
            });
            return;
        }
        request.sentTo = primary;
        byte[] value = request.state == null || request.giveBack ? request.state : StoredValue.of(request.state);
        local.send(
                primary, new LoanWrite(request.number, resident.ref, resident.term, request.giveBack, followed, value));
    }

    private void written(long from, LoanWrite write) {
        int shard = write.ref().shard(local.view().shards().count());
        Loan loan = local.serves(shard) ? lent.get(write.ref()) : null;
        boolean current = loan != null && loan.borrower == from && loan.term == write.term();
        if (current
                && write.giveBack()
                && write.value() != null
                && !local.shards().isAtHand(shard, write.ref())) {
            local.shards()
                    .fetchForCall(shard, write.ref(), () -> written(from, write)); // the note has it opened at once
        } else if (write.giveBack()) {
            if (current) {
                residents.cameHome(write.ref(), shard, sets.arrive(write.followed()));
                lent.remove(write.ref());
                if (write.value() != null) {
                    onHomecoming.land(write.ref(), shard, write.term(), write.value());
                }
                local.wakeStalled();
            }
            local.send(from, new LoanWritten(write.request(), local.serves(shard), Reply.EMPTY));
        } else if (current && writer.takesWrites(shard)) {
            RecordSet followed = sets.arrive(write.followed()).union(beforeLentWrite.apply(shard, write.ref()));
            RecordSet made = writer.writeNow(shard, write.ref(), write.value(), followed);
            answer(from, write.request(), shard, made);
        } else {
            local.send(from, new LoanWritten(write.request(), false, Reply.EMPTY));
        }
    }

    /** Ends the loan of that term, if it stands and this node serves the shard. The object is then opened, and the caller must use it. */
    public @Nullable ResidentObject maybeTakeBack(Ref ref, long borrower, int term, RecordSet followed) {
        int shard = ref.shard(local.view().shards().count());
        Loan loan = local.serves(shard) && !local.view().hasUnclaimedLoans(shard) ? lent.get(ref) : null;
        if (loan == null || loan.borrower != borrower || loan.term != term || residents.get(ref) != null) {
            return null;
        }
        residents.cameHome(ref, shard, followed);
        lent.remove(ref);
        local.wakeStalled();
        return residents.open(ref, shard);
    }

    /** Sends the borrower the records of the write that has just been made, or waits until it needs none. */
    private void answer(long borrower, long request, int shard, RecordSet made) {
        byte[] records = sets.encode(made, RecordSets.LARGE_BOUND);
        if (records != null) {
            local.send(borrower, new LoanWritten(request, true, records));
        } else {
            sets.whenSavedAtHome(
                    shard,
                    local.shards().written(shard),
                    saved -> local.send(borrower, new LoanWritten(request, saved, Reply.EMPTY)));
        }
    }

    private void answered(LoanWritten answer) {
        Request request = requests.get(answer.request());
        if (request == null) {
            return;
        }
        if (!answer.taken()) {
            request.sentTo = 0;
            retrySoon();
            return;
        }
        requests.remove(answer.request());
        request.stamped(sets.arrive(answer.records()));
        if (request.giveBack) {
            return;
        }
        ResidentObject resident = request.resident;
        resident.dependOn(request.records());
        request.wakeWaiters();
        if (request.next == null) {
            ResidentLoan.setUnstamped(resident, null);
        } else {
            post(request.next);
        }
        residents.leave(resident);
    }

    private void retrySoon() {
        if (!retryDue) {
            retryDue = true;
            local.loop.schedule(2 * Limits.MILLI, () -> {
                retryDue = false;
                retry();
            });
        }
    }

    public void retry() {
        claims.forEach(this::send);
        requests.values().forEach(this::send);
    }

    public void viewChanged() {
        View view = local.view();
        if (lent.isEmpty()) {
            kinds.clear();
        }
        for (Loan loan : kinds.keySet()) {
            if (local.isGone(loan.borrower)) {
                goneAt.putIfAbsent(loan.borrower, view.fenceEpoch());
            }
        }
        long fenced = view.stableEpoch();
        if (kinds.keySet()
                .removeIf(loan -> loan.generation != generation(loan.shard)
                        || fenced >= goneAt.getOrDefault(loan.borrower, Long.MAX_VALUE))) {
            lent.forEach((ref, loan) -> {
                if (!kinds.containsKey(loan) && goneAt.containsKey(loan.borrower)) {
                    lost.add(ref, goneAt.get(loan.borrower));
                }
            });
            lent.values().removeIf(loan -> !kinds.containsKey(loan));
        }
        lost.forgetFree();
        goneAt.values().removeIf(epoch -> fenced >= epoch);
        claims.replaceAll((shard, claim) ->
                claim.generation == generation(shard) ? claim : new Claim(generation(shard), view.fenceEpoch()));
        for (Claim claim : claims.values()) {
            if (local.isGone(claim.sentTo)) {
                claim.sentTo = 0;
            }
        }
        requests.values()
                .removeIf(request -> request.generation != generation(request.resident.shard)
                        && view.shards().doubted(request.resident.shard));
        for (Request request : requests.values()) {
            request.generation = generation(request.resident.shard);
            if (local.isGone(request.sentTo)) {
                request.sentTo = 0;
            }
        }
        retry();
    }

    /** Whether any object is away from the primary of its shard, as far as this node is concerned. */
    public boolean isBorrowing() {
        return !requests.isEmpty()
                || !claims.isEmpty()
                || residents.all().stream().anyMatch(resident -> resident.loan().isBorrowed());
    }

    private int generation(int shard) {
        return local.view().shards().generation(shard);
    }
}
