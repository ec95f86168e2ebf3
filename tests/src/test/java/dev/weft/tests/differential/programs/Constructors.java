package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Code that runs for a shared object before the constructor of its superclass has, and so before there is a body. */
public final class Constructors {
    private Constructors() {}

    static final class Settings {
        static final List<String> LANES = new ArrayList<>(List.of("north", "south"));
        static final Lock LOCK = new ReentrantLock();

        static List<String> lanes() {
            return new ArrayList<>(LANES);
        }

        static List<String> lanesUnderLock() {
            LOCK.lock();
            try {
                return List.of("east");
            } finally {
                LOCK.unlock();
            }
        }

        static List<String> lanesFromATask() {
            List<String> lanes = new ArrayList<>();
            CompletableFuture.runAsync(() -> lanes.add("west")).join();
            return lanes;
        }

        static List<String> lanesFromAStage() {
            List<String> lanes = new ArrayList<>();
            var _ = CompletableFuture.completedFuture("inner").thenAccept(lanes::add);
            return lanes;
        }
    }

    static class Road {
        private final List<String> lanes;

        Road(List<String> lanes) {
            this.lanes = lanes;
        }

        List<String> lanes() {
            return lanes;
        }
    }

    @Shared
    static class FromAStatic {
        private final List<String> lanes;

        FromAStatic() {
            this(Settings.lanes());
        }

        private FromAStatic(List<String> lanes) {
            this.lanes = lanes;
        }

        List<String> lanes() {
            return lanes;
        }
    }

    @Shared
    static class UnderALock extends Road {
        UnderALock() {
            super(Settings.lanesUnderLock());
        }
    }

    @Shared
    static class FromATask extends Road {
        FromATask() {
            super(Settings.lanesFromATask());
        }
    }

    @Shared
    static class FromAStage extends Road {
        FromAStage() {
            super(Settings.lanesFromAStage());
        }
    }

    public static Object anArgumentComesFromAStatic(Run run) {
        return run.get(FromAStatic.class).lanes();
    }

    public static Object anArgumentIsMadeUnderALock(Run run) {
        return run.get(UnderALock.class).lanes();
    }

    public static Object anArgumentIsMadeByATask(Run run) {
        return run.get(FromATask.class).lanes();
    }

    public static Object anArgumentIsMadeByAStageOfAFuture(Run run) {
        return run.get(FromAStage.class).lanes();
    }

    @Shared
    static class FilledByATask {
        private final List<String> lanes = new ArrayList<>();

        FilledByATask() throws InterruptedException {
            List<String> alias = lanes;
            Thread.ofPlatform().start(() -> alias.addAll(Settings.lanes())).join();
        }

        List<String> lanes() {
            return lanes;
        }
    }

    public static Object aJoinedTaskFillsAFieldFromAStatic(Run run) {
        return run.get(FilledByATask.class).lanes();
    }
}
