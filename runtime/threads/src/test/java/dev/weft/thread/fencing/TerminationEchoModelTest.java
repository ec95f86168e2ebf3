package dev.weft.thread.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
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
 * A model of one thread's death, around the product's {@link TerminationEcho} and {@link LostMonitors}. The thread calls, calls back, returns, and enters and
 * leaves monitors on other members. Any member may give up on it or crash at any moment, and views, messages and unwinding
 * take any time. Each seed picks one order of all that.
 *
 * <p>Safety: once a live member frees a monitor, no part of the thread runs on any live member, then or later. The same
 * holds once the barrier frees one that a crashed member had, which it does unless a report lists it. Liveness:
 * when nothing more can happen, no member remembers a dead thread.
 */
class TerminationEchoModelTest {
    private static final int SEEDS = Integer.getInteger("echo.seeds", 100_000);
    private static final int MEMBERS = 5;
    private static final ThreadId THREAD = new ThreadId(1, 1);

    /** A rule that the model can do without, to show that it would notice. */
    private enum Omitted {
        NOTHING,
        REPORTS,
        ORIGINS_ANSWER,
        OUTER_FRAMES,
        LATER_EVICTIONS,
        UNKNOWN_MONITORS,
        CALLBACK_NOTICE
    }

    @Test
    void monitorsAreFreedOnlyAfterEveryPartHasStoppedAndAlwaysInTheEnd() {
        int frees = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed, Omitted.NOTHING);
            assertThat(run.violation()).as("seed %d", seed).isNull();
            frees += run.freed ? 1 : 0;
        }
        assertThat(frees).isGreaterThan(SEEDS / 5);
    }

    @Test
    void aChainOfTwoCallbacksDoesNotStartTheThreadAfresh() {
        assertThat(new Run(423_694, Omitted.NOTHING).violation()).isNull();
    }

    @Test
    void eachRuleIsNeeded() {
        for (Omitted rule : EnumSet.complementOf(EnumSet.of(Omitted.NOTHING))) {
            int seed = 0;
            while (seed < 1_000_000 && new Run(seed, rule).violation() == null) {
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

    private record Call(Kind kind, CallChain callChain) {}

    /** A stuck thread's entry in a report. */
    private record Listing(List<Long> monitors, boolean unknown) {}

    private record Return(long monitor) {}

    /** As on the real links, a message waits until its receiver has the view that its sender had. */
    private record Letter(int fence, Object message) {}

    /** One entry of a member's Java stack. */
    private sealed interface Entry {}

    /** The monitor of a method that is not synchronized is 0. */
    private record Serving(long caller, long monitor) implements Entry {}

    private record Calling(Kind kind, long callee, int sizeBefore, int size) implements Entry {}

    private record Block(long holder, int sizeBefore) implements Entry {}

    private static final class Part {
        final ArrayDeque<Entry> stack = new ArrayDeque<>();
        CallChain callChain = new CallChain(1);
        final List<Long> holds = new ArrayList<>();
        boolean head;
        long afterEpoch;
        List<Long> monitorsAtDeath = List.of();

        @Nullable
        TerminationEcho echo;

        @Nullable
        LostMonitors lostMonitors;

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

        /** Set once the head has died on a member. From then on its list may stand in for the unknown monitors. */
        private @Nullable List<Long> headsMonitors;

        Run(int seed, Omitted omitted) {
            this.random = new SplittableRandom(seed);
            this.omitted = omitted;
            movesLeft = random.nextInt(1, 25);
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
            return anyDead ? "a dead thread is never fenced" : null;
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
            List<Runnable> steps = new ArrayList<>();
            members.forEach(member -> member.addSteps(steps));
            links.forEach((link, queue) -> {
                Member to = members.get((int) (link % 10) - 1);
                if (!queue.isEmpty() && !to.crashed && to.fence >= queue.element().fence) {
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
            private @Nullable Part part;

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
                if (listing == null) {
                    addReport(steps, here.afterEpoch, null);
                }
                boolean unknown = omitted != Omitted.UNKNOWN_MONITORS
                        && here.lostMonitors().areUnknown();
                addReport(steps, fence, new Listing(here.monitorsAtDeath, unknown));
            }

            private void addReport(List<Runnable> steps, long epoch, @Nullable Listing listed) {
                if (epoch > reported || !Objects.equals(listed, listing)) {
                    steps.add(() -> {
                        reported = Math.max(reported, epoch);
                        listing = listed;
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
                if (here != null && here.echo == null && here.head && movesLeft > 0) {
                    steps.add(() -> move(here));
                } else if (here != null && here.echo != null && here.runs()) {
                    steps.add(() -> unwind(here));
                } else if (here != null && here.echo != null && mustReview) {
                    TerminationEcho echo = here.echo;
                    steps.add(() -> review(here, echo));
                }
            }

            private void applyView() {
                Part here = part;
                int before = fence;
                fence = evictedAt.size();
                stableSeen = stable;
                listedSeen = anyListing(_ -> true);
                mustReview = true;
                if (here != null && here.echo == null) {
                    boolean calleeGone = callees(here).stream().anyMatch(callee -> isGone(callee.member()));
                    if (calleeGone || names(here.callChain, this::isGone)) {
                        die(here, true);
                        here.afterEpoch = before;
                    }
                } else if (here != null && omitted != Omitted.LATER_EVICTIONS) {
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
                if (choice < 3 && here.stack.peek() instanceof Serving(long caller, long monitor)) {
                    here.stack.pop();
                    release(here, monitor);
                    reply(here, caller, 0);
                } else if (choice < 3 && here.stack.peek() instanceof Block block) {
                    call(here, Kind.EXIT, block.holder);
                } else if (!isGone(other)) {
                    call(here, choice < 6 ? Kind.ENTER : Kind.INVOKE, other);
                }
            }

            private void call(Part here, Kind kind, long callee) {
                int before = here.callChain.size();
                if (!here.callChain.names(self)) {
                    here.callChain.push(self, 0);
                }
                here.stack.push(new Calling(kind, callee, before, here.callChain.size()));
                here.head = false;
                CallChain copy = new CallChain(1);
                for (int i = 0; i < here.callChain.size(); i++) {
                    copy.push(here.callChain.member(i), here.callChain.monitor(i));
                }
                post(callee, new Call(kind, copy));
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
                here.head = false;
                here.callChain.leave(self, here.stack.peek() instanceof Calling call ? call.size : 0);
                if (here.stack.isEmpty() && here.holds.isEmpty()) {
                    part = null;
                }
                post(caller, new Return(monitor));
            }

            void receive(long from, Object message) {
                Part here = part;
                if (isGone(from)) {
                    return;
                }
                switch (message) {
                    case Call call -> called(from, call);
                    case Return(long monitor) when here != null && here.echo == null -> returned(here, monitor);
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

            private void called(long from, Call call) {
                if ((part != null && part.echo != null) || names(call.callChain, this::isGone)) {
                    return;
                }
                Part here = part == null ? new Part() : part;
                part = here;
                here.callChain = call.callChain;
                here.head = true;
                switch (call.kind) {
                    case INVOKE -> here.stack.push(new Serving(from, random.nextBoolean() ? hold(here) : 0));
                    case ENTER -> reply(here, from, hold(here));
                    case EXIT -> {
                        release(here, here.holds.getLast());
                        reply(here, from, 0);
                    }
                }
            }

            private void returned(Part here, long monitor) {
                Calling call = (Calling) here.stack.pop();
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
                if (!isUnstopped(here) && echo.advance(!here.holds.isEmpty() && omitted != Omitted.ORIGINS_ANSWER)) {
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
