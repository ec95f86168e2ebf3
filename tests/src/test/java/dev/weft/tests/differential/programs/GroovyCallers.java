package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import groovy.lang.Closure;
import groovy.lang.MetaClass;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.SoftReference;
import java.lang.reflect.Field;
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

    @Shared
    public static class Quay {
        public int free = 4;

        synchronized int freeAfter(boolean assigns) throws Throwable {
            if (assigns) {
                var _ = linked(MethodHandles.lookup().findSetter(Quay.class, "free", int.class), this, 9);
            }
            return (int) linked(MethodHandles.lookup().findGetter(Quay.class, "free", int.class), this);
        }
    }

    /** Groovy links a call site to the handle, so no instruction of the application's calls that. Here the JDK's code does. */
    private static Object linked(MethodHandle handle, Object... arguments) throws Throwable {
        return ConstantBootstraps.invoke(MethodHandles.lookup(), "linked", Object.class, handle, arguments);
    }

    @Differs({"RefusedError", "Reflection was used on a field", "Call one of its methods"})
    public static Object aLinkedGetterReadsFromOutside(Run run) throws Throwable {
        return linked(MethodHandles.lookup().unreflectGetter(Quay.class.getField("free")), run.get(Quay.class));
    }

    @Differs({"RefusedError", "Reflection was used on a field", "Call one of its methods"})
    public static Object aLinkedSetterWritesFromOutside(Run run) throws Throwable {
        return linked(MethodHandles.lookup().unreflectSetter(Quay.class.getField("free")), run.get(Quay.class), 1);
    }

    public static Object aLinkedSetterWritesFromInside(Run run) throws Throwable {
        return run.get(Quay.class).freeAfter(run.round() == 0);
    }

    public static Object aGetterStillRevealsItsField(Run run) throws ReflectiveOperationException {
        MethodHandle getter = MethodHandles.lookup().findGetter(Quay.class, "free", int.class);
        return MethodHandles.lookup().revealDirect(getter) + " " + MethodHandles.reflectAs(Field.class, getter);
    }
}
