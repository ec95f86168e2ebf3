package dev.weft.console;

import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Fields;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has a default mapper of the application's own Jackson, 2 or 3, write an object or a field. It has the modules that are in the
 * application's jars. Its classes are not the console's, hence the reflection.
 */
final class OwnJackson {
    private static final List<String> VERSIONS = List.of("tools.jackson.databind", "com.fasterxml.jackson.databind");

    /** By the class of the mapper. */
    private static final ClassValue<AtomicReference<@Nullable OwnJackson>> MADE = new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable OwnJackson> computeValue(Class<?> type) {
            return new AtomicReference<>();
        }
    };

    private final boolean isThird;
    private final Object mapper;

    private OwnJackson(Class<?> type) throws ReflectiveOperationException {
        isThird = type.getName().startsWith(VERSIONS.getFirst());
        Object builder = type.getMethod("builder").invoke(null);
        Object modules = call(builder, "findModules", type.getClassLoader());
        mapper = call(call(builder, "addModules", modules), "build");
    }

    /** The JSON of the object, or of that field of it. */
    static String write(Object bean, @Nullable Field field) throws IOException {
        try {
            OwnJackson jackson = fittingAll(bean, field == null ? bean : Fields.read(field, bean));
            BoundedText text = new BoundedText();
            if (field == null) {
                method(jackson.mapper, "writeValue", text, bean).invoke(jackson.mapper, text, bean);
            } else {
                jackson.writeField(bean, field, text);
            }
            return text.text();
        } catch (ReflectiveOperationException e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw new IOException(
                    "the application's Jackson failed on a " + bean.getClass().getName() + ": " + cause, cause);
        }
    }

    /** The Jackson that follows every mark of the bean, and of all that the value leads to. */
    private static OwnJackson fittingAll(Object bean, @Nullable Object value)
            throws IOException, ReflectiveOperationException {
        Set<Class<?>> types = new HashSet<>();
        Reachable.walk(new Object[] {value}, one -> {
            types.add(one.getClass());
            for (Object link : Reachable.linksOf(one)) {
                if (link != null) {
                    types.add(link.getClass());
                }
            }
            return true;
        });
        types.add(bean.getClass());
        String what = "a " + bean.getClass().getName() + " needs the application's Jackson for its annotations, but ";
        if (types.stream().anyMatch(AppJson::isShared)) {
            throw new IOException(what + "that would call a shared object in it. Return a record");
        }
        Set<Class<?>> marks =
                types.stream().flatMap(type -> JacksonMarks.of(type).kinds()).collect(Collectors.toSet());
        if (marks.stream().anyMatch(mark -> mark.getSimpleName().equals("JsonView"))) {
            throw new IOException(what + "no view is active, so it would hide nothing. Return a record");
        }
        for (String version : VERSIONS) {
            Class<?> type = Class.forName(bean.getClass().getModule(), version + ".json.JsonMapper");
            if (type != null && marks.stream().allMatch(mark -> isKnownTo(type, version, mark))) {
                OwnJackson made = MADE.get(type).get();
                made = made != null ? made : new OwnJackson(type);
                MADE.get(type).set(made);
                return made;
            }
        }
        throw new IOException(what + "its jars have no jackson-databind that knows them all");
    }

    private static boolean isKnownTo(Class<?> mapper, String version, Class<?> mark) {
        return VERSIONS.stream()
                        .allMatch(one -> one.equals(version) || !mark.getName().startsWith(one))
                && Class.forName(mapper.getModule(), mark.getName()) == mark;
    }

    private void writeField(Object bean, Field field, OutputStream text)
            throws ReflectiveOperationException, IOException {
        Object context = call(mapper, isThird ? "_serializationContext" : "getSerializerProviderInstance");
        Iterator<?> properties =
                (Iterator<?>) call(call(context, "findValueSerializer", bean.getClass()), "properties");
        while (properties.hasNext()) {
            Object property = properties.next();
            Member member = (Member) call(call(property, "getMember"), "getMember");
            if (HidingMarks.propertyOf(member).equals(HidingMarks.propertyOf(field))) {
                Object factory = isThird ? mapper : call(mapper, "getFactory");
                try (Closeable out = (Closeable) call(factory, "createGenerator", text)) {
                    method(property, "serializeAsElement", bean, out, context).invoke(property, bean, out, context);
                }
                return;
            }
        }
        throw new IOException("the application's Jackson does not write the field " + field.getName());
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
