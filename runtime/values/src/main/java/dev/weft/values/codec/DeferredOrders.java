package dev.weft.values.codec;

import dev.weft.values.reflect.WeakIdentityMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The sorted collections of one body whose order is still to be checked after an edit. A load that another load has caused does not
 * load its own keys, since that could go on through a whole network of objects. The body's first ordinary call does it instead.
 * That call also checks again where the order may depend on what the body's load hook sets.
 */
public final class DeferredOrders {
    private static final ScopedValue<DeferredOrders> CURRENT = ScopedValue.newInstance();
    private static final WeakIdentityMap<Boolean> UNCHECKED = new WeakIdentityMap<>();

    private final List<Runnable> checks = new ArrayList<>();

    private final boolean hasHook;
    private boolean mayCall;

    /**
     * @param mayCall whether the load may call, and so load, the keys that a probe cannot ask
     * @param hasHook whether the body is complete only once its load hook has run
     */
    public DeferredOrders(boolean mayCall, boolean hasHook) {
        this.mayCall = mayCall;
        this.hasHook = hasHook;
    }

    /** Runs a load, and takes the checks that it leaves. */
    public <T> T collect(Supplier<T> load) {
        return ScopedValue.where(CURRENT, this).call(load::get);
    }

    public boolean isEmpty() {
        return checks.isEmpty();
    }

    public static boolean mayCallKeys() {
        return !CURRENT.isBound() || CURRENT.get().mayCall;
    }

    /** Whether this thread is loading a body whose hook has yet to run. */
    public static boolean isBeforeHook() {
        return CURRENT.isBound() && CURRENT.get().hasHook;
    }

    /** The state has its own body, which may be a key. Before its hook, it would not answer as the keys that are called do. */
    public static void meetBody() {
        if (isBeforeHook()) {
            CURRENT.get().mayCall = false;
        }
    }

    /** The check must end with {@link #checked}, and several threads may run it at once. */
    public static void defer(Object collection, Runnable check) {
        if (!isUnchecked(collection)) {
            UNCHECKED.put(collection, true);
            CURRENT.get().checks.add(check);
        }
    }

    /** A save must not say of such a collection that today's code has sorted it. */
    public static boolean isUnchecked(Object collection) {
        return !UNCHECKED.isEmpty() && UNCHECKED.get(collection) != null;
    }

    /** For the plain twin that is written in the place of an application's subclass. */
    public static void passOn(Object collection, Object twin) {
        if (isUnchecked(collection)) {
            UNCHECKED.put(twin, true);
        }
    }

    public static void checked(Object collection) {
        UNCHECKED.remove(collection);
    }

    /** Each thread that enters the body runs this until one has finished, so none waits for another's calls on the keys. */
    public void check() {
        checks.forEach(Runnable::run);
    }
}
