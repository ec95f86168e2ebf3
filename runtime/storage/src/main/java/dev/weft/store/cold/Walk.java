package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.store.table.ColdEntry;
import dev.weft.store.table.Hand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Reads the values in some of the files, a few at a time. It finds them by their stubs, and so also those of a file that is gone. */
final class Walk {
    private static final List<Hand.Kind> COLD = List.of(Hand.Kind.COLD);
    private static final int VISITS_IN_A_HOLD = 16384;
    private static final int MOST_READS = 512;

    /** Reads entries into the cache, and deals with those that it cannot. The action runs later. */
    interface Reader {
        void fetch(Shelf shelf, List<ColdEntry> entries, Runnable then);
    }

    private final Loop loop;
    private final Round round;
    private final int stepBytes;
    private final Reader reader;
    private final IntPredicate wanted;
    private boolean isAtEnd;
    private int tablesBeingRead;

    Walk(Loop loop, Shelves shelves, ColdSizes sizes, Reader reader, IntPredicate wanted) {
        this.loop = loop;
        this.round = new Round(shelves);
        this.stepBytes = sizes.step();
        this.reader = reader;
        this.wanted = wanted;
    }

    boolean isAtEnd() {
        return isAtEnd;
    }

    /** Gives the visitor the next entries, of which the cache has those that could be read. Then it runs the action. Both come later. */
    void readSome(BiConsumer<Shelf, List<ColdEntry>> visitor, Runnable then) {
        Map<Shelf, List<ColdEntry>> found = findSome();
        tablesBeingRead = found.size();
        if (found.isEmpty()) {
            loop.schedule(0, then);
        }
        found.forEach((shelf, entries) -> reader.fetch(shelf, entries, () -> {
            visitor.accept(shelf, entries);
            if (--tablesBeingRead == 0) {
                then.run();
            }
        }));
    }

    private Map<Shelf, List<ColdEntry>> findSome() {
        Map<Shelf, List<ColdEntry>> found = new LinkedHashMap<>();
        long bytes = 0;
        for (int visits = 0, reads = 0;
                visits < VISITS_IN_A_HOLD && reads < MOST_READS && bytes < stepBytes;
                visits++) {
            if (!round.next(COLD)) {
                isAtEnd = true;
                break;
            }
            if (wanted.test(round.hand().file())) {
                ColdEntry entry = round.hand().cold();
                found.computeIfAbsent(round.shelf(), _ -> new ArrayList<>()).add(entry);
                bytes += entry.fileBytes();
                reads++;
            }
        }
        return found;
    }
}
