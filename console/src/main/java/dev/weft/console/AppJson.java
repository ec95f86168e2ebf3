package dev.weft.console;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import dev.weft.Shared;
import java.lang.reflect.Modifier;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.ConstructorDetector;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Arguments and results as JSON. An object is its fields, as it is everywhere in Weft; a shared object is its key, and a
 * thread its ID. What does not fit is refused, never wrapped, converted or left out.
 */
final class AppJson {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .changeDefaultVisibility(checker -> checker.withVisibility(PropertyAccessor.GETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.SETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.FIELD, Visibility.ANY))
            .constructorDetector(ConstructorDetector.DEFAULT.withAllowImplicitWithDefaultConstructor(false))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamWriteFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
            .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfigDefaults(rules -> rules.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)
                    .setAcceptBlankAsEmpty(false))
            .addModule(new SimpleModule() {
                private static final long serialVersionUID = 1;

                @Override
                public void setupModule(SetupContext context) {
                    context.addSerializerModifier(new JsonWriting())
                            .addDeserializerModifier(new JsonReading())
                            .addKeyDeserializers(new JsonReading())
                            .appendAnnotationIntrospector(new JsonReading.RequiredPrimitives())
                            .appendAnnotationIntrospector(new HidingMarks());
                }
            })
            .build();

    private static final Set<Class<?>> WITHOUT_FIELDS = Set.of(Object.class, Record.class, Number.class);

    private AppJson() {}

    /** Throws a JacksonException if the text is not one value of that type. */
    static @Nullable Object read(String json, JavaType type) {
        try (JsonParser parser = new CheckedNumbers(MAPPER.createParser(json))) {
            return MAPPER.readValue(parser, type);
        }
    }

    /** Reads the value at which the parser stands, and no further. */
    static @Nullable Object read(JsonParser parser, JavaType type) {
        return MAPPER.readerFor(type)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(new CheckedNumbers(parser));
    }

    /**
     * Throws a JacksonException as soon as the text outgrows a request's body. A small graph can have a vast one, since an
     * object is written once for each way to it.
     */
    static String write(@Nullable Object value) {
        return write(value, MAPPER.writer());
    }

    /** The same, for a value that holds a method's result of that declared type. */
    static String write(@Nullable Object value, JavaType resultType) {
        return write(value, MAPPER.writer().withAttribute(Lookalikes.RESULT_TYPE, resultType));
    }

    private static String write(@Nullable Object value, ObjectWriter writer) {
        BoundedText text = new BoundedText();
        writer.writeValue(text, value);
        return text.text();
    }

    /** Where in the value the error lies, such as {@code .stops[2].due}. */
    static String pathOf(JacksonException error) {
        return error.getPath().stream()
                .map(step ->
                        step.getPropertyName() != null ? "." + step.getPropertyName() : "[" + step.getIndex() + "]")
                .collect(Collectors.joining());
    }

    static boolean isShared(Class<?> type) {
        return type.isAnnotationPresent(Shared.class) && !Modifier.isAbstract(type.getModifiers());
    }

    /** Whether it is or extends a class of the JDK, whose fields Jackson would silently leave out. */
    static boolean hidesItsFields(@Nullable Class<?> type) {
        return type != null
                && !type.isInterface()
                && !WITHOUT_FIELDS.contains(type)
                && (type.getModule().isNamed() || hidesItsFields(type.getSuperclass()));
    }

    static String noJsonFor(Class<?> type) {
        return "a " + type.getName() + " has no form in JSON; use a record, a collection or java.time";
    }
}
