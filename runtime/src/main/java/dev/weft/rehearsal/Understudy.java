package dev.weft.rehearsal;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.spi.Backend;
import dev.weft.spi.Backends;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Does once what most applications do. Loaded only by name, from a weaving loader. */
@Shared
public class Understudy {
    private static final int PERFORMANCES = 20;

    private final Map<String, Line> lines = new HashMap<>();
    private final List<Cue> cues = new ArrayList<>();
    private final long[] counts = new long[4];
    private int waiting;

    private enum Tone {
        PLAIN
    }

    private record Line(String text, int number, long time, double weight, Tone tone, List<Understudy> others) {}

    private static final class Cue {
        private final boolean given;

        Cue(boolean given) {
            this.given = given;
        }
    }

    /** Performs as a client of a real cluster, often enough to meet every node of a small one. */
    public static void main(String[] args) throws Exception {
        for (int i = 0; i < PERFORMANCES; i++) {
            perform(Backends.current(), i);
        }
    }

    public static void perform(Backend api, int number) throws Exception {
        Understudy one = api.get(Understudy.class, "one-" + number);
        Understudy other = api.get(Understudy.class, "other-" + number);
        Line line = new Line("line " + api.nodeName(), 1, 2, 3, Tone.PLAIN, List.of(other));
        LogicalThread<Line> thread = api.start(null, () -> one.say(line, other));
        try {
            synchronized (other) {
                while (other.waiting == 0) {
                    other.wait();
                }
            }
            thread.interrupt();
            throw new IllegalStateException("an interrupted wait returned " + thread.join());
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof InterruptedException) || one.count(0) != 2) {
                throw e;
            }
        }
    }

    private synchronized Line say(Line line, Understudy other) throws InterruptedException {
        lines.put(line.text(), line);
        count(1);
        other.answer(this);
        return line;
    }

    private synchronized void answer(Understudy caller) throws InterruptedException {
        cues.add(new Cue(caller.count(1) < 0));
        waiting++;
        notifyAll();
        while (!cues.getLast().given) {
            wait();
        }
    }

    private synchronized long count(int more) {
        counts[0] += more;
        return counts[0];
    }
}
