package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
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
        private transient String label;

        String label() {
            if (label == null) {
                label = name + "!";
            }
            return label;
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

        String label() {
            return gates.getFirst().label();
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

    /** Shows core4/13. */
    public static void keepsABodyWhosePartsTransientFieldIsInUse() {
        Dock entered = dockWithAGate("entered");
        assertThat(List.of(entered.enter(), entered.enter())).containsExactly(true, false);
        Dock counted = dockWithAGate("counted");
        assertThat(List.of(counted.count(), counted.count())).containsExactly(1, 2);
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

    /** Shows recheck6/06. */
    public static void dropsABodyWhosePartOnlyKeepsWhatItCanWorkOutAgain() {
        Dock dock = dockWithAGate("labelled");
        assertThat(dock.label()).isEqualTo("gate!");
        assertThat(ForgetfulThreads.hasBody(dock)).isFalse();
    }

    /** Shows core4/13. */
    public static void keepsABodyWhoseTransientFieldWasSetToZero() {
        Ticket ticket = Weft.get(Ticket.class, "t");
        assertThat(List.of(ticket.use(), ticket.use())).containsExactly(true, false);
        ForgetfulThreads.dropBodies();
        assertThat(List.of(ticket.use(), ticket.use())).containsExactly(true, false);
    }
}
