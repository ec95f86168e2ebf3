package dev.weft.tests.undoing;

import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.undone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** After an undoing, whoever still has one of the object's parts either has the state's own, or gets an error. */
@OnCluster(nodes = 3)
class StalePartsTest {
    static final class Job {
        String state = "running";
    }

    /** What an object has left on its node, by its key. */
    private static final class Left {
        static final Map<String, Job> JOBS = new ConcurrentHashMap<>();
        static final Map<String, CompletableFuture<Void>> STARTS = new ConcurrentHashMap<>();
        static final Map<String, CompletableFuture<Void>> ENDS = new ConcurrentHashMap<>();

        static CompletableFuture<Void> start(String key) {
            return STARTS.computeIfAbsent(key, _ -> new CompletableFuture<>());
        }
    }

    /** Lets the object's waiting task run, and says how it has ended. */
    private static String runTask(String key) throws Exception {
        return Weft.get(Box.class, key).call(() -> {
            Left.start(key).complete(null);
            return Left.ENDS
                    .get(key)
                    .handle((_, thrown) -> thrown == null ? "succeeded" : Undone.nameOf(thrown))
                    .join();
        });
    }

    private static String changeByStatic(String key) throws Exception {
        return Undone.outcome(Weft.start(() -> Weft.get(Box.class, key).call(() -> Left.JOBS.get(key).state = "done")));
    }

    @Shared
    static class Board {
        private List<Job> jobs = new ArrayList<>();

        synchronized void begin() {
            String key = Weft.keyOf(this);
            Job job = new Job();
            jobs.add(job);
            Left.JOBS.put(key, job);
            Left.ENDS.put(key, Left.start(key).thenRunAsync(() -> job.state = "done"));
        }

        synchronized void remove() {
            jobs.clear();
        }

        synchronized void replace() {
            jobs = new ArrayList<>();
        }

        synchronized Object deleteInVain() {
            delete(this);
            return new ThreadLocal<>();
        }

        synchronized String state() {
            return jobs.getFirst().state;
        }
    }

    private static void delete(Board board) {
        Weft.delete(Board.class, Weft.keyOf(board));
    }

    private static List<Consumer<Board>> removals() {
        return List.of(Board::remove, Board::replace, StalePartsTest::delete);
    }

    private static Board begunBoard() {
        Faults.awaitBalance(); // what an object leaves on its node does not move with it
        Board board = Weft.get(Board.class, freshKey());
        board.begin();
        return board;
    }

    private static void assertOldJobIsRefused(Board board) throws Exception {
        String key = Weft.keyOf(board);
        assertThat(List.of(runTask(key), changeByStatic(key), board.state()))
                .containsExactly("refused", "refused", "running");
    }

    @Test
    void aPartWhoseRemovalIsUndoneIsNotFree() throws Exception {
        for (Consumer<Board> removal : removals()) {
            Board board = begunBoard();
            undone(() -> removal.accept(board));
            assertOldJobIsRefused(board);
        }
    }

    @Test
    void norIsOneOfAnObjectThatARefusedHoldHasDeleted() throws Exception {
        Board board = begunBoard();
        assertThatThrownBy(board::deleteInVain).isInstanceOf(RefusedError.class);
        assertOldJobIsRefused(board);
    }

    @Test
    void norWhileTheDeletionMayYetBeUndone() throws Exception {
        Board board = begunBoard();
        String task = Undone.undoneAfter(() -> delete(board), () -> runTask(Weft.keyOf(board)));
        assertThat(task + " " + board.state()).isEqualTo("refused running");
    }

    @Test
    void aCommitOrAReleaseFreesIt() throws Exception {
        for (Consumer<Board> removal : removals()) {
            for (boolean atomically : new boolean[] {false, true}) {
                Board board = begunBoard();
                if (atomically) {
                    Weft.atomically(() -> {
                        removal.accept(board);
                        return null;
                    });
                    synchronized (board) {
                        // The monitor passes on once the commit has reached the object.
                    }
                } else {
                    synchronized (board) {
                        removal.accept(board);
                    }
                }
                assertThat(changeByStatic(Weft.keyOf(board))).isEqualTo("done");
                assertThat(runTask(Weft.keyOf(board))).isEqualTo("succeeded");
            }
        }
    }
}
