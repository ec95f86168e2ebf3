package dev.weft.values.graph;

/**
 * Marks the load of a body that will only be saved again. None of its methods will run, so it needs no transient fields, whose
 * initialisers may start threads or open files.
 */
public final class IdleBody {
    private static final ScopedValue<Object> LOADING = ScopedValue.newInstance();

    private IdleBody() {}

    public static void during(Object body, Runnable load) {
        ScopedValue.where(LOADING, body).run(load);
    }

    public static boolean is(Object body) {
        return LOADING.isBound() && LOADING.get() == body;
    }
}
