package dev.weft.objects.hooks;

import dev.weft.values.bytecode.Weaving;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;

/** As {@link Substitutes}, for the methods that make handles, and those that define hidden classes, which no agent is shown. */
public final class LookupSubstitutes {
    /** The handle that each proxy was asked for. The proxy keeps that alive. */
    private static final WeakIdentityMap<WeakReference<MethodHandle>> TARGETS = new WeakIdentityMap<>();

    private LookupSubstitutes() {}

    public static <T> T asInterfaceInstance(Class<T> type, MethodHandle target) {
        T proxy = MethodHandleProxies.asInterfaceInstance(type, IndirectCalls.reporting(target));
        TARGETS.put(proxy, new WeakReference<>(target));
        return proxy;
    }

    public static MethodHandle wrapperInstanceTarget(Object proxy) {
        WeakReference<MethodHandle> asked = TARGETS.get(proxy);
        MethodHandle target = asked == null ? null : asked.get();
        return target != null ? target : MethodHandleProxies.wrapperInstanceTarget(proxy);
    }

    public static MethodHandle findVirtual(Lookup lookup, Class<?> owner, String name, MethodType type)
            throws NoSuchMethodException, IllegalAccessException {
        return InvocationHooks.substituted(lookup.findVirtual(owner, name, type), name);
    }

    public static MethodHandle unreflect(Lookup lookup, Method method) throws IllegalAccessException {
        MethodHandle handle = lookup.unreflect(method);
        return Modifier.isStatic(method.getModifiers())
                ? InvocationHooks.substitutedStatic(handle, method.getDeclaringClass(), method.getName())
                : InvocationHooks.substituted(handle, method.getName());
    }

    public static MethodHandle bind(Lookup lookup, Object receiver, String name, MethodType type)
            throws NoSuchMethodException, IllegalAccessException {
        MethodHandle bound = lookup.bind(receiver, name, type);
        MethodHandle substitute = InvocationHooks.maybeSubstitute(receiver.getClass(), name, type);
        return substitute == null ? bound : substitute.bindTo(receiver);
    }

    public static MethodHandle findStatic(Lookup lookup, Class<?> owner, String name, MethodType type)
            throws NoSuchMethodException, IllegalAccessException {
        return InvocationHooks.substitutedStatic(lookup.findStatic(owner, name, type), owner, name);
    }

    public static MethodHandle findGetter(Lookup lookup, Class<?> owner, String name, Class<?> type)
            throws NoSuchFieldException, IllegalAccessException {
        return FieldHandles.checked(lookup.findGetter(owner, name, type));
    }

    public static MethodHandle unreflectGetter(Lookup lookup, Field field) throws IllegalAccessException {
        return FieldHandles.checked(lookup.unreflectGetter(field));
    }

    public static MethodHandle findSetter(Lookup lookup, Class<?> owner, String name, Class<?> type)
            throws NoSuchFieldException, IllegalAccessException {
        return FieldHandles.checked(lookup.findSetter(owner, name, type));
    }

    public static MethodHandle unreflectSetter(Lookup lookup, Field field) throws IllegalAccessException {
        return FieldHandles.checked(lookup.unreflectSetter(field));
    }

    public static MethodHandleInfo revealDirect(Lookup lookup, MethodHandle target) {
        return lookup.revealDirect(FieldHandles.unchecked(target));
    }

    public static <T extends Member> T reflectAs(Class<T> expected, MethodHandle target) {
        return MethodHandles.reflectAs(expected, FieldHandles.unchecked(target));
    }

    public static Lookup defineHiddenClass(
            Lookup lookup, byte[] bytes, boolean initialise, Lookup.ClassOption... options)
            throws IllegalAccessException {
        return lookup.defineHiddenClass(woven(lookup, bytes), initialise, options);
    }

    public static Lookup defineHiddenClassWithClassData(
            Lookup lookup, byte[] bytes, Object data, boolean initialise, Lookup.ClassOption... options)
            throws IllegalAccessException {
        return lookup.defineHiddenClassWithClassData(woven(lookup, bytes), data, initialise, options);
    }

    private static byte[] woven(Lookup lookup, byte[] bytes) {
        ClassLoader loader = lookup.lookupClass().getClassLoader();
        return loader == null ? bytes : Weaving.weave(bytes, loader);
    }
}
