package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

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

    /** Groovy's own keeps its owner in a plain field, and finds properties and methods by their names. */
    static final class Closure {
        private final Object owner;

        Closure(Object owner) {
            this.owner = owner;
        }

        void doCall() throws ReflectiveOperationException {
            Object names = owner.getClass().getMethod("getNames").invoke(owner);
            List.class.getMethod("add", Object.class).invoke(names, "b");
        }
    }

    @Shared
    static class Dock {
        void call(Closure closure) throws ReflectiveOperationException {
            closure.doCall();
        }
    }

    @Shared
    public static class Roster {
        private final List<String> names = new ArrayList<>();

        public List<String> getNames() {
            return names;
        }

        synchronized List<String> fill(Dock dock) throws ReflectiveOperationException {
            dock.call(new Closure(this));
            return names;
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

    @KnownBug("groovy-closure")
    public static Object aClosureChangesItsOwnersList(Run run) throws ReflectiveOperationException {
        return run.get(Roster.class).fill(run.get(Dock.class, 1));
    }
}
