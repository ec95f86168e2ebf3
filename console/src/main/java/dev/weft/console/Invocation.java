package dev.weft.console;

import dev.weft.Action;
import dev.weft.Exposed;
import dev.weft.Weft;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/**
 * A request for a call, checked and ready to run.
 *
 * @param mustExist whether the method or the request forbids making the object
 * @param timeout null if the call has no deadline
 * @param weight about how many bytes of the heap its arguments take
 */
record Invocation(
        Class<?> type,
        String key,
        boolean mustExist,
        Method method,
        @Nullable Duration timeout,
        long weight,
        @Nullable Object[] arguments) {
    private static final Set<String> FIELDS = Set.of("class", "key", "method", "args", "mustExist", "timeoutMs");
    private static final String SHAPE =
            "send {\"class\": \"…\", \"key\": \"…\", \"method\": \"…\", \"args\": […]}, with or without \"mustExist\": true";

    private static final int CONTAINER_BYTES = 128;
    private static final int VALUE_BYTES = 48;

    /** A body's tree can take 30 times its size, so only two of the largest are read at once. */
    private static final Semaphore BYTES_BEING_READ = new Semaphore(5 * HttpLimits.MAX_BODY_BYTES / 2);

    /** The same for two requests that differ only in spacing or the order of their fields. It runs no application code. */
    static String digest(byte[] body) throws InterruptedException {
        return withTree(body, Invocation::digest);
    }

    /** The call, as yet without its arguments. */
    static Invocation parse(byte[] body, ClassLoader application) throws InterruptedException {
        return withTree(body, request -> check(request, application));
    }

    /** With that deadline, unless it has a sooner one. A later one is refused. */
    Invocation limitedTo(Duration longest) {
        if (timeout != null && timeout.compareTo(longest) > 0) {
            throw new HttpError(
                    400, "timeoutMs is at most " + longest.toMillis() + " here; start a longer call with /v1/calls");
        }
        return new Invocation(type, key, mustExist, method, timeout == null ? longest : timeout, weight, arguments);
    }

    /** Runs their constructors. */
    Invocation withArguments(byte[] body) {
        return new Invocation(type, key, mustExist, method, timeout, weight, arguments(type, method, body));
    }

    private static <T> T withTree(byte[] body, Function<JsonNode, T> reader) throws InterruptedException {
        // A body that fits goes ahead of a larger one that waits.
        BYTES_BEING_READ.acquire(body.length);
        try {
            return reader.apply(tree(body));
        } finally {
            BYTES_BEING_READ.release(body.length);
        }
    }

    private static JsonNode tree(byte[] body) {
        try {
            return AppJson.MAPPER.readTree(body);
        } catch (JacksonException e) {
            throw new HttpError(400, "the body is not JSON (" + e.getOriginalMessage() + "); " + SHAPE, e);
        }
    }

    private static Invocation check(JsonNode request, ClassLoader application) {
        JsonNode args = request.path("args");
        JsonNode mustExist = request.path("mustExist");
        String flaw = flaw(request);
        if (flaw != null) {
            throw new HttpError(400, "the body has the wrong shape: " + flaw + "; " + SHAPE);
        }
        String className = request.get("class").stringValue();
        String key = request.get("key").stringValue();
        Class<?> type = sharedClass(className, application);
        Method method = exposed(type, className, request.get("method").stringValue(), args.size());
        Weft.get(Objects.requireNonNull(type), key); // refuses a bad key or class now, and makes nothing
        return new Invocation(
                type,
                key,
                mustExist.asBoolean(false)
                        || Objects.requireNonNull(method.getAnnotation(Exposed.class))
                                .mustExist(),
                method,
                request.has("timeoutMs")
                        ? Duration.ofMillis(request.get("timeoutMs").longValue())
                        : null,
                weigh(args),
                new Object[0]);
    }

    /** A small map takes far more than its text, so values are counted and not bytes. */
    private static long weigh(JsonNode json) {
        long bytes = json.isContainer() ? CONTAINER_BYTES : VALUE_BYTES;
        bytes += json.isString() ? 2L * json.stringValue().length() : 0;
        for (String name : json.propertyNames()) {
            bytes += VALUE_BYTES + 2L * name.length();
        }
        for (JsonNode part : json) {
            bytes += weigh(part);
        }
        return bytes;
    }

    /** Null if the request has the right fields, of the right types. */
    private static @Nullable String flaw(JsonNode request) {
        if (!request.isObject()) {
            return "it is not an object";
        }
        for (String field : request.propertyNames()) {
            if (!FIELDS.contains(field)) {
                return "the field \"" + field + "\" is not known";
            }
        }
        for (String field : List.of("class", "key", "method")) {
            if (!request.path(field).isString()) {
                return "the field \"" + field + (request.has(field) ? "\" is not a string" : "\" is missing");
            }
        }
        if (request.has("args") && !request.get("args").isArray()) {
            return "the field \"args\" is not an array";
        }
        JsonNode timeout = request.path("timeoutMs");
        if (request.has("timeoutMs")
                && !(timeout.isIntegralNumber() && timeout.canConvertToLong() && timeout.longValue() > 0)) {
            return "the field \"timeoutMs\" is not a whole number above 0";
        }
        if (request.has("mustExist") && !request.get("mustExist").isBoolean()) {
            return "the field \"mustExist\" is not true or false";
        }
        return null;
    }

    String name() {
        return objectName() + "." + method.getName();
    }

    String objectName() {
        return type.getSimpleName() + "[" + key + "]";
    }

    /** Asks the cluster, if the object must exist. */
    boolean lacksItsObject() {
        return mustExist && !Weft.exists(type, key);
    }

    /** The call has ended by its own deadline, and not by a {@link TimeoutException} of the method's. */
    static final class TimedOut extends Exception {
        private static final long serialVersionUID = 1;

        TimedOut(TimeoutException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** Throws what the method does, or {@link TimedOut}. */
    @Nullable
    Object run() throws Throwable {
        Action<@Nullable Object, ReflectiveOperationException> call =
                () -> method.invoke(Weft.get(type, key), arguments);
        try {
            return timeout == null
                    ? call.run()
                    : Weft.<@Nullable Object, ReflectiveOperationException>within(timeout, call);
        } catch (TimeoutException e) {
            throw e.getCause() instanceof InvocationTargetException thrown && thrown.getCause() instanceof Error error
                    ? error
                    : new TimedOut(e);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private static @Nullable Class<?> sharedClass(String name, ClassLoader application) {
        try {
            Class<?> type = Class.forName(name, false, application);
            return AppJson.isShared(type) ? type : null;
        } catch (ClassNotFoundException | NoClassDefFoundError _) {
            return null;
        }
    }

    /** A caller learns nothing of what is not exposed. */
    private static Method exposed(@Nullable Class<?> type, String className, String name, int count) {
        List<Method> named = Stream.of(type == null ? new Method[0] : type.getMethods())
                .filter(method -> method.getName().equals(name) && method.isAnnotationPresent(Exposed.class))
                .filter(method -> !Modifier.isStatic(method.getModifiers()))
                .toList();
        if (named.isEmpty()) {
            throw new HttpError(
                    404,
                    className + "." + name + " is not exposed; give the full name of a @Shared class,"
                            + " and a public method of it that has @Exposed");
        }
        List<Method> fitting = named.stream()
                .filter(method -> method.getParameterCount() == count)
                .toList();
        // A bridge repeats a method that is there too, unless it makes public one of a class that is not.
        boolean onlyBridges = fitting.stream().allMatch(Method::isBridge);
        fitting = fitting.stream()
                .filter(method -> onlyBridges ? declared(method).isPresent() : !method.isBridge())
                .toList();
        if (fitting.size() != 1) {
            throw new HttpError(
                    400,
                    (fitting.isEmpty() ? "no" : "more than one") + " exposed method of that name takes " + count
                            + " arguments; there are " + named);
        }
        fitting.getFirst().setAccessible(true); // its class need not be public
        return fitting.getFirst();
    }

    /** Reads them from the body's text, since its tree has already turned each number into one kind. */
    private static @Nullable Object[] arguments(Class<?> type, Method method, byte[] body) {
        List<JavaType> types = parameterTypes(type, method);
        @Nullable Object[] arguments = new Object[types.size()];
        try (JsonParser in = AppJson.MAPPER.createParser(body)) {
            in.nextToken();
            for (String field; (field = in.nextName()) != null; in.skipChildren()) {
                in.nextToken();
                for (int i = 0; field.equals("args") && in.nextToken() != JsonToken.END_ARRAY; i++) {
                    arguments[i] = argument(in, types.get(i), "args[" + i + "]");
                }
            }
        }
        return arguments;
    }

    private static @Nullable Object argument(JsonParser in, JavaType type, String name) {
        try {
            return AppJson.read(in, type);
        } catch (JacksonException e) {
            String place = e.getPath().isEmpty() ? "" : "at " + name + AppJson.pathOf(e) + ": ";
            throw new HttpError(
                    400, name + " is not a " + type.toCanonical() + ": " + place + e.getOriginalMessage(), e);
        }
    }

    /** With the type arguments that the shared class gives to the method's own class. */
    private static List<JavaType> parameterTypes(Class<?> type, Method method) {
        Method declared = declared(method).orElseThrow();
        TypeFactory factory = AppJson.MAPPER.getTypeFactory();
        TypeBindings bindings = factory.constructType(type)
                .findSuperType(declared.getDeclaringClass())
                .getBindings();
        return Stream.of(declared.getGenericParameterTypes())
                .map(parameter -> factory.resolveMemberType(parameter, bindings))
                .toList();
    }

    /** The method itself, or the one that a bridge makes public. A bridge has no generic types of its own. */
    private static Optional<Method> declared(Method method) {
        if (!method.isBridge()) {
            return Optional.of(method);
        }
        Class<?> above = Objects.requireNonNullElse(method.getDeclaringClass().getSuperclass(), Object.class);
        return Stream.of(above.getMethods())
                .filter(other -> other.getName().equals(method.getName())
                        && Arrays.equals(other.getParameterTypes(), method.getParameterTypes())
                        && other.isAnnotationPresent(Exposed.class))
                .flatMap(other -> declared(other).stream())
                .findFirst();
    }

    private static String digest(JsonNode request) {
        byte[] canonical = AppJson.MAPPER
                .writer()
                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .writeValueAsBytes(request);
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(canonical));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
