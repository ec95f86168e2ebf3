package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Dead;
import dev.weft.thread.Message.Stopped;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A model of one thread's death, around the product's {@link Echo}. The thread calls, calls back, returns, and enters and
 * leaves monitors on other members. Any member may give up on it or crash at any moment, and views, messages and unwinding
 * take any time. Each seed picks one order of all that.
 *
 * <p>Safety: once a live member frees a monitor, no part of the thread runs on any live member, then or later. The same
 * holds once the barrier ends, if the only fault was the crash of a member in mid-call. Liveness:
 * when nothing more can happen, no member remembers a dead thread.
 */
class EchoModelTest {
    private static final int SEEDS = Integer.getInteger("echo.seeds", 100_000);
    private static final int MEMBERS = 5;
    private static final ThreadId THREAD = new ThreadId(1, 1);

    /** A rule that the model can do without, to show that it would notice. */
    private enum Omitted {
        NOTHING,
        REPORTS,
        ORIGINS_ANSWER,
        OUTER_FRAMES,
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
        for (Omitted rule :
                List.of(Omitted.REPORTS, Omitted.ORIGINS_ANSWER, Omitted.OUTER_FRAMES, Omitted.CALLBACK_NOTICE)) {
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

    private record Call(Kind kind, Footprint footprint) {}

    private record Return() {}

    /** As on the real links, a message waits until its receiver has the view that its sender had. */
    private record Letter(int fence, Object message) {}

    /** One entry of a member's Java stack. */
    private sealed interface Entry {}

    private record Serving(long caller) implements Entry {}

    private record Calling(Kind kind, long callee, int sizeBefore, int size) implements Entry {}

    private record Block(long holder, int sizeBefore) implements Entry {}

    private static final class Part {
        final ArrayDeque<Entry> stack = new ArrayDeque<>();
        Footprint footprint = new Footprint(1);
        int holds;
        boolean head;
        long afterEpoch;

        @Nullable
        Echo echo;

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
            int faults = 0;
            boolean soleLoss = false;
            int faultsLeft = random.nextInt(1, 4);
            for (List<Runnable> steps = steps(); !steps.isEmpty() || faultsLeft > 0; steps = steps()) {
                if (faultsLeft > 0 && (steps.isEmpty() || random.nextInt(15) == 0)) {
                    faultsLeft--;
                    Member struck = members.get(random.nextInt(MEMBERS));
                    struck.strike();
                    soleLoss = faults++ == 0 && struck.crashed && struck.serves();
                } else {
                    steps.get(random.nextInt(steps.size())).run();
                }
                if ((freed || (soleLoss && stable > 0))
                        && anyLive(member -> member.part != null && member.part.runs())) {
                    return "a part runs after a monitor was freed";
                }
            }
            boolean anyDead = anyLive(member -> member.part != null && member.part.echo != null);
            return anyDead ? "a dead thread is never fenced" : null;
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
            int next = stable + 1;
            if (stable < evictedAt.size() && (omitted == Omitted.REPORTS || !anyLive(m -> !m.hasReported(next)))) {
                steps.add(() -> stable = next);
            }
            return steps;
        }

        private final class Member implements Echo.Cluster {
            private final long self;
            private boolean crashed;
            private boolean mustReview;
            private int fence;
            private int stableSeen;
            private @Nullable Part part;

            Member(long self) {
                this.self = self;
            }

            boolean serves() {
                return part != null && part.stack.stream().anyMatch(Serving.class::isInstance);
            }

            void strike() {
                if (random.nextBoolean()) {
                    crashed = true;
                } else if (part != null && !crashed) {
                    die(part, true);
                }
            }

            /** It waits for outer frames with no time limit, so that a cycle of such waits would show. */
            boolean hasReported(int epoch) {
                Part here = part;
                boolean holdsBack = here != null
                        && here.echo != null
                        && here.afterEpoch < epoch
                        && (here.runs() || (omitted != Omitted.OUTER_FRAMES && here.echo.awaitsOuterFrames()));
                return fence >= epoch && !holdsBack;
            }

            void addSteps(List<Runnable> steps) {
                Part here = part;
                if (crashed) {
                    if (!evictedAt.containsKey(self)) {
                        steps.add(() -> evictedAt.put(self, evictedAt.size() + 1));
                    }
                    return;
                }
                if (fence < evictedAt.size() || stableSeen < stable) {
                    steps.add(this::applyView);
                }
                if (here != null && here.echo == null && here.head && movesLeft > 0) {
                    steps.add(() -> move(here));
                } else if (here != null && here.echo != null && here.runs()) {
                    steps.add(() -> unwind(here));
                } else if (here != null && here.echo != null && mustReview) {
                    Echo echo = here.echo;
                    steps.add(() -> review(here, echo));
                }
            }

            private void applyView() {
                Part here = part;
                int before = fence;
                fence = evictedAt.size();
                stableSeen = stable;
                mustReview = true;
                if (here != null && here.echo == null) {
                    boolean calleeGone = callees(here).stream().anyMatch(callee -> isGone(callee.member()));
                    if (calleeGone || names(here.footprint, this::isGone)) {
                        die(here, true);
                        here.afterEpoch = before;
                    }
                }
            }

            private void move(Part here) {
                movesLeft--;
                long other = (self + random.nextInt(MEMBERS - 1)) % MEMBERS + 1;
                int choice = random.nextInt(10);
                if (choice < 3 && here.stack.peek() instanceof Serving(long caller)) {
                    here.stack.pop();
                    reply(here, caller);
                } else if (choice < 3 && here.stack.peek() instanceof Block block) {
                    call(here, Kind.EXIT, block.holder);
                } else if (!isGone(other)) {
                    call(here, choice < 6 ? Kind.ENTER : Kind.INVOKE, other);
                }
            }

            private void call(Part here, Kind kind, long callee) {
                int before = here.footprint.size();
                if (!here.footprint.names(self)) {
                    here.footprint.push(self, 0);
                }
                here.stack.push(new Calling(kind, callee, before, here.footprint.size()));
                here.head = false;
                Footprint copy = new Footprint(1);
                for (int i = 0; i < here.footprint.size(); i++) {
                    copy.push(here.footprint.member(i), here.footprint.monitor(i));
                }
                post(callee, new Call(kind, copy));
            }

            private void reply(Part here, long caller) {
                here.head = false;
                here.footprint.leave(self, here.stack.peek() instanceof Calling call ? call.size : 0);
                if (here.stack.isEmpty() && here.holds == 0) {
                    part = null;
                }
                post(caller, new Return());
            }

            void receive(long from, Object message) {
                Part here = part;
                if (isGone(from)) {
                    return;
                }
                switch (message) {
                    case Call call -> called(from, call);
                    case Return _ when here != null && here.echo == null -> returned(here);
                    case Dead dead when here == null -> Echo.answerAtOnce(this, from, THREAD, dead.answer());
                    case Dead dead -> {
                        die(here, false).asked(from, dead.answer());
                        mustReview |= dead.answer() == Dead.Answer.WHEN_STOPPED_THERE;
                    }
                    case Stopped stopped
                    when here != null && here.echo != null -> mustReview |= here.echo.answered(from, stopped);
                    default -> {}
                }
            }

            private void called(long from, Call call) {
                if ((part != null && part.echo != null) || names(call.footprint, this::isGone)) {
                    return;
                }
                Part here = part == null ? new Part() : part;
                part = here;
                here.footprint = call.footprint;
                here.head = true;
                switch (call.kind) {
                    case INVOKE -> here.stack.push(new Serving(from));
                    case ENTER -> {
                        here.holds++;
                        here.footprint.push(self, ++monitors);
                        reply(here, from);
                    }
                    case EXIT -> {
                        here.holds--;
                        here.footprint.truncate(here.footprint.size() - 1);
                        reply(here, from);
                    }
                }
            }

            private void returned(Part here) {
                Calling call = (Calling) here.stack.pop();
                here.head = true;
                here.footprint.truncate(call.kind == Kind.ENTER ? call.size : call.sizeBefore);
                if (call.kind == Kind.ENTER) {
                    here.footprint.push(call.callee, ++monitors);
                    here.stack.push(new Block(call.callee, call.sizeBefore));
                } else if (call.kind == Kind.EXIT) {
                    here.footprint.truncate(((Block) here.stack.pop()).sizeBefore);
                }
            }

            private Echo die(Part here, boolean discovered) {
                if (here.echo == null) {
                    here.echo = new Echo(this, THREAD, "");
                    here.afterEpoch = fence;
                    here.echo.begin(here.footprint, callees(here));
                    mustReview = true;
                    if (discovered) {
                        here.echo.tellOrigin();
                    }
                }
                return here.echo;
            }

            private List<Echo.Callee> callees(Part here) {
                List<Echo.Callee> callees = new ArrayList<>();
                for (Entry entry : here.stack) {
                    if (entry instanceof Calling call
                            && (omitted != Omitted.CALLBACK_NOTICE || !here.footprint.names(call.callee))) {
                        callees.add(new Echo.Callee(call.callee, call.size));
                    }
                }
                return callees;
            }

            private void unwind(Part here) {
                here.stack.clear();
                here.head = false;
                here.footprint.truncate(0);
            }

            private void review(Part here, Echo echo) {
                mustReview = false;
                echo.stoppedHere();
                if (echo.advance(here.holds > 0 && omitted != Omitted.ORIGINS_ANSWER)) {
                    freed |= here.holds > 0;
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
                return stableSeen >= epoch;
            }
        }

        private static boolean names(Footprint footprint, LongPredicate test) {
            for (int i = 0; i < footprint.size(); i++) {
                if (test.test(footprint.member(i))) {
                    return true;
                }
            }
            return false;
        }
    }
}
