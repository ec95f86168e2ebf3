package dev.weft.console;

import java.io.Closeable;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has a default mapper of the application's own Jackson, 2 or 3, write one field. Its classes are not the console's, hence the reflection. */
final class OwnJackson {
    private final Class<?> mark;
    private final boolean isThird;
    private final Field field;
    private volatile @Nullable Object mapper;

    /** {@code mark} is that Jackson's {@code JsonSerialize}. */
    OwnJackson(Class<?> mark, Field field) {
        this.mark = mark;
        this.isThird = mark.getName().startsWith("tools.");
        this.field = field;
    }

    /** The JSON of the field's value. */
    String fieldOf(Object bean) throws IOException {
        try {
            Object context = call(mapper(), isThird ? "_serializationContext" : "getSerializerProviderInstance");
            Iterator<?> properties =
                    (Iterator<?>) call(call(context, "findValueSerializer", bean.getClass()), "properties");
            while (properties.hasNext()) {
                Object property = properties.next();
                Member member = (Member) call(call(property, "getMember"), "getMember");
                if (HidingMarks.propertyOf(member).equals(HidingMarks.propertyOf(field))) {
                    return write(property, bean, context);
                }
            }
            throw new IOException("the application's Jackson does not write the field " + field.getName());
        } catch (ReflectiveOperationException e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw new IOException("the serializer of the field " + field.getName() + " failed: " + cause, cause);
        }
    }

    private String write(Object property, Object bean, Object context)
            throws ReflectiveOperationException, IOException {
        StringWriter text = new StringWriter();
        Object factory = isThird ? mapper() : call(mapper(), "getFactory");
        try (Closeable out = (Closeable) call(factory, "createGenerator", text)) {
            method(property, "serializeAsElement", bean, out, context).invoke(property, bean, out, context);
        }
        return text.toString();
    }

    private Object mapper() throws ReflectiveOperationException {
        Object made = mapper;
        if (made == null) {
            String name = mark.getName().replace("annotation.JsonSerialize", "ObjectMapper");
            made = Class.forName(name, true, mark.getClassLoader())
                    .getConstructor()
                    .newInstance();
            mapper = made;
        }
        return made;
    }

    private static Object call(Object target, String name, Object... arguments) throws ReflectiveOperationException {
        return method(target, name, arguments).invoke(target, arguments);
    }

    private static Method method(Object target, String name, Object... arguments) throws NoSuchMethodException {
        for (Method method : target.getClass().getMethods()) {
            Class<?>[] parameters = method.getParameterTypes();
            if (method.getName().equals(name)
                    && parameters.length == arguments.length
                    && IntStream.range(0, arguments.length).allMatch(i -> parameters[i].isInstance(arguments[i]))
                    && method.trySetAccessible()) {
                return method;
            }
        }
        throw new NoSuchMethodException(target.getClass().getName() + "." + name);
    }
}
