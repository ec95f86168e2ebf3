package dev.weft.weave.code;

import dev.weft.objects.hooks.AtomicHooks;
import dev.weft.objects.hooks.BarrierHooks;
import dev.weft.objects.hooks.CallHooks;
import dev.weft.objects.hooks.ClassHooks;
import dev.weft.objects.hooks.ClockHooks;
import dev.weft.objects.hooks.FieldHooks;
import dev.weft.objects.hooks.IdentityHooks;
import dev.weft.objects.hooks.InvocationHooks;
import dev.weft.objects.hooks.IteratorHooks;
import dev.weft.objects.hooks.LeaseHooks;
import dev.weft.objects.hooks.LineHooks;
import dev.weft.objects.hooks.LoaderHooks;
import dev.weft.objects.hooks.LockHooks;
import dev.weft.objects.hooks.MonitorHooks;
import dev.weft.objects.hooks.RecursionHooks;
import dev.weft.objects.hooks.SignalHooks;
import dev.weft.objects.hooks.SortHooks;
import dev.weft.objects.hooks.TaskHooks;
import dev.weft.objects.hooks.ThreadHooks;
import dev.weft.objects.hooks.TransientHooks;
import dev.weft.objects.hooks.UnwindHooks;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedObject;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The names that woven code uses, and how it calls hooks. Class names in this package are internal ones. */
public final class Names {
    public static final String OBJECT = "java/lang/Object";
    public static final String CONSTRUCTOR = ConstantDescs.INIT_NAME;
    public static final String INITIALISER = ConstantDescs.CLASS_INIT_NAME;

    /** Both the field that holds an object's {@link Identity}, and the method of {@link SharedObject}. */
    public static final String IDENTITY_MEMBER = "weft$identity";

    public static final ClassDesc IDENTITY = desc(Identity.class);
    public static final ClassDesc SHARED_OBJECT = desc(SharedObject.class);

    private static final Map<String, Hook> HOOKS = new HashMap<>();

    /** Each but the first, which is the API itself, stands for its subpackages too. */
    private static final Set<String> WEFT_PACKAGES =
            Set.of("", "/spi", "/objects", "/weave", "/thread", "/values", "/model", "/loop", "/wire");

    private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

    private record Hook(ClassDesc owner, MethodTypeDesc type) {}

    static {
        for (Class<?> owner : List.of(
                ClassHooks.class,
                ClockHooks.class,
                IdentityHooks.class,
                CallHooks.class,
                AtomicHooks.class,
                UnwindHooks.class,
                FieldHooks.class,
                MonitorHooks.class,
                ThreadHooks.class,
                BarrierHooks.class,
                IteratorHooks.class,
                LeaseHooks.class,
                LineHooks.class,
                SignalHooks.class,
                SortHooks.class,
                TaskHooks.class,
                LoaderHooks.class,
                LockHooks.class,
                RecursionHooks.class,
                InvocationHooks.class,
                TransientHooks.class)) {
            for (Method hook : owner.getDeclaredMethods()) {
                if (Modifier.isPublic(hook.getModifiers())
                        && HOOKS.put(hook.getName(), new Hook(desc(owner), type(hook))) != null) {
                    throw new IllegalStateException("two hooks are named " + hook.getName());
                }
            }
        }
    }

    private Names() {}

    public static void hook(CodeBuilder code, String name) {
        Hook hook = Objects.requireNonNull(HOOKS.get(name), name);
        code.invokestatic(hook.owner, name, hook.type);
    }

    /** The hook of that name, which links an {@code invokedynamic}. */
    public static DirectMethodHandleDesc bootstrap(String name) {
        Hook hook = Objects.requireNonNull(HOOKS.get(name), name);
        return MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, hook.owner, name, hook.type);
    }

    /** Whether this class must be the same one for the application as for the runtime. */
    public static boolean isWeft(String name) {
        if (!name.startsWith("dev/weft/")) {
            return false;
        }
        int start = "dev/weft".length();
        return WEFT_PACKAGES.contains(name.substring(start, Math.max(start, name.indexOf('/', start + 1))));
    }

    public static ClassDesc desc(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    public static MethodTypeDesc type(Method method) {
        return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
    }

    /** The internal name of a class or interface. */
    public static String of(ClassDesc type) {
        String descriptor = type.descriptorString();
        return descriptor.substring(1, descriptor.length() - 1);
    }

    public static String dotted(String name) {
        return name.replace('/', '.');
    }

    /** As {@link String#matches}, but compiles the expression only once. It must be a constant. */
    public static boolean matches(String text, String expression) {
        return PATTERNS.computeIfAbsent(expression, Pattern::compile)
                .matcher(text)
                .matches();
    }

    public static Set<String> words(String text) {
        return Set.of(text.strip().split("\\s+"));
    }
}
