package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import groovy.lang.Closure;
import groovy.lang.MetaClass;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

/** Calls as dynamic Groovy makes them: the caller asks the object for its metaclass, and has that find the method. */
public final class GroovyCallers {
    private GroovyCallers() {}

    /** Groovy's own is full of references, locks and caches that belong to one process. */
    static final class MetaClassImpl implements MetaClass {
        private final SoftReference<Class<?>> type = new SoftReference<>(Tally.class);

        @Override
        public Object invokeMethod(Object target, String name) throws ReflectiveOperationException {
            return type.get().getMethod(name).invoke(target);
        }
    }

    @Shared
    static class Dock {
        void call(Closure closure) throws ReflectiveOperationException {
            closure.call();
        }
    }

    @Shared
    public static class Roster {
        /** Groovy compiles a closure to a nested class, which finds its owner's properties by their names. */
        static final class FillClosure extends Closure {
            FillClosure(Object owner) {
                super(owner);
            }

            @Override
            public void call() throws ReflectiveOperationException {
                Object names = owner.getClass().getMethod("getNames").invoke(owner);
                List.class.getMethod("add", Object.class).invoke(names, "b");
            }
        }

        private final List<String> names = new ArrayList<>();

        public List<String> getNames() {
            return names;
        }

        synchronized List<String> fill(Dock dock) throws ReflectiveOperationException {
            dock.call(new FillClosure(this));
            return names;
        }
    }

    @Shared
    public static class Tally {
        private transient MetaClass metaClass;
        private int count;

        MetaClass getMetaClass() {
            if (metaClass == null) {
                metaClass = new MetaClassImpl();
            }
            return metaClass;
        }

        public synchronized int add() {
            return ++count;
        }
    }

    @Differs({"RefusedError", "Tally.getMetaClass", "dynamic Groovy", "Write the shared class in Java"})
    public static Object aCallGoesThroughTheMetaclass(Run run) throws ReflectiveOperationException {
        Tally tally = run.get(Tally.class);
        return tally.getMetaClass().invokeMethod(tally, "add");
    }

    @Differs({"RefusedError", "Groovy closure", "Roster", "Pass that object, and call its methods"})
    public static Object aClosureChangesItsOwnersList(Run run) throws ReflectiveOperationException {
        return run.get(Roster.class).fill(run.get(Dock.class, 1));
    }
}
