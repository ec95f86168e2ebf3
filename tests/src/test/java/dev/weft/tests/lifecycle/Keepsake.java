package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** Remembers a fencing token and a thread, whose numbers mean something only in the cluster that gave them. */
@Shared
public class Keepsake {
    private long token;
    private String thread = "";

    synchronized void keep() {
        token = Weft.fencingToken(this);
        thread = Weft.currentThread().id();
    }

    /** The token, the thread's ID, and the same for now. */
    synchronized List<String> thenAndNow() {
        return List.of(
                "" + token,
                thread,
                "" + Weft.fencingToken(this),
                Weft.currentThread().id());
    }

    private static long origin(String thread) {
        return Long.parseLong(thread.substring(0, thread.indexOf('-')));
    }

    public static void main(String[] args) {
        Keepsake keepsake = Weft.get(Keepsake.class, "the");
        if (args[0].equals("keep")) {
            keepsake.keep();
        } else {
            List<String> numbers = keepsake.thenAndNow();
            // By far, so that it is no accident of two young clusters.
            assertThat(Long.parseLong(numbers.get(2))).isGreaterThan(100 * Long.parseLong(numbers.get(0)));
            assertThat(origin(numbers.get(3))).isGreaterThan(100 * origin(numbers.get(1)));
            assertThat(Weft.thread(numbers.get(1)).isAlive()).isFalse();
        }
    }
}
