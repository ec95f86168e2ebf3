package dev.weft.console;

import dev.weft.Weft;
import dev.weft.spi.ExposedCall;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/**
 * A request for a call, checked and ready to run.
 *
 * @param mustExist whether the method or the request forbids making the object
 * @param isDurable whether it is to be a submission
 * @param timeout null if the call has no deadline
 * @param weight about how many bytes of the heap its arguments take
 */
record Invocation(
        ExposedMethod target,
        String key,
        boolean mustExist,
        boolean isDurable,
        @Nullable Duration timeout,
        long weight,
        @Nullable Object[] arguments) {
    private static final Set<String> FIELDS =
            Set.of("class", "key", "method", "args", "mustExist", "timeoutMs", "durable");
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
        return new Invocation(
                target, key, mustExist, isDurable, timeout == null ? longest : timeout, weight, arguments);
    }

    /** Runs their constructors. */
    Invocation withArguments(byte[] body) {
        return new Invocation(
                target, key, mustExist, isDurable, timeout, weight, arguments(target.parameterTypes(), body));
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
        ExposedMethod target =
                ExposedMethod.find(application, className, request.get("method").stringValue(), args.size());
        Weft.get(target.type(), key); // refuses a bad key or class now, and makes nothing
        return new Invocation(
                target,
                key,
                mustExist.asBoolean(false) || target.mustExist(),
                request.path("durable").asBoolean(false),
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
        for (String field : List.of("mustExist", "durable")) {
            if (request.has(field) && !request.get(field).isBoolean()) {
                return "the field \"" + field + "\" is not true or false";
            }
        }
        return null;
    }

    String name() {
        return objectName() + "." + target.method().getName();
    }

    String objectName() {
        return target.type().getSimpleName() + "[" + key + "]";
    }

    /** Asks the cluster, if the object must exist. */
    boolean lacksItsObject() {
        return mustExist && !Weft.exists(target.type(), key);
    }

    /** Throws what the method does, or {@link ExposedCall.TimedOut}. */
    @Nullable
    Object run() throws Exception {
        return ExposedCall.invoke(Weft.get(target.type(), key), target.method(), arguments, timeout);
    }

    /** The same call, as a submission's task of that kind. */
    ExposedCall asTask(String kind) {
        return new ExposedCall(
                kind,
                Weft.get(target.type(), key),
                target.method().getName(),
                target.method().getParameterTypes(),
                arguments,
                timeout == null ? ExposedCall.NO_TIMEOUT : timeout.toMillis(),
                mustExist);
    }

    /** Reads them from the body's text, since its tree has already turned each number into one kind. */
    private static @Nullable Object[] arguments(List<JavaType> types, byte[] body) {
        @Nullable Object[] arguments = new Object[types.size()];
        if (types.isEmpty()) {
            return arguments;
        }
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
