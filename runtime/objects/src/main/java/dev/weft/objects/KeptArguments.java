package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.BorrowedStores;
import dev.weft.objects.barrier.KeptCopies;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.task.BodyFrames;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.StreamStep;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the copies that a callback leaves in a static, in a transient field or with a task. A change to one is harmless if the lender
 * gives the original up, as {@code all.forEach(to); all.clear()} does, and only the end of the lender's call shows that.
 *
 * <p>So that end <em>settles</em> its loans: it tells each borrower which originals it still has. Their copies may not be changed from
 * then on, and if one has been, the lender's call fails. A copy that a shared object has taken into its state is that object's own.
 */
final class KeptArguments {
    /** A call that never ends, such as a worker's, settles once it has lent so many objects. */
    private static final int MOST_UNSETTLED = 250_000;

    private static final int FIRST_SWEEP = 1024;

    /** A borrower's copies, by their numbers. */
    private record Copies(String callName, List<WeakReference<@Nullable Object>> byNumber) {
        boolean areCollected() {
            return byNumber.stream().allMatch(copy -> copy.refersTo(null));
        }
    }

    /** A lender's originals. Those that it has borrowed in its turn are never its own to give up. */
    private record Loan(Ref borrower, long name, List<WeakReference<@Nullable Object>> originals, BitSet borrowed) {}

    private record Unsettled(Queue<Loan> loans, AtomicInteger count) {}

    private static final Map<Long, Copies> KEPT = new ConcurrentHashMap<>();

    /** By the lender's frame. The steps of its parallel streams add to it too. */
    private static final WeakIdentityMap<Unsettled> UNSETTLED = new WeakIdentityMap<>();

    /** A lender that has failed, or has given all up, sends no word. So {@link #KEPT} is swept when it has this size. */
    private static volatile int nextSweep = FIRST_SWEEP;

    static {
        BodyFrames.beforeLeaving(KeptArguments::settle);
    }

    private KeptArguments() {}

    // The borrower

    /** Comes before the last comparison of a call that may have put its arguments where they outlast it. */
    static void keep(BorrowedValues borrowed, String callName) {
        long name = ThreadLocalRandom.current().nextLong() | 1;
        List<@Nullable Object> copies = borrowed.keepArguments(name, CallbackTypes::isListener);
        if (copies.isEmpty()) {
            return;
        }
        if (KEPT.size() >= nextSweep) {
            KEPT.values().removeIf(Copies::areCollected);
            nextSweep = Math.max(FIRST_SWEEP, 2 * KEPT.size());
        }
        KEPT.put(name, new Copies(callName, weakly(copies)));
    }

    private static List<WeakReference<@Nullable Object>> weakly(List<? extends @Nullable Object> objects) {
        List<WeakReference<@Nullable Object>> references = new ArrayList<>();
        objects.forEach(object -> references.add(new WeakReference<>(object)));
        return references;
    }

    /** The request has, for each loan, its name and the numbers of the originals that the lender still has. */
    static byte[] serve(Frame visit, In request) {
        Parts.claimNew(Identity.require(visit.body())); // the JDK may have put a copy into the state unseen
        String lost = null;
        while (request.remaining() > 0) {
            Copies kept = KEPT.remove(request.i64());
            BitSet numbers = BitSet.valueOf(request.bytes());
            if (kept == null) {
                continue; // the object has moved since
            }
            List<Object> copies = new ArrayList<>();
            for (int number : numbers.stream().toArray()) {
                Object copy = number < kept.byNumber.size()
                        ? kept.byNumber.get(number).get()
                        : null;
                if (copy != null && KeptCopies.needsGuarding(copy) && !Parts.isClaimed(copy)) {
                    copies.add(copy);
                }
            }
            String callName = kept.callName;
            for (Object copy : copies) {
                String type = copy.getClass().getTypeName();
                Parts.freezeCopy(copy, () -> new RefusedError("This code may not change " + describe(type, callName)));
            }
            // A store that the freezing has missed is marked by now.
            for (Object copy : copies) {
                if (BorrowedStores.isChangedLate(copy)) {
                    lost = describe(copy.getClass().getTypeName(), callName);
                }
            }
        }
        if (lost != null) {
            throw new IllegalStateException(
                    "A change has been lost, and all other writes stay. Code has changed " + lost);
        }
        return Messages.done();
    }

    private static String describe(String type, String callName) {
        return "a " + type + " that a callback in " + callName + " had got, after the end of that callback. It is only"
                + " a copy, and its sender still has the original. Make the change in the callback, or wait there for"
                + " the task that makes it.";
    }

    // The lender

    /** A borrower may have kept its copies of these objects. */
    static void lent(Threads threads, Ref borrower, long name, List<Object> originals) {
        Frame own = threads.frame() != null ? threads.frame() : StreamStep.waiting();
        if (own == null) {
            return; // code outside all objects has no parts, so this is a copy as any argument is
        }
        BitSet borrowed = new BitSet();
        for (int i = 0; BorrowingCall.isRunning() && i < originals.size(); i++) {
            borrowed.set(i, BorrowingCall.hasBorrowed(originals.get(i)));
        }
        Frame call = FrameTasks.callOf(own);
        Identity.require(call.body()).markHasLent();
        FrameTasks.stay(call);
        Unsettled unsettled =
                UNSETTLED.putIfAbsent(call, new Unsettled(new ConcurrentLinkedQueue<>(), new AtomicInteger()));
        unsettled.loans.add(new Loan(borrower, name, weakly(originals), borrowed));
        if (unsettled.count.addAndGet(originals.size()) >= MOST_UNSETTLED && call == threads.frame()) {
            settle(call);
        }
    }

    /** Comes at the end of a call in a body that has lent values. It throws if a change has been lost. */
    static void settle(Frame call) {
        Unsettled unsettled = UNSETTLED.isEmpty() ? null : UNSETTLED.get(call);
        if (unsettled == null) {
            return;
        }
        UNSETTLED.remove(call);
        if (call.isDead()) {
            return;
        }
        IdentityIndex parts = new IdentityIndex();
        List<Object> lent = unsettled.loans.stream()
                .flatMap(loan -> loan.originals.stream())
                .<Object>flatMap(original -> Stream.ofNullable(original.get()))
                .filter(KeptCopies::needsGuarding)
                .toList();
        if (!call.isInDeletedBody()) {
            PartPaths.exactPartsAmong(call.body(), lent).forEach(parts::numberOrAdd);
        }
        Map<Ref, Out> requests = new HashMap<>();
        for (Loan loan : unsettled.loans) {
            BitSet stay = loan.borrowed;
            for (int i = 0; i < loan.originals.size(); i++) {
                Object original = loan.originals.get(i).get();
                stay.set(i, stay.get(i) || (original != null && parts.find(original) >= 0));
            }
            if (!stay.isEmpty()) {
                requests.computeIfAbsent(
                                loan.borrower,
                                _ -> new Out().i64(LoanAddress.ID).u8(LoanAddress.SETTLE))
                        .i64(loan.name)
                        .bytes(stay.toByteArray());
            }
        }
        byte[] error = null;
        for (Map.Entry<Ref, Out> request : requests.entrySet()) {
            byte[] reply = CurrentThreads.require()
                    .callExisting(request.getKey(), request.getValue().toBytes());
            error = reply.length > 0 && Messages.isThrown(reply) ? reply : error;
        }
        if (error != null) {
            throw SharedClasses.rethrow(ObjectSpace.currentMessages().thrown(error));
        }
    }
}
