package dev.weft.tests.undoing;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The object of one seeded case. Its key ends with the kind of its collection, and the place where it keeps that. */
@Shared
class Shelf {
    enum Place {
        FINAL_FIELD,
        FINAL_HELPER,
        /** A final field has it, and users get it from another field, which is cleared before the undoing. */
        POINTER,
        FIELD,
        LIST;

        boolean isFinal() {
            return compareTo(FIELD) < 0;
        }
    }

    enum Verb {
        ADD,
        OVERWRITE,
        REMOVE,
        CLEAR,
        REPLACE
    }

    record Edit(Verb verb, String name) {}

    /** Holds each thread until its turn comes. */
    @Shared
    static class Turnstile {
        private int arrived;
        private int turn = -1;

        synchronized void pass(int own) throws InterruptedException {
            arrive();
            while (turn < own) {
                wait();
            }
        }

        synchronized void arrive() {
            arrived++;
            notifyAll();
        }

        synchronized void awaitArrivals(int count) throws InterruptedException {
            while (arrived < count) {
                wait();
            }
        }

        synchronized void open(int next) {
            turn = next;
            notifyAll();
        }
    }

    /** What shelves have left on their node, by key and turn. */
    static final class Outside {
        static final Map<String, Object> HELD = new ConcurrentHashMap<>();
        static final Map<String, CompletableFuture<Void>> STARTS = new ConcurrentHashMap<>();
        static final Map<String, CompletableFuture<List<String>>> TASKS = new ConcurrentHashMap<>();

        private Outside() {}

        static CompletableFuture<Void> newStart(String name) {
            return STARTS.computeIfAbsent(name, _ -> new CompletableFuture<>());
        }
    }

    private static final class Helper {
        final Object container;

        Helper(Object container) {
            this.container = container;
        }
    }

    private final Container kind = Container.valueOf(Weft.keyOf(this).split(" ", -1)[1]);
    private final Place place = Place.valueOf(Weft.keyOf(this).split(" ", -1)[2]);
    private final Object fixed = kind.make();
    private final Helper helper = new Helper(kind.make());
    private Object loose = place == Place.POINTER ? fixed : kind.make();
    private final List<Object> list = new ArrayList<>(List.of(kind.make()));
    private int turn = -1;

    private Object container() {
        return switch (place) {
            case FINAL_FIELD, POINTER -> fixed;
            case FINAL_HELPER -> helper.container;
            case FIELD -> loose;
            case LIST -> list.getFirst();
        };
    }

    private Object take(Grip grip) {
        return grip.take(place == Place.POINTER ? loose : container());
    }

    synchronized void clearPointer() {
        if (place == Place.POINTER) {
            loose = "";
        }
    }

    synchronized List<String> contents() {
        return Container.texts(container());
    }

    synchronized void edit(List<Edit> edits) {
        for (Edit edit : edits) {
            switch (edit.verb) {
                case ADD -> Container.add(container(), edit.name);
                case OVERWRITE -> Container.overwrite(container(), edit.name);
                case REMOVE -> Container.remove(container(), edit.name);
                case CLEAR -> Container.elements(container()).clear();
                case REPLACE -> {
                    if (place == Place.FIELD) {
                        loose = kind.make();
                    } else if (place == Place.LIST) {
                        list.set(0, kind.make());
                    }
                }
            }
        }
    }

    /** Its result cannot be sent, so the hold is undone. */
    synchronized Object editInVain(List<Edit> edits) {
        edit(edits);
        return new ThreadLocal<>();
    }

    synchronized void open(int next) {
        turn = next;
        notifyAll();
    }

    /** It has gone through the collection, and kept nothing of it. */
    synchronized List<String> waitEmptyHanded(int own, Turnstile turnstile) throws InterruptedException {
        var _ = contents();
        turnstile.arrive();
        while (turn < own) {
            wait();
        }
        return contents();
    }

    /** A thread that has reached outside keeps its stack, so its values cannot be seen. */
    synchronized List<String> useAfterWait(Grip grip, int own, Turnstile turnstile, boolean reachesOutside)
            throws InterruptedException {
        Object held = take(grip);
        if (reachesOutside) {
            var _ = Outside.HELD.size();
        }
        turnstile.arrive();
        while (turn < own) {
            wait();
        }
        return grip.use(held);
    }

    List<String> useAfterCall(Grip grip, int own, Turnstile turnstile) throws InterruptedException {
        Object held = take(grip);
        turnstile.pass(own);
        return grip.use(held);
    }

    List<String> useAfterBlocking(Grip grip, String name, Turnstile turnstile) throws Exception {
        Object held = take(grip);
        CompletableFuture<Void> start = Outside.newStart(name);
        turnstile.arrive();
        start.get();
        return grip.use(held);
    }

    void leaveToATask(Grip grip, String name) {
        Object held = take(grip);
        Outside.TASKS.put(name, Outside.newStart(name).thenApplyAsync(_ -> grip.use(held)));
    }

    void leaveInAStatic(Grip grip, String name) {
        Outside.HELD.put(name, take(grip));
    }
}
