package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;
import java.lang.ref.SoftReference;

/** Calls as dynamic Groovy makes them: the caller asks the object for its metaclass, and has that find the method. */
public final class GroovyCallers {
    private GroovyCallers() {}

    /** Groovy's own is full of references, locks and caches that belong to one process. */
    static final class MetaClass {
        private final SoftReference<Class<?>> type = new SoftReference<>(Tally.class);

        Object invokeMethod(Object target, String name) throws ReflectiveOperationException {
            return type.get().getMethod(name).invoke(target);
        }
    }

    @Shared
    public static class Tally {
        private transient MetaClass metaClass;
        private int count;

        MetaClass getMetaClass() {
            if (metaClass == null) {
                metaClass = new MetaClass();
            }
            return metaClass;
        }

        public synchronized int add() {
            return ++count;
        }
    }

    @KnownBug("dynamic-groovy")
    public static Object aCallGoesThroughTheMetaclass(Run run) throws ReflectiveOperationException {
        Tally tally = run.get(Tally.class);
        return tally.getMetaClass().invokeMethod(tally, "add");
    }
}
