package dev.weft.console;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.net.URI;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Arguments and results as JSON. An object is its fields, as it is everywhere in Weft; a shared object is its key, and a
 * thread its ID. Input that does not fit is refused, never wrapped, converted or left out.
 */
final class AppJson {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .changeDefaultVisibility(checker -> checker.withVisibility(PropertyAccessor.GETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.SETTER, Visibility.NONE)
                    .withVisibility(PropertyAccessor.FIELD, Visibility.ANY))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .addModule(new SimpleModule()
                    .addKeyDeserializer(Byte.class, new CheckedNumbers.Key(Byte.class))
                    .addKeyDeserializer(Float.class, new CheckedNumbers.Key(Float.class))
                    .addKeyDeserializer(Double.class, new CheckedNumbers.Key(Double.class))
                    .addSerializer(LogicalThread.class, new AsText<>(thread -> ((LogicalThread<?>) thread).id()))
                    .addSerializer(Year.class, new AsText<>(Object::toString))
                    .addSerializer(Month.class, new AsText<>(Object::toString))
                    .setSerializerModifier(new Writing())
                    .setDeserializerModifier(new Reading()))
            .build();

    /** Jackson's own readers would guess a number's unit, drop a time of day, and move an offset to UTC. */
    private static final Map<Class<?>, Function<String, Object>> TIMES = Map.ofEntries(
            Map.entry(Instant.class, Instant::parse),
            Map.entry(Duration.class, Duration::parse),
            Map.entry(Period.class, Period::parse),
            Map.entry(LocalDate.class, LocalDate::parse),
            Map.entry(LocalTime.class, LocalTime::parse),
            Map.entry(LocalDateTime.class, LocalDateTime::parse),
            Map.entry(OffsetTime.class, OffsetTime::parse),
            Map.entry(OffsetDateTime.class, OffsetDateTime::parse),
            Map.entry(ZonedDateTime.class, ZonedDateTime::parse),
            Map.entry(Year.class, Year::parse),
            Map.entry(YearMonth.class, YearMonth::parse),
            Map.entry(MonthDay.class, MonthDay::parse));

    private static final Set<Class<?>> TEXTS = Set.of(char.class, Character.class, URI.class, UUID.class);

    private AppJson() {}

    /** Throws a JacksonException if the JSON is not a value of that type. */
    static @Nullable Object read(JsonNode json, Type type) {
        try (JsonParser parser = new CheckedNumbers(MAPPER.treeAsTokens(json))) {
            return MAPPER.readValue(parser, MAPPER.constructType(type));
        }
    }

    /** Where in the value the error lies, such as {@code .stops[2].due}. */
    static String pathOf(JacksonException error) {
        return error.getPath().stream()
                .map(step ->
                        step.getPropertyName() != null ? "." + step.getPropertyName() : "[" + step.getIndex() + "]")
                .collect(Collectors.joining());
    }

    private static final class AsText<T> extends ValueSerializer<T> {
        private final Function<Object, String> text;

        AsText(Function<Object, String> text) {
            this.text = text;
        }

        @Override
        public void serialize(T value, JsonGenerator out, SerializationContext context) {
            out.writeString(text.apply(value));
        }
    }

    private static final class Writing extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueSerializer<?> modifySerializer(
                SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
            return isShared(bean.getBeanClass()) ? new AsText<>(Weft::keyOf) : usual;
        }
    }

    private static final class Reading extends ValueDeserializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
            Class<?> type = bean.getBeanClass();
            if (isShared(type)) {
                return new FromText(
                        type, "give a shared object as its key, a string", (in, _) -> Weft.get(type, in.getString()));
            }
            Function<String, Object> time = TIMES.get(type);
            if (time != null) {
                return new FromText(type, "give a time as ISO 8601 text", (in, _) -> time.apply(in.getString()));
            }
            return CharSequence.class.isAssignableFrom(type) || TEXTS.contains(type)
                    ? new FromText(type, "give it as a string", usual::deserialize)
                    : usual;
        }
    }

    /** Takes only a string. Jackson would also convert a number or a boolean, and make null of an empty string. */
    private static final class FromText extends ValueDeserializer<Object> {
        private final Class<?> type;
        private final String advice;
        private final BiFunction<JsonParser, DeserializationContext, @Nullable Object> reader;

        FromText(
                Class<?> type, String advice, BiFunction<JsonParser, DeserializationContext, @Nullable Object> reader) {
            this.type = type;
            this.advice = advice;
            this.reader = reader;
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            try {
                Object value = in.hasToken(JsonToken.VALUE_STRING) ? reader.apply(in, context) : null;
                return value != null ? value : context.reportInputMismatch(type, advice);
            } catch (DateTimeException e) {
                return context.reportInputMismatch(type, "%s; %s", e.getMessage(), advice);
            }
        }
    }

    static boolean isShared(Class<?> type) {
        return type.isAnnotationPresent(Shared.class) && !Modifier.isAbstract(type.getModifiers());
    }
}
