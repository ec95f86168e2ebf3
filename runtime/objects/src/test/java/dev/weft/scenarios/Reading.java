package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/** Each way to read the state after a call to another object leaves a mark, and code that reads nothing leaves none. */
public final class Reading {
    private Reading() {}

    enum Way {
        NONE,
        FIELD,
        FIELD_BESIDE_A_BLOCK,
        FIELD_FROM_ANOTHER_CLASS,
        LAMBDA,
        REFLECTION,
        LOOP_WITH_ANOTHERS_FIELD,
        KEPT_ARRAY,
        KEPT_MAP
    }

    static final class Reader {
        private Reader() {}

        static int count(Tally tally) {
            return tally.count;
        }
    }

    @Shared
    static class Tally {
        private final int fixed = Integer.parseInt("3");
        private final int[] cells = {1};
        private final Map<String, String> names = new HashMap<>();
        int count;

        boolean isMarkedAfter(Way way) throws ReflectiveOperationException {
            return read(way) >= 0 && ForgetfulThreads.hasUsedState();
        }

        private int read(Way way) throws ReflectiveOperationException {
            ForgetfulThreads.forgetReads();
            return switch (way) {
                case NONE -> fixed + cells.length;
                case FIELD -> count;
                case FIELD_BESIDE_A_BLOCK -> besideABlock(false);
                case FIELD_FROM_ANOTHER_CLASS -> Reader.count(this);
                case LAMBDA -> ((IntSupplier) () -> count).getAsInt();
                case REFLECTION -> Tally.class.getDeclaredField("count").getInt(this);
                case LOOP_WITH_ANOTHERS_FIELD -> weighted(Weft.get(Tally.class, "another"));
                case KEPT_ARRAY -> keptArray();
                case KEPT_MAP -> keptMap();
            };
        }

        private int besideABlock(boolean lock) {
            if (lock) {
                synchronized (this) {
                    count++;
                }
            }
            return count;
        }

        private int weighted(Tally... others) {
            int sum = 0;
            for (Tally other : others) {
                sum += other.count * count;
            }
            return sum;
        }

        private int keptArray() {
            int[] kept = cells;
            ForgetfulThreads.forgetReads();
            return kept[0];
        }

        private int keptMap() {
            Map<String, String> kept = names;
            ForgetfulThreads.forgetReads();
            return kept.size();
        }
    }

    public static void everyReadIsMarked() throws ReflectiveOperationException {
        Tally tally = Weft.get(Tally.class, "only");
        tally.isMarkedAfter(Way.NONE); // its constructor leaves marks too
        for (Way way : Way.values()) {
            assertThat(tally.isMarkedAfter(way)).as(way.name()).isEqualTo(way != Way.NONE);
        }
    }
}
