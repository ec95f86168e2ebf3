package dev.weft.tests.lifecycle;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One leg of a relay, in the fixture of a power cut under load. It names this class and its field, so neither may change.
 * Each runner's write follows that of the one before, so none may have run more laps than that one.
 */
@Shared
public class Runner {
    private static final int TEAMS = 6;
    private static final int LEGS = 48;

    private int laps;

    private static Runner get(int team, int leg) {
        return Weft.get(Runner.class, team + "/" + leg);
    }

    void run(int team, int leg) {
        count();
        if (leg + 1 < LEGS) {
            get(team, leg + 1).run(team, leg + 1);
        }
    }

    synchronized void count() {
        laps++;
    }

    synchronized int laps() {
        return laps;
    }

    /** Runs until the power is cut. */
    static class Write {
        public static void main(String[] args) {
            IntStream.range(0, TEAMS)
                    .forEach(team -> new Thread(() -> {
                                while (true) {
                                    get(team, 0).run(team, 0);
                                }
                            })
                            .start());
            while (get(0, 0).laps() < 4) {
                Thread.yield();
            }
            System.out.println("cut the power now");
        }
    }

    /** Prints a line of laps for each team. */
    static class Print {
        public static void main(String[] args) {
            IntStream.range(0, TEAMS)
                    .forEach(team -> System.out.println(IntStream.range(0, LEGS)
                            .mapToObj(leg -> Integer.toString(get(team, leg).laps()))
                            .collect(Collectors.joining(" "))));
        }
    }
}
