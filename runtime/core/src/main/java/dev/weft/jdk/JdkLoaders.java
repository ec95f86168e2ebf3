package dev.weft.jdk;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Tells of each class that a loader defines, which an agent sees only as bytes. The JVM adds each to a list in the loader. */
public final class JdkLoaders {
    /** Reflection hides a loader's fields, so this is no {@link JdkField}. */
    private static final String CLASSES = "classes";

    private JdkLoaders() {}

    @SuppressWarnings("serial")
    private static final class Watched extends ArrayList<Class<?>> {
        private final Consumer<Class<?>> listener;

        Watched(List<Class<?>> earlier, Consumer<Class<?>> listener) {
            super(earlier);
            this.listener = listener;
        }

        /** A definition that began before the swap holds the earlier list's lock. */
        @Override
        public synchronized boolean add(Class<?> type) {
            listener.accept(type);
            return super.add(type);
        }
    }

    /**
     * The listener runs before any other code can have the class. It holds a lock that each definition by that loader needs, so it
     * must not wait. Call this once for a loader.
     */
    @SuppressWarnings("unchecked")
    public static void watch(ClassLoader loader, Consumer<Class<?>> listener) {
        try {
            MethodHandle getter = JdkAccess.LOOKUP.findGetter(ClassLoader.class, CLASSES, ArrayList.class);
            MethodHandle setter = JdkAccess.LOOKUP.findSetter(ClassLoader.class, CLASSES, ArrayList.class);
            ArrayList<Class<?>> earlier = (ArrayList<Class<?>>) getter.invoke(loader);
            synchronized (earlier) {
                setter.invoke(loader, new Watched(earlier, listener));
            }
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
