package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Subclasses of the JDK's classes that the weaver replaces, or whose calls it does. */
public final class Subclasses {
    private Subclasses() {}

    static final class Notes extends WeakHashMap<Object, String> {
        Notes() {
            super(4);
        }

        Notes(Map<Object, String> entries) {
            super(entries);
        }

        @Override
        public String put(Object key, String note) {
            return super.put(key, note + "!");
        }
    }

    static final class Bare extends WeakHashMap<Object, String> {}

    static final class Marks extends IdentityHashMap<Object, String> {
        private static final long serialVersionUID = 1;
    }

    static final class Pool extends ThreadPoolExecutor {
        final List<String> calls = new ArrayList<>();

        Pool() {
            super(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
        }

        @Override
        public boolean remove(Runnable task) {
            calls.add("remove");
            return super.remove(task);
        }

        @Override
        public List<Runnable> shutdownNow() {
            calls.add("shutdownNow");
            return super.shutdownNow();
        }
    }

    static class Label {
        final String text;

        Label(String text) {
            this.text = text;
        }
    }

    /** The call that can be interrupted comes while {@code this} is not yet initialised. */
    static final class NextLabel extends Label {
        NextLabel(BlockingQueue<String> queue) throws InterruptedException {
            super(new StringBuilder(queue.take()).toString());
        }
    }

    @Shared
    static class Clerk {
        Object weakMaps() {
            Notes notes = new Notes();
            notes.put(this, "a");
            Map<Object, String> bare = new Bare();
            bare.put(this, "b");
            Map<Object, String> marks = new Marks();
            marks.put(this, "c");
            return List.of(notes.get(this), new Notes(notes).get(this), bare.get(this), marks.get(this));
        }

        Object madeByReference(Clerk other) {
            Supplier<Map<Object, String>> maker = WeakHashMap::new;
            Map<Object, String> notes = maker.get();
            notes.put(Weft.get(Clerk.class, Weft.keyOf(other)), "kept");
            WeakReference<Object> garbage = new WeakReference<>(new Object());
            while (!garbage.refersTo(null)) {
                System.gc();
            }
            return notes.get(other);
        }

        Object pool() {
            Pool pool = new Pool();
            ThreadPoolExecutor plain = pool;
            return List.of(plain.remove(() -> {}), plain.shutdownNow().size(), pool.calls);
        }

        Object label() throws InterruptedException {
            return new NextLabel(new ArrayBlockingQueue<>(1, false, List.of("next"))).text;
        }
    }

    public static Object ofWeakAndIdentityMaps(Run run) {
        return run.get(Clerk.class).weakMaps();
    }

    public static Object aWeakMapFromAMethodReference(Run run) {
        return run.get(Clerk.class).madeByReference(run.get(Clerk.class, 1));
    }

    public static Object ofAPoolThatCallsItsSuperclass(Run run) {
        return run.get(Clerk.class).pool();
    }

    public static Object thatBlockForTheirSuperclassArgument(Run run) throws Exception {
        return run.get(Clerk.class).label();
    }
}
