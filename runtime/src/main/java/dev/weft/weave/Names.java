package dev.weft.weave;

import dev.weft.objects.Hooks;
import dev.weft.objects.Identity;
import dev.weft.objects.SharedObject;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The names that woven code uses, and how it calls {@link Hooks}. Class names in this package are internal ones. */
final class Names {
    static final String OBJECT = "java/lang/Object";
    static final String CONSTRUCTOR = ConstantDescs.INIT_NAME;
    static final String INITIALISER = ConstantDescs.CLASS_INIT_NAME;

    /** Both the field that holds an object's {@link Identity}, and the method of {@link SharedObject}. */
    static final String IDENTITY_MEMBER = "weft$identity";

    static final ClassDesc IDENTITY = desc(Identity.class);
    static final ClassDesc SHARED_OBJECT = desc(SharedObject.class);

    private static final ClassDesc HOOKS = desc(Hooks.class);
    private static final Map<String, MethodTypeDesc> HOOK_TYPES = new HashMap<>();

    /** Each but the first, which is the API itself, stands for its subpackages too. */
    private static final Set<String> WEFT_PACKAGES =
            Set.of("", "/spi", "/objects", "/weave", "/thread", "/values", "/model", "/loop", "/wire");

    static {
        for (Method hook : Hooks.class.getDeclaredMethods()) {
            HOOK_TYPES.put(hook.getName(), type(hook));
        }
    }

    private Names() {}

    static void hook(CodeBuilder code, String name) {
        code.invokestatic(HOOKS, name, Objects.requireNonNull(HOOK_TYPES.get(name), name));
    }

    /** Whether this class must be the same one for the application as for the runtime. */
    static boolean isWeft(String name) {
        if (!name.startsWith("dev/weft/")) {
            return false;
        }
        int start = "dev/weft".length();
        return WEFT_PACKAGES.contains(name.substring(start, Math.max(start, name.indexOf('/', start + 1))));
    }

    static ClassDesc desc(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    static MethodTypeDesc type(Method method) {
        return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
    }

    /** The internal name of a class or interface. */
    static String of(ClassDesc type) {
        String descriptor = type.descriptorString();
        return descriptor.substring(1, descriptor.length() - 1);
    }

    static String dotted(String name) {
        return name.replace('/', '.');
    }

    static Set<String> words(String text) {
        return Set.of(text.strip().split("\\s+"));
    }
}
