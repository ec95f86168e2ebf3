package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLong;

/** Every way of changing state marks it, or the forgetful runtime would lose the change. */
public final class Saving {
    private Saving() {}

    static class Counted {
        long inherited;
    }

    @Shared
    static class State extends Counted {
        private static final VarHandle COUNT = count();

        private final List<String> names = new ArrayList<>();
        private final int[] table = new int[2];
        private final AtomicLong atomic = new AtomicLong();
        private final Tally tally = new Tally();
        private int count;
        private transient int scratch;

        private static VarHandle count() {
            try {
                return MethodHandles.lookup().findVarHandle(State.class, "count", int.class);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }

        class Tally {
            void add() {
                count++;
                names.add("inner");
            }
        }

        void run(String how) throws Exception {
            switch (how) {
                case "inherited" -> inherited += count > 0 ? 1 : 2;
                case "array" -> table[1]++;
                case "nestmate" -> addTo(this);
                case "inner" -> tally.add();
                case "varhandle" -> COUNT.set(this, 9);
                case "reflection" -> State.class.getDeclaredField("count").setInt(this, 8);
                case "lambda thread" -> runAndJoin(() -> names.add("lambda"));
                case "inner thread" -> runAndJoin(new Tally()::add);
                case "saved inner thread" -> runAndJoin(tally::add);
                case "loop" -> {
                    for (int i = 0; i < table.length; i++) {
                        table[i] = i;
                    }
                }
                case "loop after a branch" -> {
                    int i = 0;
                    if (count > 0) {
                        i++;
                    }
                    for (; i < 2; i++) {
                        table[i] = i;
                    }
                }
                case "parallel" ->
                    java.util.stream.LongStream.range(0, 100).parallel().forEach(i -> atomic.addAndGet(i));
                default -> scratch++;
            }
        }

        String show() {
            return names + " " + table[1] + " " + atomic + " " + count + " " + inherited + " " + scratch;
        }
    }

    private static void addTo(State state) {
        state.names.add("nestmate");
    }

    private static void runAndJoin(Runnable task) throws Exception {
        var future = new java.util.concurrent.FutureTask<>(task, null);
        new Thread(future).start();
        future.get();
    }

    private static String after(String how) throws Exception {
        State state = Weft.get(State.class, how);
        state.show();
        state.run(how);
        return state.show();
    }

    public static void marksFieldsHoweverTheyAreReached() throws Exception {
        assertThat(after("inherited")).isEqualTo("[] 0 0 0 2 0");
        assertThat(after("array")).isEqualTo("[] 1 0 0 0 0");
        assertThat(after("loop")).isEqualTo("[] 1 0 0 0 0");
        assertThat(after("loop after a branch")).isEqualTo("[] 1 0 0 0 0");
        assertThat(after("nestmate")).isEqualTo("[nestmate] 0 0 0 0 0");
        assertThat(after("inner")).isEqualTo("[inner] 0 0 1 0 0");
        assertThat(after("varhandle")).isEqualTo("[] 0 0 9 0 0");
        assertThat(after("reflection")).isEqualTo("[] 0 0 8 0 0");
    }

    public static void savesWhatOtherThreadsDoInsideTheObject() throws Exception {
        assertThat(after("lambda thread")).isEqualTo("[lambda] 0 0 0 0 0");
        assertThat(after("inner thread")).isEqualTo("[inner] 0 0 1 0 0");
        assertThat(after("saved inner thread")).isEqualTo("[inner] 0 0 1 0 0");
        assertThat(after("parallel")).isEqualTo("[] 0 4950 0 0 0");
    }

    @Shared
    static class Mailbox {
        private final java.util.concurrent.BlockingQueue<String> queue =
                new java.util.concurrent.LinkedBlockingQueue<>();
        private String received = "";

        void listen() {
            var mine = queue;
            Thread.ofPlatform().daemon().start(new java.util.concurrent.FutureTask<>(() -> receive(mine.take())));
        }

        synchronized String receive(String letter) {
            received = letter;
            notifyAll();
            return letter;
        }

        synchronized String post(String letter) throws InterruptedException {
            queue.add(letter);
            while (received.isEmpty()) {
                wait();
            }
            return received;
        }
    }

    public static void keepsABodyThatHasStartedAThread() throws Exception {
        Weft.get(Mailbox.class, "m").listen();
        assertThat(Weft.get(Mailbox.class, "m").post("hello")).isEqualTo("hello");
    }

    public static void keepsABodyWhoseTransientFieldIsInUse() throws Exception {
        assertThat(after("transient")).isEqualTo("[] 0 0 0 0 1");
    }

    static final class Gate {
        final transient Semaphore permit = new Semaphore(1);
        final String name = "gate";
        transient int passed;
        transient String truck;

        Gate() {}

        Gate(String truck) {
            this.truck = truck;
        }

        boolean take(String taker) {
            if (truck != null) {
                return false;
            }
            truck = taker;
            return true;
        }
    }

    @Shared
    static class Dock {
        private final List<Gate> gates = new ArrayList<>();

        void addGate() {
            gates.add(new Gate());
        }

        boolean enter() {
            return gates.getFirst().permit.tryAcquire();
        }

        int count() {
            return ++gates.getFirst().passed;
        }

        int look() {
            return gates.getFirst().passed;
        }

        void addGateFor(String truck) {
            gates.add(new Gate(truck));
        }

        boolean take(String truck) {
            return gates.getFirst().take(truck);
        }

        void useAGate(boolean keeps) {
            Gate gate = new Gate();
            gate.passed++;
            if (keeps) {
                gates.add(gate);
            }
        }

        void keepTheSecondGate(Dock other) {
            useAGate(false);
            other.visit(this);
            useAGate(true);
        }

        void visit(Dock other) {
            other.useAGate(false);
        }
    }

    @Shared
    static class Ticket {
        private transient boolean unused = true;

        boolean use() {
            boolean was = unused;
            unused = false;
            return was;
        }
    }

    private static Dock dockWithAGate(String key) {
        Dock dock = Weft.get(Dock.class, key);
        dock.addGate();
        return dock;
    }

    public static void keepsABodyWhosePartsTransientFieldIsInUse() {
        Dock entered = dockWithAGate("entered");
        assertThat(List.of(entered.enter(), entered.enter())).containsExactly(true, false);
        Dock counted = dockWithAGate("counted");
        assertThat(List.of(counted.count(), counted.count())).containsExactly(1, 2);
    }

    static final class Meter {
        transient volatile int ticks;
        final transient List<String> log = new ArrayList<>();
        int saved;
    }

    @Shared
    static class Panel {
        private final Meter meter = new Meter();

        int tick(String way) throws Throwable {
            Field ticks = Meter.class.getDeclaredField("ticks");
            Field log = Meter.class.getDeclaredField("log");
            var lookup = MethodHandles.lookup();
            switch (way) {
                case "field" -> ticks.setInt(meter, meter.ticks + 1);
                case "variable" -> lookup.unreflectVarHandle(ticks).getAndAdd(meter, 1);
                case "swap" -> lookup.unreflectVarHandle(ticks).compareAndSet(meter, meter.ticks, meter.ticks + 1);
                case "updater" ->
                    AtomicIntegerFieldUpdater.newUpdater(Meter.class, "ticks").incrementAndGet(meter);
                case "setter" -> lookup.unreflectSetter(ticks).invoke(meter, meter.ticks + 1);
                case "list" -> {
                    return grow(log.get(meter));
                }
                case "getter" -> {
                    return grow(lookup.unreflectGetter(log).invoke(meter));
                }
                default -> Meter.class.getDeclaredField("saved").setInt(meter, ticks.getInt(meter) + 1);
            }
            return meter.ticks;
        }

        private static int grow(Object log) {
            ((List<?>) log).add(null);
            return ((List<?>) log).size();
        }
    }

    public static void keepsABodyWhosePartsTransientFieldIsUsedByReflection() throws Throwable {
        List<String> forgotten = new ArrayList<>();
        for (String way : List.of("field", "variable", "swap", "updater", "setter", "list", "getter")) {
            Panel panel = Weft.get(Panel.class, way);
            panel.tick(way);
            if (panel.tick(way) != 2) {
                forgotten.add(way);
            }
        }
        assertThat(forgotten).isEmpty();
    }

    public static void dropsABodyWhoseReflectionChangesOnlySavedFields() throws Throwable {
        Panel panel = Weft.get(Panel.class, "saved");
        panel.tick("saved");
        assertThat(ForgetfulThreads.hasBody(panel)).isFalse();
    }

    public static void keepsABodyThatGetsSuchAPartLater() {
        Dock dock = Weft.get(Dock.class, "later");
        dock.keepTheSecondGate(Weft.get(Dock.class, "visitor"));
        assertThat(dock.look()).isEqualTo(1);
    }

    public static void dropsABodyThatUsesNoTransientFieldOfAPart() {
        Dock looked = dockWithAGate("looked");
        looked.look();
        assertThat(ForgetfulThreads.hasBody(looked)).isFalse();
        Dock stranger = Weft.get(Dock.class, "stranger");
        stranger.useAGate(false);
        assertThat(ForgetfulThreads.hasBody(stranger)).isFalse();
    }

    public static void keepsABodyWhosePartTestsItsTransientFieldForNull() {
        Dock dock = dockWithAGate("taken");
        assertThat(List.of(dock.take("a"), dock.take("b"))).containsExactly(true, false);
    }

    public static void keepsABodyWhosePartWasMadeWithATransientValue() {
        Dock dock = Weft.get(Dock.class, "made");
        dock.addGateFor("a");
        assertThat(dock.take("b")).isFalse();
    }

    public static void keepsABodyWhoseTransientFieldWasSetToZero() {
        Ticket ticket = Weft.get(Ticket.class, "t");
        assertThat(List.of(ticket.use(), ticket.use())).containsExactly(true, false);
        ForgetfulThreads.dropBodies();
        assertThat(List.of(ticket.use(), ticket.use())).containsExactly(true, false);
    }
}
