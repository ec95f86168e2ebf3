package dev.weft.objects.hooks;

import dev.weft.jdk.JdkAccess;
import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkMethod;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Use;
import dev.weft.thread.state.Frame;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Calls through a {@code Method} or a {@code MethodHandle}. A woven method has barriers of its own, but a field's setter
 * and a method of the JDK's have none. An adapted or bound handle is taken apart to find those.
 */
final class IndirectCalls {
    private static final Pattern GETTER = Pattern.compile("(get|is)(?!And|Then)[A-Z].*");
    private static final WeakIdentityMap<Contents> CONTENTS = new WeakIdentityMap<>();

    static final Class<?> ADAPTED_VAR_HANDLE = JdkClass.ADAPTED_VAR_HANDLE.get();

    /** Stands for a field updater or the like that is itself called indirectly, so that its field is not known. */
    private static final Object SOME_ACCESSOR = new Object();

    private static final MethodHandle INVOKE = findInvoke();

    /** A member that a handle uses on objects of that class. {@code accessor} is null for a method. */
    private record Member(Class<?> owner, @Nullable Object accessor, boolean writes) {}

    /** What a handle is made of. It keeps neither the handle nor its bound objects alive. */
    private record Contents(List<Member> members, List<WeakReference<Object>> bound) {
        boolean setsAField() {
            return members.stream().anyMatch(member -> member.writes && member.accessor != null);
        }
    }

    private IndirectCalls() {}

    /** Comes once for each argument, and once with place -1. Returns an object to look at again after the call. */
    static @Nullable Object before(@Nullable Object invoked, @Nullable Object argument, int place) {
        if (invoked instanceof Method method) {
            if (place == 1 && argument instanceof Object[] all && all.length > 0 && changesFirst(method)) {
                return BarrierHooks.changingByCall(all[0]);
            }
            if (place == 1
                    && argument instanceof Object[] all
                    && all.length > 1
                    && isAccessorsStore(method.getDeclaringClass(), method.getName())) {
                return storingInto(all[0]);
            }
            return place == 0
                            && argument != null
                            && changesReceiver(method.getDeclaringClass(), argument, method.getName())
                    ? BarrierHooks.changingByCall(argument)
                    : null;
        }
        if (invoked == null) {
            return null; // the call throws
        }
        Contents contents = contentsOf(invoked);
        if (place >= 0) {
            return apply(contents, argument);
        }
        // A bound object may lead to any part. And an adapter may run code that saves the frame before its setter
        // stores.
        boolean hidesChanges = !contents.bound.isEmpty()
                || (contents.setsAField() && !(invoked instanceof MethodHandle handle && isDirect(handle)));
        Frame frame = hidesChanges ? CurrentThreads.frame() : null;
        if (frame != null) {
            frame.reach(Frame.ALL_FIELDS); // this mark outlasts a save
        }
        Object changed = null;
        for (WeakReference<Object> bound : contents.bound) {
            Object target = apply(contents, bound.get());
            changed = changed == null ? target : changed;
        }
        return changed;
    }

    /** The call may run an override, which is the JDK's only if the receiver's class or the method's is. */
    private static boolean changesReceiver(Class<?> owner, Object receiver, String method) {
        return (Classes.isJdk(owner) || Classes.isJdk(receiver.getClass()))
                && Identity.of(receiver) == null
                && mayWrite(method);
    }

    private static boolean changesFirst(Method method) {
        return Use.changesFirstArgument(method.getDeclaringClass().getName(), method.getName());
    }

    private static boolean isAccessorsStore(Class<?> owner, String method) {
        return owner.getClassLoader() == null && Use.isAccessor(owner.getName()) && Use.isAccessorsStore(method);
    }

    private static @Nullable Object storingInto(@Nullable Object target) {
        FieldHooks.reflecting(SOME_ACCESSOR, target, true);
        return BarrierHooks.changingByReflection(target);
    }

    /** Gives a handle that does the same, for a proxy whose calls the JDK makes with no woven code near. */
    static MethodHandle reporting(MethodHandle handle) {
        return INVOKE.bindTo(handle)
                .asCollector(Object[].class, handle.type().parameterCount())
                .asType(handle.type())
                .withVarargs(handle.isVarargsCollector());
    }

    @SuppressWarnings("UnusedMethod") // INVOKE names it
    private static @Nullable Object invoke(MethodHandle handle, @Nullable Object[] arguments) throws Throwable {
        Parts.expose();
        ThreadHooks.publishing(null);
        List<@Nullable Object> targets = new ArrayList<>();
        for (int place = -1; place < arguments.length; place++) {
            targets.add(before(handle, place < 0 ? null : arguments[place], place));
        }
        Object result = handle.asFixedArity().invokeWithArguments(arguments);
        targets.forEach(BarrierHooks::changed);
        return result;
    }

    private static MethodHandle findInvoke() {
        try {
            return MethodHandles.lookup()
                    .findStatic(
                            IndirectCalls.class,
                            "invoke",
                            MethodType.methodType(Object.class, MethodHandle.class, Object[].class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static boolean mayWrite(String method) {
        return !Use.onlyReads(method) && !GETTER.matcher(method).matches();
    }

    private static @Nullable Object apply(Contents contents, @Nullable Object operand) {
        Object changed = null;
        for (Member member : contents.members) {
            if (operand == null || !member.owner.isInstance(operand)) {
                continue;
            }
            if (member.accessor == SOME_ACCESSOR) {
                // Any operand may be the target, but another shared object is taken for the value.
                Identity shared = Identity.of(operand);
                changed = shared == null || shared.frame() != null ? storingInto(operand) : changed;
                continue;
            }
            if (member.accessor != null) {
                FieldHooks.reflecting(member.accessor, operand, member.writes);
            }
            if (Identity.of(operand) != null) {
                continue;
            }
            if (member.writes && member.accessor != null) {
                changed = BarrierHooks.changingByReflection(operand);
            } else if (member.writes && operand.getClass().isArray() && member.owner.isArray()) {
                changed = BarrierHooks.changingByCall(operand);
            } else if (member.writes && member.owner != Object.class) {
                changed = BarrierHooks.changingIfInherited(operand);
            }
        }
        return changed;
    }

    private static boolean isDirect(MethodHandle handle) {
        return JdkClass.DIRECT_METHOD_HANDLE.includes(
                FieldHandles.unchecked(handle).getClass());
    }

    /** Takes a {@code MethodHandle}, or an adapted {@code VarHandle}. The call's own hooks report a memory segment. */
    private static Contents contentsOf(Object handle) {
        Contents contents = CONTENTS.get(handle);
        if (contents == null) {
            contents = new Contents(new ArrayList<>(), new ArrayList<>());
            if (!(handle instanceof VarHandle variable)) {
                collect(handle, contents);
            } else if (variable.coordinateTypes().indexOf(MemorySegment.class) != 0) {
                collect(variable.toMethodHandle(VarHandle.AccessMode.SET), contents);
            }
            CONTENTS.put(handle, contents);
        }
        return contents;
    }

    private static void collect(@Nullable Object piece, Contents into) {
        switch (piece) {
            case null -> {}
            case FieldHandles.Check _ -> {}
            case VarHandle variable
            when !variable.coordinateTypes().isEmpty() ->
                into.members.add(new Member(variable.coordinateTypes().getFirst(), variable, true));
            case MethodHandle handle when isDirect(handle) -> addMember(FieldHandles.unchecked(handle), into);
            case MethodHandle handle -> {
                for (Field field : Fields.of(handle.getClass())) {
                    if (field.getDeclaringClass() != MethodHandle.class
                            && !field.getType().isPrimitive()) {
                        collect(Fields.read(field, handle), into);
                    }
                }
            }
            default -> {
                if (!JdkValues.contains(piece.getClass().getName())
                        && !piece.getClass().getPackageName().equals("java.lang.invoke")) {
                    into.bound.add(new WeakReference<>(piece));
                }
            }
        }
    }

    private static void addMember(MethodHandle direct, Contents into) {
        MethodHandleInfo info;
        try {
            info = JdkAccess.LOOKUP.revealDirect(direct);
        } catch (IllegalArgumentException _) {
            return; // one of the JDK's own pieces of an adapter
        }
        Class<?> owner = info.getDeclaringClass();
        int kind = info.getReferenceKind();
        if (kind == MethodHandleInfo.REF_getField || kind == MethodHandleInfo.REF_putField) {
            into.members.add(new Member(
                    owner, info.reflectAs(Field.class, JdkAccess.LOOKUP), kind == MethodHandleInfo.REF_putField));
        } else if (isAccessorsStore(owner, info.getName())
                && info.getMethodType().parameterCount() > 1) {
            into.members.add(new Member(Object.class, SOME_ACCESSOR, true));
        } else if (Classes.isJdk(owner) && !Modifier.isStatic(info.getModifiers())) {
            into.members.add(new Member(owner, null, mayWrite(info.getName())));
        } else if (Use.changesFirstArgument(owner.getName(), info.getName())
                || (Classes.isJdk(owner) && JdkMethod.setsArrayElement(info.getName()))) {
            into.members.add(new Member(info.getMethodType().parameterType(0), null, true));
        }
    }
}
