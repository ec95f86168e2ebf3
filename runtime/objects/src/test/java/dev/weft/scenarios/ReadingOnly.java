package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A method that provably only looks saves nothing, and one that merely seems to still saves. */
public final class ReadingOnly {
    private ReadingOnly() {}

    static class Box {
        int number = 1;
    }

    /** A lookup that writes. */
    static class Meter {
        int reads;

        int size() {
            return ++reads;
        }
    }

    @Shared
    static class Shelf {
        private final int[][] grid = {{1, 2}};
        private final Map<String, Box> boxes = new HashMap<>(Map.of("a", new Box()));
        private final List<String> names = new ArrayList<>(List.of("a"));
        private final Map<String, String> recent = new LinkedHashMap<>(4, 0.75f, true);
        private final Meter meter = new Meter();

        Shelf() {
            recent.put("a", "");
            recent.put("b", "");
        }

        int look(String key) {
            int sum = names.get(0).length() + (names.contains(key) ? 1 : 0);
            for (int cell : grid[0]) {
                sum += cell;
            }
            Box box = boxes.get(key);
            return sum + (box == null ? 0 : box.number) + Objects.requireNonNull(boxes.get("a")).number;
        }

        void throughALookup() {
            boxes.get("a").number++;
        }

        void throughALocalOnOnePath(boolean write) {
            int[] row = grid[0];
            if (write) {
                row[0]++;
            }
        }

        void throughEitherOfTwo(boolean own) {
            (own ? grid[0] : new int[1])[0]++;
        }

        void inAHandler() {
            Box box = boxes.get("a");
            try {
                Integer.parseInt("x");
            } catch (NumberFormatException e) {
                box.number++;
            }
        }

        void throughAResult() {
            box().number++;
        }

        private Box box() {
            return boxes.get("a");
        }

        void inALambda() {
            Box box = boxes.get("a");
            Runnable later = () -> box.number++;
            later.run();
        }

        String reorder() {
            return recent.get("a");
        }

        int count() {
            return meter.size();
        }

        String show() {
            return grid[0][0] + " " + boxes.get("a").number + " " + recent.keySet() + " " + meter.reads;
        }
    }

    public static void savesNothingAfterALook() {
        Shelf shelf = Weft.get(Shelf.class, "looked at");
        shelf.show();
        int saves = ForgetfulThreads.SAVES.get();
        assertThat(shelf.look("a")).isEqualTo(7);
        assertThat(ForgetfulThreads.SAVES).hasValue(saves);
    }

    private static String after(String key, Consumer<Shelf> change) {
        Shelf shelf = Weft.get(Shelf.class, key);
        shelf.show();
        change.accept(shelf);
        return shelf.show();
    }

    public static void savesWhatIsChangedThroughALook() {
        assertThat(after("1", Shelf::throughALookup)).isEqualTo("1 2 [a, b] 0");
        assertThat(after("2", shelf -> shelf.throughALocalOnOnePath(true))).isEqualTo("2 1 [a, b] 0");
        assertThat(after("3", shelf -> shelf.throughEitherOfTwo(true))).isEqualTo("2 1 [a, b] 0");
        assertThat(after("4", Shelf::inAHandler)).isEqualTo("1 2 [a, b] 0");
        assertThat(after("5", Shelf::throughAResult)).isEqualTo("1 2 [a, b] 0");
        assertThat(after("6", Shelf::inALambda)).isEqualTo("1 2 [a, b] 0");
    }

    public static void savesWhatALookupItselfChanges() {
        assertThat(after("reordered", Shelf::reorder)).isEqualTo("1 1 [b, a] 0");
        assertThat(after("counted", Shelf::count)).isEqualTo("1 1 [a, b] 1");
    }
}
