package dev.weft.objects.task;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.PartType;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedObject;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.TaskGroup;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one process that only a holder and its tasks have. A task that changes any other object tells the outside
 * that it went on. So does a holder that passes on an object which has news of its tasks.
 *
 * <p>It may leave out any object of the hold's, which at worst keeps a write that could have been undone. It must never
 * have one that was passed on.
 */
public final class Secrets {
    /** What one hold may spend on noting objects, and on looking through what it passes on. Past that, nothing is secret. */
    private static final int MOST_NOTED = 200_000;

    private static final int MOST_SEARCHED = 1_000_000;

    /** Spares a process whose holders start no tasks the look-ups. It is set before a hold has its first secret. */
    private static boolean any;

    /** A task's end, which tells if an outsider can see it. Each side sets its flag before it reads the other. */
    static final class End {
        private volatile boolean reached;
        private volatile boolean overheard;

        /** Returns whether the task must tell. */
        boolean reach() {
            reached = true;
            return overheard;
        }

        /** Returns whether the holder must. */
        private boolean overhear() {
            overheard = true;
            return reached;
        }
    }

    private final WeakIdentityMap<Boolean> own = new WeakIdentityMap<>();

    /** The tasks' results, and what they have made or changed. */
    private final WeakIdentityMap<Boolean> news = new WeakIdentityMap<>();

    /** The tasks' futures and threads, and the end that each shows. */
    private final WeakIdentityMap<End> futures = new WeakIdentityMap<>();

    /** The end of any task, for a future of which it is not known whose it is. */
    final End anyEnd = new End();

    /** The holds in which tasks have been started. */
    private final Set<TaskGroup> groups = ConcurrentHashMap.newKeySet();

    /** Neither count need be exact. */
    private int noted;

    private int searched;

    /** Woven code asks first. A task's call from another process counts as an open group. */
    public static boolean any() {
        return any || TaskGroup.anyOpen();
    }

    /** The holder or one of its tasks starts a task in these groups. */
    void starting(List<TaskGroup> holds) {
        any = true;
        holds.stream().filter(TaskGroup::isUnreleased).forEach(groups::add);
    }

    /** Whether the holds are over that it was kept for. */
    boolean isSpent() {
        return !groups.isEmpty() && groups.stream().noneMatch(TaskGroup::isOpen);
    }

    /**
     * The application's code has made the object.
     *
     * @param early whether it counts even before its holder has started a task
     */
    public static void made(Object made, boolean early) {
        Threads threads = CurrentThreads.maybe();
        // What a class's initialiser makes goes into a static.
        if (threads == null || !(any() || threads.holdsAny()) || ClassInits.isRunning(Thread.currentThread())) {
            return;
        }
        TaskRun run = TaskRun.current();
        Secrets secrets = early && threads.holdsAny() ? run.secrets() : run.maybeSecrets();
        if (secrets != null && !run.isStep() && secrets.noted++ < MOST_NOTED && secrets.searched < MOST_SEARCHED) {
            any = true;
            secrets.own.put(made, true);
            if (run.speaks()) {
                secrets.reported(made);
            }
        }
    }

    /**
     * A call has given the future or thread of a task, or a list of those.
     *
     * @param justGiven whether it is that of the task which the calling thread has handed over last
     */
    public static void started(Object task, boolean justGiven) {
        Secrets secrets = any() ? TaskRun.current().maybeSecrets() : null;
        if (secrets != null && task instanceof ArrayList<?> all) {
            all.forEach(each -> started(each, false));
        } else if (secrets != null
                && (task instanceof Future || task instanceof Thread || task instanceof LogicalThread)) {
            End end = justGiven ? TaskRun.current().lastGiven : null;
            secrets.futures.put(task, end != null ? end : secrets.anyEnd);
        }
    }

    /** The calling task returns the value, or gives it to its hold in another way. */
    void reported(Object value) {
        // A Boolean is one of two objects that every thread uses, so a holder that passes one on speaks for itself.
        if (!(value instanceof Boolean) && news.get(value) == null) {
            news.put(value, true);
        }
    }

    /** Whether a change to the target stays inside the calling thread's hold. If it is a task's, the target then has news. */
    static boolean keep(Object target) {
        TaskRun run = TaskRun.current();
        Secrets secrets = run.maybeSecrets();
        Object found = secrets == null ? null : PartType.behind(target, secrets::has);
        if (secrets != null && found != null && run.speaks()) {
            secrets.reported(found);
        }
        return found != null;
    }

    private boolean has(Object value) {
        return searched < MOST_SEARCHED && own.get(value) != null;
    }

    /** Before the value is stored in the target, or given to it. A null target is one that any thread may see. */
    public static void passing(@Nullable Object target, Object value) {
        TaskRun run = TaskRun.current();
        Secrets secrets = run.maybeSecrets();
        if (secrets == null || (secrets.groups.isEmpty() && secrets.noted == 0)) {
            return;
        }
        if (target != null && keep(target)) {
            if (run.speaks()) {
                secrets.reported(value);
            }
        } else if ((target == null || !(Identity.of(target) != null || Parts.isClaimed(target)))
                && secrets.giveAway(value, false)
                && !run.speaks()) {
            secrets.tellAsHolder();
        }
    }

    /** After a call that has stored what its callback gave, or has found that there. What it found was no secret. */
    public static void kept(Object target, Object result) {
        Secrets secrets = TaskRun.current().maybeSecrets();
        if (secrets != null
                && (secrets.has(result) || secrets.news.get(result) != null || secrets.futures.get(result) != null)) {
            passing(target, result);
        }
    }

    /** Before a call of a shared object. A task's call tells by itself, once it changes anything. */
    public static void calling(Ref target, @Nullable Object[] arguments) {
        TaskRun run = TaskRun.current();
        Secrets secrets = run.speaks() ? null : run.maybeSecrets();
        if (secrets == null || secrets.groups.stream().allMatch(group -> group.ref.equals(target))) {
            return;
        }
        for (Object argument : arguments) {
            // The box of a primitive argument says nothing of where the value came from.
            boolean isBox = argument instanceof Number || argument instanceof Boolean || argument instanceof Character;
            if (argument != null && !isBox && secrets.giveAway(argument, true)) {
                secrets.tellAsHolder();
            }
        }
    }

    /** Returns whether the value leads to news. Unless only a copy goes, nothing that it leads to is secret any more. */
    private boolean giveAway(Object root, boolean copied) {
        boolean hasNews = false;
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));
        Deque<Object> due = new ArrayDeque<>(List.of(root));
        while (!due.isEmpty()) {
            Object value = due.removeLast();
            if (searched >= MOST_SEARCHED) {
                anyEnd.overhear();
                return true;
            }
            // Whoever reads the state beside a holder knows that it may be undone.
            if (value instanceof SharedObject
                    || value instanceof TaskWrapper
                    || !seen.add(value)
                    || Parts.isClaimed(value)) {
                continue;
            }
            End shown = futures.get(value);
            hasNews |= (shown != null && shown.overhear()) || news.get(value) != null;
            if (!copied) {
                own.remove(value);
            }
            int before = due.size();
            addContents(value, due);
            searched += due.size() - before;
        }
        return hasNews;
    }

    private static void addContents(Object value, Deque<Object> due) {
        if (value instanceof Object[] array) {
            for (Object element : array) {
                if (element != null) {
                    due.add(element);
                }
            }
        } else if (!(value instanceof LogicalThread)) {
            for (Field field : PartType.fields(value.getClass())) {
                Class<?> owner = field.getDeclaringClass();
                boolean holdsValues = !field.getType().isPrimitive()
                        && (!Classes.isJdk(owner) || owner.getPackageName().startsWith("java.util"));
                Object held = holdsValues ? Fields.read(field, value) : null;
                if (held != null) {
                    due.add(held);
                }
            }
        }
    }

    /** The holder has its tasks' writes saved, as one of them would. */
    private void tellAsHolder() {
        TaskGroup.member()
                .speakFor(
                        groups.stream().filter(TaskGroup::isOpen).toList(),
                        () -> CurrentThreads.require().telling(false));
    }
}
