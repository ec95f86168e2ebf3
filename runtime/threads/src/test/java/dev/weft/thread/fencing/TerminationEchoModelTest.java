package dev.weft.thread.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.fencing.PointerMessages.Doubt;
import dev.weft.thread.fencing.PointerMessages.Release;
import dev.weft.thread.fencing.PointerMessages.Trace;
import dev.weft.thread.fencing.PointerMessages.Traced;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Passed;
import dev.weft.thread.message.Reply;
import dev.weft.wire.In;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A model of one thread's death, around the product's {@link TerminationEcho}, {@link LostMonitors} and {@link CalleeSearch}. The thread calls, calls back, returns, and enters and
 * leaves monitors on other members. Any member may give up on it or crash at any moment, and views, messages and unwinding
 * take any time. In some runs its calls also travel on, and settle. Each seed picks one order of all that.
 *
 * <p>Safety: once a live member frees a monitor, no part of the thread runs on any live member, then or later. The same
 * holds once the barrier frees one that a crashed member had, which it does unless a report lists it. Liveness:
 * when nothing more can happen, no member remembers a dead thread.
 */
class TerminationEchoModelTest {
    private static final int SEEDS = Integer.getInteger("echo.seeds", 100_000);
    private static final int MEMBERS = 5;
    private static final ThreadId THREAD = new ThreadId(1, 1);

    /** Where to begin the search for the rules that few seeds need. */
    private static final Map<Omitted, Integer> RARE =
            Map.of(Omitted.POINTERS_OUT_OF_ORDER, 132_082, Omitted.LOST_BASES, 288_086);

    /** A rule that the model can do without, to show that it would notice. */
    private enum Omitted {
        NOTHING,
        REPORTS,
        ORIGINS_ANSWER,
        OUTER_FRAMES,
        LATER_EVICTIONS,
        UNKNOWN_MONITORS,
        CALLBACK_NOTICE,
        /** This and the rest are rules of calls that travel. */
        PASSED_MEMBERS,
        DOUBTS,
        LOST_BASES,
        CALLS_OWN_LINKS,
        POINTERS_OUT_OF_ORDER;

        boolean isOfTravel() {
            return compareTo(PASSED_MEMBERS) >= 0;
        }
    }

    @Test
    void monitorsAreFreedOnlyAfterEveryPartHasStoppedAndAlwaysInTheEnd() {
        int frees = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed, Omitted.NOTHING, false);
            assertThat(run.violation()).as("seed %d", seed).isNull();
            frees += run.freed ? 1 : 0;
        }
        assertThat(frees).isGreaterThan(SEEDS / 5);
    }

    @Test
    void alsoIfCallsTravel() {
        int traced = 0;
        for (int seed = 0; seed < 2 * SEEDS; seed++) {
            Run run = new Run(seed, Omitted.NOTHING, true);
            assertThat(run.violation()).as("seed %d", seed).isNull();
            traced += run.hasFollowedAPointer ? 1 : 0;
        }
        assertThat(traced).isGreaterThan(SEEDS / 20);
    }

    @Test
    void aChainOfTwoCallbacksDoesNotStartTheThreadAfresh() {
        assertThat(new Run(423_694, Omitted.NOTHING, false).violation()).isNull();
    }

    @Test
    void eachRuleIsNeeded() {
        for (Omitted rule : EnumSet.complementOf(EnumSet.of(Omitted.NOTHING))) {
            int seed = RARE.getOrDefault(rule, 0);
            while (seed < 1_000_000 && new Run(seed, rule, rule.isOfTravel()).violation() == null) {
                seed++;
            }
            assertThat(seed).as("the first seed that fails without %s", rule).isLessThan(1_000_000);
        }
    }

    private enum Kind {
        INVOKE,
        ENTER,
        EXIT
    }

    /** @param base 0 unless it has travelled on */
    private record Call(Kind kind, CallChain callChain, int depth, long base, int baseDepth, Passed passed) {}

    private record Settled(int depth, long hop, Passed passed) {}

    private record Known(int depth, long hop) {}

    private record Released(int depth, long hop) {}

    /** It is in doubt from the eviction of its next member on. */
    private static final class ModelPointer {
        final long base;
        final Doubt doubt;
        boolean isInDoubt;
        boolean locks;
        int reportable;
        int baseFence = Integer.MAX_VALUE;

        ModelPointer(long base, Doubt doubt) {
            this.base = base;
            this.doubt = doubt;
        }

        boolean is(int depth, long hop) {
            return doubt.depth() == depth && doubt.hop() == hop;
        }
    }

    /** A stuck thread's entry in a report. */
    private record Listing(List<Long> monitors, boolean unknown) {}

    private record Return(long monitor, Passed passed) {}

    /** As on the real links, a message waits until its receiver has the view that its sender had. */
    private record Letter(int fence, Object message) {}

    /** One entry of a member's Java stack. */
    private sealed interface Entry {}

    /** The monitor of a method that is not synchronized is 0. */
    private record Serving(long caller, long monitor, int depth, int baseDepth, long hop) implements Entry {}

    private static final class Calling implements Entry, Outcall {
        final Kind kind;
        final int sizeBefore;
        final int size;
        final int depth;
        final @Nullable Calling outer;
        long callee;
        long hop;

        Calling(Kind kind, int sizeBefore, int size, int depth, @Nullable Calling outer) {
            this.kind = kind;
            this.sizeBefore = sizeBefore;
            this.size = size;
            this.depth = depth;
            this.outer = outer;
        }

        @Override
        public long target() {
            return callee;
        }

        @Override
        public long hop() {
            return hop;
        }

        @Override
        public void retarget(long member, long later) {
            callee = member;
            hop = later;
        }

        @Override
        public @Nullable Outcall outerOutcall() {
            return outer;
        }

        @Override
        public int chainSize() {
            return size;
        }

        @Override
        public int depth() {
            return depth;
        }

        @Override
        public boolean enters() {
            return kind == Kind.ENTER;
        }

        @Override
        public @Nullable Reply reply() {
            return null;
        }

        @Override
        public void answer(Reply returned) {}
    }

    private record Block(long holder, int sizeBefore) implements Entry {}

    private static final class Part {
        final ArrayDeque<Entry> stack = new ArrayDeque<>();
        CallChain callChain = new CallChain(1);
        final List<Long> holds = new ArrayList<>();
        boolean head;
        Passed passed = Passed.NONE;
        final List<Serving> unsettled = new ArrayList<>();
        long afterEpoch;
        List<Long> monitorsAtDeath = List.of();

        @Nullable
        TerminationEcho echo;

        @Nullable
        LostMonitors lostMonitors;

        @Nullable
        CalleeSearch search;

        CalleeSearch search() {
            return Objects.requireNonNull(search);
        }

        @Nullable
        Calling outcall() {
            return stack.stream()
                    .filter(Calling.class::isInstance)
                    .map(Calling.class::cast)
                    .findFirst()
                    .orElse(null);
        }

        /** The living thread's call of that depth, if it has not been known to make that hop. */
        @Nullable
        Calling callBefore(int depth, long hop) {
            Calling call = echo == null ? outcall() : null;
            while (call != null && !(call.depth == depth && call.hop != Outcall.STAYS && call.hop < hop)) {
                call = call.outer;
            }
            return call;
        }

        int depth() {
            return stack.stream()
                    .mapToInt(entry -> entry instanceof Serving serving ? serving.depth : 0)
                    .max()
                    .orElse(0);
        }

        LostMonitors lostMonitors() {
            return Objects.requireNonNull(lostMonitors);
        }

        boolean runs() {
            return head || !stack.isEmpty();
        }
    }

    private static final class Run {
        private final SplittableRandom random;
        private final Omitted omitted;
        private final List<Member> members = new ArrayList<>();
        private final Map<Long, Integer> evictedAt = new HashMap<>();
        private final Map<Long, ArrayDeque<Letter>> links = new TreeMap<>();
        private int movesLeft;
        private int stable;
        private long monitors;
        private boolean freed;
        private final boolean travels;

        /** A member that seldom gets a turn once the thread has died, or 0. A search has many steps that must all come before one of its. */
        private final long laggard;

        private boolean hasFollowedAPointer;

        /** Set once the head has died on a member. From then on its list may stand in for the unknown monitors. */
        private @Nullable List<Long> headsMonitors;

        Run(int seed, Omitted omitted, boolean travels) {
            this.travels = travels;
            this.random = new SplittableRandom(seed);
            this.omitted = omitted;
            movesLeft = random.nextInt(1, 25);
            laggard = travels && omitted == Omitted.NOTHING ? random.nextInt(MEMBERS + 1) : 0;
            for (long id = 1; id <= MEMBERS; id++) {
                members.add(new Member(id));
            }
            Part first = new Part();
            first.head = true;
            members.getFirst().part = first;
        }

        @Nullable
        String violation() {
            int faultsLeft = random.nextInt(1, 4);
            for (List<Runnable> steps = steps(); !steps.isEmpty() || faultsLeft > 0; steps = steps()) {
                if (faultsLeft > 0 && (steps.isEmpty() || random.nextInt(15) == 0)) {
                    faultsLeft--;
                    members.get(random.nextInt(MEMBERS)).strike();
                } else {
                    steps.get(random.nextInt(steps.size())).run();
                }
                freed |= members.stream().anyMatch(Member::hasLostAMonitor);
                if (freed && anyLive(member -> member.part != null && member.part.runs())) {
                    return "a part runs after a monitor was freed";
                }
            }
            boolean anyDead = anyLive(member -> member.part != null && member.part.echo != null);
            boolean anyDoubt = anyLive(member -> member.pointers.stream().anyMatch(pointer -> pointer.isInDoubt));
            return anyDead ? "a dead thread is never fenced" : anyDoubt ? "a doubt never ends" : null;
        }

        /** An evicted member's list lasts until its eviction is stable. */
        private boolean anyListing(Predicate<Listing> test) {
            return members.stream()
                    .anyMatch(member -> !member.isFenced() && member.listing != null && test.test(member.listing));
        }

        private boolean anyLive(Predicate<Member> test) {
            return members.stream().anyMatch(member -> !member.crashed && test.test(member));
        }

        private List<Runnable> steps() {
            List<Runnable> others =
                    laggard != 0 && random.nextInt(16) > 0 && anyHasDied() ? stepsBut(laggard) : List.of();
            return others.isEmpty() ? stepsBut(0) : others;
        }

        private boolean anyHasDied() {
            return members.stream().anyMatch(member -> member.part != null && member.part.echo != null);
        }

        private List<Runnable> stepsBut(long idle) {
            List<Runnable> steps = new ArrayList<>();
            members.stream().filter(member -> member.self != idle).forEach(member -> member.addSteps(steps));
            links.forEach((link, queue) -> {
                Member to = members.get((int) (link % 10) - 1);
                if (!queue.isEmpty() && !to.crashed && to.self != idle && to.fence >= queue.element().fence) {
                    steps.add(() -> to.receive(link / 10, queue.remove().message));
                }
            });
            for (int epoch = stable + 1; epoch <= evictedAt.size(); epoch++) {
                int next = epoch;
                if (omitted == Omitted.REPORTS || members.stream().allMatch(member -> member.allowsStable(next))) {
                    steps.add(() -> stable = next);
                }
            }
            return steps;
        }

        private final class Member implements TerminationEcho.Cluster {
            private final long self;
            private boolean crashed;
            private boolean mustReview;
            private int fence;
            private int stableSeen;
            private boolean listedSeen;
            private long reported;
            private @Nullable Listing listing;
            private @Nullable Listing ownListing;
            private @Nullable Part part;
            private final List<ModelPointer> pointers = new ArrayList<>();

            Member(long self) {
                this.self = self;
            }

            boolean isFenced() {
                return evictedAt.getOrDefault(self, Integer.MAX_VALUE) <= stable;
            }

            boolean allowsStable(int epoch) {
                return reported >= epoch || evictedAt.getOrDefault(self, Integer.MAX_VALUE) <= epoch;
            }

            boolean hasLostAMonitor() {
                return isFenced() && part != null && !part.holds.stream().allMatch(this::isListed);
            }

            private boolean isListed(long monitor) {
                boolean mayBeHeld = headsMonitors == null || headsMonitors.contains(monitor);
                return anyListing(listed -> (listed.unknown && mayBeHeld) || listed.monitors.contains(monitor));
            }

            void strike() {
                if (random.nextBoolean()) {
                    crashed = true;
                } else if (part != null && !crashed) {
                    die(part, true);
                }
            }

            private boolean isUnstopped(Part here) {
                return here.echo != null
                        && (here.runs()
                                || (omitted != Omitted.OUTER_FRAMES
                                        && here.lostMonitors().awaitsAnswers()));
            }

            /** It may wait for a thread that has not stopped, or list it at any moment. */
            private void addReports(List<Runnable> steps) {
                Part here = part;
                if (here == null || !isUnstopped(here)) {
                    addReport(steps, fence, null);
                    return;
                }
                if (ownListing == null) {
                    addReport(steps, here.afterEpoch, null);
                }
                addReport(steps, fence, listingOf(here));
            }

            private Listing listingOf(Part here) {
                boolean unknown = omitted != Omitted.UNKNOWN_MONITORS
                        && here.lostMonitors().areUnknown();
                return new Listing(here.monitorsAtDeath, unknown);
            }

            /** Adds what the pointers in doubt want to what the part here does. */
            private void addReport(List<Runnable> steps, long ownEpoch, @Nullable Listing own) {
                long epoch = pointers.stream()
                        .filter(pointer -> pointer.isInDoubt && !pointer.locks)
                        .mapToLong(pointer -> pointer.reportable)
                        .reduce(ownEpoch, Math::min);
                Listing listed = pointers.stream().anyMatch(pointer -> pointer.locks)
                        ? new Listing(own == null ? List.of() : own.monitors, true)
                        : own;
                if (epoch > reported || !Objects.equals(listed, listing) || !Objects.equals(own, ownListing)) {
                    steps.add(() -> {
                        reported = Math.max(reported, epoch);
                        listing = listed;
                        ownListing = own;
                    });
                }
            }

            void addSteps(List<Runnable> steps) {
                Part here = part;
                if (crashed) {
                    if (!evictedAt.containsKey(self)) {
                        steps.add(() -> evictedAt.put(self, evictedAt.size() + 1));
                    }
                    return;
                }
                if (fence < evictedAt.size() || stableSeen < stable || listedSeen != anyListing(_ -> true)) {
                    steps.add(this::applyView);
                }
                addReports(steps);
                addTravelSteps(steps);
                if (here != null && here.echo == null && here.head && movesLeft > 0) {
                    steps.add(() -> move(here));
                } else if (here != null && here.echo != null && here.runs()) {
                    steps.add(() -> unwind(here));
                } else if (here != null && here.echo != null && mustReview) {
                    TerminationEcho echo = here.echo;
                    steps.add(() -> review(here, echo));
                }
            }

            private void addTravelSteps(List<Runnable> steps) {
                pointers.stream()
                        .filter(pointer -> pointer.isInDoubt && !pointer.locks)
                        .forEach(pointer -> steps.add(() -> pointer.locks = true));
                Part here = part;
                if (here != null && here.echo == null && !here.unsettled.isEmpty()) {
                    steps.add(() -> {
                        if (random.nextInt(4) == 0) {
                            Serving call = here.unsettled.removeFirst();
                            post(call.caller, new Settled(call.baseDepth, call.hop, here.passed));
                        }
                    });
                } else if (here != null && here.echo != null && here.search().hasDoubts()) {
                    if (!isUnstopped(here) || listingOf(here).equals(ownListing)) {
                        steps.add(here.search()::releaseDoubts);
                    }
                }
            }

            private void reviewPointers(int before) {
                pointers.removeIf(pointer -> pointer.baseFence <= stableSeen);
                for (ModelPointer pointer : List.copyOf(pointers)) {
                    if (!isGone(pointer.doubt.next()) || omitted == Omitted.DOUBTS) {
                        continue;
                    }
                    boolean mayHaveGoneLater = evictedAt.getOrDefault(pointer.base, 0) > before && fence > before + 1;
                    boolean outlivesBase = pointer.isInDoubt ? omitted != Omitted.LOST_BASES : mayHaveGoneLater;
                    if (isGone(pointer.base) && !outlivesBase) {
                        pointers.remove(pointer);
                    } else if (isGone(pointer.base)) {
                        pointer.locks = true;
                        pointer.baseFence = Math.min(pointer.baseFence, fence);
                    } else if (!pointer.isInDoubt) {
                        pointer.reportable = before;
                        post(pointer.base, pointer.doubt);
                    }
                    pointer.isInDoubt = true;
                }
                pointers.removeIf(pointer -> pointer.baseFence <= stableSeen);
            }

            private boolean hasPassedALoss(Part here) {
                return omitted != Omitted.PASSED_MEMBERS && here.passed.find(this::isGone) != 0;
            }

            private void applyView() {
                Part here = part;
                int before = fence;
                fence = evictedAt.size();
                stableSeen = stable;
                listedSeen = anyListing(_ -> true);
                mustReview = true;
                reviewPointers(before);
                if (here != null && here.echo == null) {
                    boolean calleeGone = callees(here).stream().anyMatch(callee -> isGone(callee.member()));
                    if (calleeGone || hasPassedALoss(here) || names(here.callChain, this::isGone)) {
                        die(here, true);
                        here.afterEpoch = before;
                    }
                } else if (here != null && omitted != Omitted.LATER_EVICTIONS) {
                    here.search().memberLost();
                    boolean wasStopped = !isUnstopped(here);
                    if (here.lostMonitors().askIfNeeded() && wasStopped) {
                        here.afterEpoch = before;
                    }
                }
            }

            private void move(Part here) {
                movesLeft--;
                long other = (self + random.nextInt(MEMBERS - 1)) % MEMBERS + 1;
                int choice = random.nextInt(10);
                if (travels && choice >= 5 && here.stack.peek() instanceof Serving serving && !isGone(other)) {
                    here.stack.pop();
                    release(here, serving.monitor);
                    travelOn(here, serving, other);
                } else if (choice < 3 && here.stack.peek() instanceof Serving serving) {
                    here.stack.pop();
                    here.unsettled.remove(serving);
                    release(here, serving.monitor);
                    reply(here, serving.caller, 0);
                } else if (choice < 3 && here.stack.peek() instanceof Block block) {
                    call(here, Kind.EXIT, block.holder);
                } else if (!isGone(other)) {
                    call(here, choice < (travels ? 4 : 6) ? Kind.ENTER : Kind.INVOKE, other);
                }
            }

            private void call(Part here, Kind kind, long callee) {
                int before = here.callChain.size();
                if (!here.callChain.names(self)) {
                    here.callChain.push(self, 0);
                }
                Calling call = new Calling(kind, before, here.callChain.size(), here.depth() + 1, here.outcall());
                call.retarget(callee, travels && kind == Kind.INVOKE ? here.passed.hops : Outcall.STAYS);
                here.stack.push(call);
                here.head = false;
                post(callee, new Call(kind, copy(here.callChain), call.depth, 0, call.depth, here.passed));
            }

            private void travelOn(Part here, Serving call, long next) {
                here.unsettled.remove(call);
                Passed passed = here.passed.leaving(self, call.baseDepth, call.hop);
                pointers.add(
                        new ModelPointer(call.caller, new Doubt(THREAD, call.baseDepth, call.hop, next, passed.hops)));
                post(
                        next,
                        new Call(
                                Kind.INVOKE,
                                copy(here.callChain),
                                call.depth + 1,
                                call.caller,
                                call.baseDepth,
                                passed));
                leave(here);
            }

            private static CallChain copy(CallChain callChain) {
                CallChain copy = new CallChain(1);
                for (int i = 0; i < callChain.size(); i++) {
                    copy.push(callChain.member(i), callChain.monitor(i));
                }
                return copy;
            }

            private long hold(Part here) {
                here.holds.add(++monitors);
                here.callChain.push(self, monitors);
                return monitors;
            }

            private void release(Part here, long monitor) {
                if (here.holds.remove(Long.valueOf(monitor))) {
                    here.callChain.pop(monitor);
                }
            }

            private void reply(Part here, long caller, long monitor) {
                post(caller, new Return(monitor, here.passed));
                leave(here);
            }

            private void leave(Part here) {
                here.head = false;
                here.passed = here.passed.outside(here.stack.peek() instanceof Calling call ? call.depth : 0);
                here.callChain.leave(self, here.stack.peek() instanceof Calling call ? call.size : 0);
                if (here.stack.isEmpty() && here.holds.isEmpty()) {
                    part = null;
                }
            }

            void receive(long from, Object message) {
                Part here = part;
                if (isGone(from)) {
                    return;
                }
                switch (message) {
                    case Call call -> called(from, call);
                    case Return answer when here != null && here.echo == null -> returned(here, answer);
                    case Settled news when here != null -> settled(here, from, news);
                    case Known(int depth, long hop) when here != null -> here.passed = here.passed.without(depth, hop);
                    case Released(int depth, long hop) -> pointers.removeIf(pointer -> pointer.is(depth, hop));
                    case Release release -> {
                        In in = new In(release.pointers().toBytes());
                        var _ = ThreadId.read(in);
                        receive(from, new Released(in.count(), in.varint()));
                    }
                    case Doubt doubt -> judge(from, doubt);
                    case Trace trace -> follow(trace);
                    case Traced answer
                    when here != null && here.echo != null -> {
                        here.search().answered(from, answer);
                        mustReview = true;
                    }
                    case Dead dead when here == null -> TerminationEcho.answerAtOnce(this, from, THREAD, dead.answer());
                    case Dead dead
                    when dead.answer() == Dead.Answer.WHEN_STOPPED_THERE -> {
                        die(here, false);
                        here.lostMonitors().asked(from, dead);
                        mustReview = true;
                    }
                    case Dead dead -> die(here, false).asked(from, dead.answer());
                    case Stopped stopped
                    when here != null && here.echo != null ->
                        mustReview |= stopped.local() ? here.lostMonitors().answered(from) : here.echo.answered(from);
                    default -> {}
                }
            }

            private void settled(Part here, long from, Settled news) {
                Calling call = here.callBefore(news.depth, news.hop);
                if (call != null) {
                    call.retarget(from, news.hop);
                    post(from, new Known(news.depth, news.hop));
                    releasePointers(news.passed, news.depth, news.hop);
                }
            }

            private void releasePointers(Passed passed, int depth, long beforeHop) {
                for (int i = 0; i < passed.size(); i++) {
                    if (passed.depth(i) == depth && passed.hop(i) < beforeHop) {
                        post(passed.member(i), new Released(depth, passed.hop(i)));
                    }
                }
            }

            private void judge(long from, Doubt doubt) {
                Part here = part;
                Calling call = here == null ? null : here.callBefore(doubt.depth(), doubt.nextHop());
                if (here != null && call != null) {
                    call.retarget(doubt.next(), doubt.nextHop());
                    die(here, true);
                }
                if (here == null || here.echo == null || !here.search().needs(from, doubt)) {
                    post(from, doubt.release());
                    return;
                }
                boolean wasStopped = !isUnstopped(here);
                if (here.lostMonitors().askIfNeeded() && wasStopped) {
                    here.afterEpoch = fence;
                }
                mustReview = true;
            }

            private void follow(Trace trace) {
                ModelPointer pointer = pointers.stream()
                        .filter(it -> it.is(trace.depth(), trace.hop()))
                        .findFirst()
                        .orElse(null);
                if (pointer != null) {
                    hasFollowedAPointer = true;
                    Member sender = omitted == Omitted.CALLS_OWN_LINKS ? members.get((int) trace.base() - 1) : this;
                    sender.post(pointer.doubt.next(), trace.withHop(pointer.doubt.nextHop()));
                } else if (part != null) {
                    die(part, false);
                }
                if (trace.isFirst() == (pointer != null)) {
                    post(trace.base(), new Traced(THREAD, trace.depth(), trace.hop(), pointer == null));
                }
            }

            private void called(long from, Call call) {
                if ((part != null && part.echo != null) || names(call.callChain, this::isGone)) {
                    return;
                }
                Part here = part == null ? new Part() : part;
                part = here;
                here.callChain = call.callChain;
                here.head = true;
                Calling outer = here.outcall();
                here.passed = outer == null ? call.passed : here.passed.afterCallback(call.passed, outer.depth);
                if (hasPassedALoss(here)) {
                    here.head = false; // it runs nothing of this call
                    die(here, true);
                    return;
                }
                switch (call.kind) {
                    case INVOKE -> serve(here, call.base == 0 ? from : call.base, call);
                    case ENTER -> reply(here, from, hold(here));
                    case EXIT -> {
                        release(here, here.holds.getLast());
                        reply(here, from, 0);
                    }
                }
            }

            private void serve(Part here, long caller, Call call) {
                if (omitted == Omitted.POINTERS_OUT_OF_ORDER) {
                    for (int i = 0; i < call.passed.size(); i++) {
                        if (!here.callChain.names(call.passed.member(i))) {
                            here.callChain.push(call.passed.member(i), 0);
                        }
                    }
                }
                Serving serving = new Serving(
                        caller, random.nextBoolean() ? hold(here) : 0, call.depth, call.baseDepth, call.passed.hops);
                here.stack.push(serving);
                if (call.base != 0) {
                    here.unsettled.add(serving);
                }
            }

            private void returned(Part here, Return answer) {
                long monitor = answer.monitor;
                Calling call = (Calling) here.stack.pop();
                here.passed = here.passed.afterReturn(answer.passed);
                releasePointers(answer.passed, call.depth, Long.MAX_VALUE);
                here.head = true;
                here.callChain.truncate(call.kind == Kind.ENTER ? call.size : call.sizeBefore);
                if (call.kind == Kind.ENTER) {
                    here.callChain.push(call.callee, monitor);
                    here.stack.push(new Block(call.callee, call.sizeBefore));
                } else if (call.kind == Kind.EXIT) {
                    here.callChain.truncate(((Block) here.stack.pop()).sizeBefore);
                }
            }

            private TerminationEcho die(Part here, boolean discovered) {
                if (here.echo == null) {
                    here.search = new CalleeSearch(
                            this, listenerFor(here), THREAD, "", here.callChain, here.outcall(), here.head);
                    here.echo = new TerminationEcho(this, THREAD, "");
                    here.afterEpoch = fence;
                    here.echo.begin(here.callChain, callees(here));
                    here.monitorsAtDeath = here.callChain.monitors();
                    if (here.head) {
                        headsMonitors = here.monitorsAtDeath;
                    }
                    here.lostMonitors = new LostMonitors(this, THREAD, "", here.callChain, callees(here), here.head);
                    here.lostMonitors.askIfNeeded();
                    mustReview = true;
                    if (discovered && !here.lostMonitors.hasToldOrigin()) {
                        here.echo.tellOrigin();
                    }
                }
                return here.echo;
            }

            private static CalleeSearch.Listener listenerFor(Part here) {
                return new CalleeSearch.Listener() {
                    @Override
                    public void alsoCalls(long member, boolean isInnermost) {
                        here.lostMonitors().alsoCalls(member, isInnermost);
                    }

                    @Override
                    public void alsoAsk(long member, boolean isCallback) {
                        var _ = Objects.requireNonNull(here.echo).alsoAsk(member, isCallback);
                    }
                };
            }

            private List<TerminationEcho.Callee> callees(Part here) {
                List<TerminationEcho.Callee> callees = new ArrayList<>();
                for (Entry entry : here.stack) {
                    if (entry instanceof Calling call
                            && (omitted != Omitted.CALLBACK_NOTICE || !here.callChain.names(call.callee))) {
                        callees.add(new TerminationEcho.Callee(call.callee, call.size));
                    }
                }
                return callees;
            }

            private void unwind(Part here) {
                here.stack.clear();
                here.head = false;
                here.callChain.truncate(0);
            }

            private void review(Part here, TerminationEcho echo) {
                mustReview = false;
                here.lostMonitors().stoppedHere();
                if (isUnstopped(here)) {
                    return;
                }
                here.search().releaseDoubts();
                if (here.search().isOver()
                        && echo.advance(!here.holds.isEmpty() && omitted != Omitted.ORIGINS_ANSWER)) {
                    freed |= !here.holds.isEmpty();
                    part = null;
                }
            }

            private void post(long to, Object message) {
                links.computeIfAbsent(10 * self + to, _ -> new ArrayDeque<>()).add(new Letter(fence, message));
            }

            @Override
            public long self() {
                return self;
            }

            @Override
            public void send(long to, Message message) {
                post(to, message);
            }

            @Override
            public boolean isGone(long member) {
                return evictedAt.getOrDefault(member, Integer.MAX_VALUE) <= fence;
            }

            @Override
            public long fenceEpoch() {
                return fence;
            }

            @Override
            public boolean hasBarrierStopped(ThreadId thread, long epoch) {
                return stableSeen >= epoch && !listedSeen;
            }
        }

        private static boolean names(CallChain callChain, LongPredicate test) {
            for (int i = 0; i < callChain.size(); i++) {
                if (test.test(callChain.member(i))) {
                    return true;
                }
            }
            return false;
        }
    }
}
