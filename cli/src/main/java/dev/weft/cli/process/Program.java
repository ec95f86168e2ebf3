package dev.weft.cli.process;

import dev.weft.RefusedError;
import dev.weft.local.UserError;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** An application's main method, found as {@code java} finds it, with its arguments. */
public record Program(Class<?> type, Method main, List<String> args) {

    /** Runs none of the application's code. */
    static Program find(ClassLoader loader, String className, List<String> args) {
        Class<?> type;
        try {
            type = Class.forName(className, false, loader);
            Method main = findMain(type, String[].class)
                    .or(() -> findMain(type))
                    .orElseThrow(() -> new UserError(className + " has no main method; name the class that has"));
            return new Program(type, main, args);
        } catch (ClassNotFoundException e) {
            throw new UserError(
                    "the application has no class " + className
                            + "; give its full name, with its package, and check --app",
                    e);
        } catch (NoClassDefFoundError e) {
            throw new UserError(className + " needs " + e.getMessage() + "; give its jar with another --app", e);
        } catch (LinkageError | RefusedError e) {
            throw new UserError("cannot load " + className + ": " + e.getMessage(), e);
        }
    }

    private static Optional<Method> findMain(Class<?> type, Class<?>... parameters) {
        return Stream.concat(
                        Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                                .flatMap(each -> Stream.of(each.getDeclaredMethods())),
                        Stream.of(type.getMethods()))
                .filter(method -> method.getName().equals("main")
                        && method.getReturnType() == void.class
                        && !Modifier.isPrivate(method.getModifiers())
                        && Arrays.equals(method.getParameterTypes(), parameters))
                .findFirst();
    }

    /** Throws whatever the application does. */
    public void run() throws Throwable {
        Thread.currentThread().setContextClassLoader(type.getClassLoader());
        main.setAccessible(true);
        MethodHandle handle = MethodHandles.lookup().unreflect(main).asFixedArity();
        if (!Modifier.isStatic(main.getModifiers())) {
            Constructor<?> constructor = type.getDeclaredConstructor();
            constructor.setAccessible(true);
            handle = MethodHandles.collectArguments(
                    handle.asType(handle.type().changeParameterType(0, type)),
                    0,
                    MethodHandles.lookup().unreflectConstructor(constructor));
        }
        if (main.getParameterCount() == 0) {
            handle.invoke();
        } else {
            handle.invoke(args.toArray(String[]::new));
        }
    }
}
