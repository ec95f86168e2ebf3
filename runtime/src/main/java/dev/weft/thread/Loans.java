package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.thread.Message.LoanClaim;
import dev.weft.thread.Message.LoanClaimed;
import dev.weft.thread.Message.LoanWrite;
import dev.weft.thread.Message.LoanWritten;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves a shard without failing a thread. The log moves in one step. Each object that is in use stays on the old
 * primary, on loan, and saves through the new one until it falls idle; meanwhile the new primary redirects its callers.
 * So an object has one owner and one log at any time.
 *
 * <p>A loan ends when the object goes home, or once its borrower's eviction is stable. It outlives the primary:
 *
 * <ol>
 *   <li>The borrower sees the shard's generation rise, and names the shard in its report to the barrier. So every view in
 *       which the shard is served again shows that it has unclaimed loans, and no object of it is opened.
 *   <li>The borrower sends the new primary a claim, which lists the objects. Its writes wait until that is taken, and
 *       are then sent again; each carries a whole value, so a repeat is harmless.
 *   <li>The borrower takes the shard out of its report.
 * </ol>
 *
 * If the shard's history is in doubt, the borrower instead fails the object's threads before it reports.
 */
final class Loans {
    /** A write or a return that the primary has not yet taken. */
    static final class Request {
        private final LoanWrite message;
        private final Cell cell;
        private int generation;
        private final @Nullable Strand writer;

        /** Who has it now; 0 if it must be sent. There is never a second copy in flight. */
        private long sentTo;

        long stamp;

        private Request(LoanWrite message, Cell cell, int generation, @Nullable Strand writer) {
            this.message = message;
            this.cell = cell;
            this.generation = generation;
            this.writer = writer;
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

    private record Loan(int shard, int generation, long borrower, int term) {}

    private final Site site;
    private final Map<Ref, Loan> lent = new HashMap<>();
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final Map<Integer, Claim> claims = new TreeMap<>();
    /** Evicted borrowers, with the fence epoch that covers each. */
    private final Map<Long, Long> goneAt = new HashMap<>();

    private long lastRequest;
    private boolean retryDue;

    Loans(Site site) {
        this.site = site;
    }

    /** Who has an object of a shard that this node serves, or 0 if it is not on loan. */
    long borrower(Ref ref) {
        Loan loan = lent.isEmpty() ? null : lent.get(ref);
        return loan == null ? 0 : loan.borrower;
    }

    /** The note for the next primary: every object of the shard that is in use, here or on an earlier primary. */
    byte[] handOver(int shard) {
        site.cells.handOver(shard);
        Out note = borrowed(shard);
        lent.forEach((ref, loan) -> {
            if (loan.shard == shard) {
                ref.write(note);
                note.varint(loan.borrower).varint(loan.term);
            }
        });
        lent.values().removeIf(loan -> loan.shard == shard);
        return note.toBytes();
    }

    private Out borrowed(int shard) {
        Out note = new Out();
        for (Cell cell : site.cells.of(shard)) {
            if (cell.borrowed) {
                cell.ref.write(note);
                note.varint(site.self).varint(cell.term);
            }
        }
        return note;
    }

    void serving(int shard, byte @Nullable [] note) {
        lend(shard, note == null ? Reply.EMPTY : note);
        viewChanged();
    }

    private void lend(int shard, byte[] note) {
        for (In in = new In(note); in.remaining() > 0; ) {
            lent.put(Ref.read(in), new Loan(shard, generation(shard), in.varint(), in.count()));
        }
    }

    /** The shard's generation has risen, and this node keeps objects of it. */
    void reclaim(int shard) {
        claims.put(shard, new Claim(generation(shard), site.view().fenceEpoch()));
    }

    /** The shards to name to the barrier. */
    List<Long> unclaimed() {
        return claims.keySet().stream().map(Integer::longValue).toList();
    }

    private void send(int shard, Claim claim) {
        long primary = site.view().shards().primary(shard);
        if (claim.sentTo == 0 && !site.isGone(primary) && site.view().stableEpoch() >= claim.fence) {
            claim.sentTo = primary;
            site.send(
                    primary,
                    new LoanClaim(shard, claim.generation, borrowed(shard).toBytes()));
        }
    }

    void claimed(long from, LoanClaim claim) {
        boolean taken = site.serves(claim.shard()) && claim.generation() == generation(claim.shard());
        if (taken) {
            lend(claim.shard(), claim.note());
        }
        site.send(from, new LoanClaimed(claim.shard(), claim.generation(), taken));
    }

    void answered(LoanClaimed answer) {
        Claim claim = claims.get(answer.shard());
        if (claim == null || claim.generation != answer.generation()) {
            return;
        }
        if (answer.taken()) {
            claims.remove(answer.shard());
            site.fence.reportLoans();
            site.cells.of(answer.shard()).forEach(site.causality::verify);
        }
        claim.sentTo = 0;
        retrySoon();
    }

    Request write(Strand writer, Cell cell, byte @Nullable [] value) {
        return request(writer, cell, false, value);
    }

    void giveBack(Cell cell) {
        request(null, cell, true, null);
    }

    private Request request(@Nullable Strand writer, Cell cell, boolean giveBack, byte @Nullable [] value) {
        LoanWrite message = new LoanWrite(++lastRequest, cell.ref, cell.term, giveBack, value);
        Request request = new Request(message, cell, generation(cell.shard), writer);
        if (writer != null) {
            site.cells.use(cell);
        }
        requests.put(message.request(), request);
        send(request);
        return request;
    }

    private void send(Request request) {
        long primary = site.view().shards().primary(request.cell.shard);
        if (request.sentTo == 0 && !site.isGone(primary) && !claims.containsKey(request.cell.shard)) {
            request.sentTo = primary;
            site.send(primary, request.message);
        }
    }

    void written(long from, LoanWrite write) {
        int shard = write.ref().shard(site.view().shards().count());
        long stamp = 0;
        if (site.serves(shard)) {
            Loan loan = lent.get(write.ref());
            boolean current = loan != null && loan.borrower == from && loan.term == write.term();
            if (write.giveBack()) {
                stamp = 1;
                if (current) {
                    lent.remove(write.ref());
                    // The borrower's last record may not be saved yet.
                    site.causality.saw(
                            site.cells.open(write.ref(), shard), site.shards().written(shard));
                    site.wakeStalled();
                }
            } else if (current && site.takesWrites(shard)) {
                stamp = site.write(shard, write.ref(), write.value());
            }
        }
        site.send(from, new LoanWritten(write.request(), stamp));
    }

    void answered(LoanWritten answer) {
        Request request = requests.get(answer.request());
        if (request == null) {
            return;
        }
        if (answer.stamp() == 0) {
            request.sentTo = 0;
            retrySoon();
            return;
        }
        requests.remove(answer.request());
        request.stamp = answer.stamp();
        if (request.writer != null) {
            request.writer.wake();
            site.cells.leave(request.cell);
        }
    }

    private void retrySoon() {
        if (!retryDue) {
            retryDue = true;
            site.loop.schedule(2 * Limits.MILLI, () -> {
                retryDue = false;
                retry();
            });
        }
    }

    void retry() {
        claims.forEach(this::send);
        requests.values().forEach(this::send);
    }

    void viewChanged() {
        View view = site.view();
        for (Loan loan : lent.values()) {
            if (site.isGone(loan.borrower)) {
                goneAt.putIfAbsent(loan.borrower, view.fenceEpoch());
            }
        }
        lent.values()
                .removeIf(loan -> loan.generation != generation(loan.shard)
                        || view.stableEpoch() >= goneAt.getOrDefault(loan.borrower, Long.MAX_VALUE));
        goneAt.values().removeIf(epoch -> view.stableEpoch() >= epoch);
        claims.replaceAll((shard, claim) ->
                claim.generation == generation(shard) ? claim : new Claim(generation(shard), view.fenceEpoch()));
        for (Claim claim : claims.values()) {
            if (site.isGone(claim.sentTo)) {
                claim.sentTo = 0;
            }
        }
        requests.values()
                .removeIf(request -> request.generation != generation(request.cell.shard)
                        && view.shards().doubted(request.cell.shard));
        for (Request request : requests.values()) {
            request.generation = generation(request.cell.shard);
            if (site.isGone(request.sentTo)) {
                request.sentTo = 0;
            }
        }
        retry();
    }

    /** Whether any object is away from the primary of its shard, as far as this node is concerned. */
    boolean isBorrowing() {
        return !requests.isEmpty()
                || !claims.isEmpty()
                || site.cells.all().stream().anyMatch(cell -> cell.borrowed);
    }

    private int generation(int shard) {
        return site.view().shards().generation(shard);
    }
}
