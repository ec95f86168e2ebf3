package dev.weft.console;

import dev.weft.Weft;
import java.net.URI;
import java.nio.file.Path;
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
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.KeyDeserializers;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.FromStringDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/** Where {@link AppJson} reads more strictly than Jackson would. */
final class JsonReading extends ValueDeserializerModifier implements KeyDeserializers {
    private static final long serialVersionUID = 1;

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
            Map.entry(MonthDay.class, MonthDay::parse),
            Map.entry(Date.class, JsonReading::date));

    private static final Set<Class<?>> TEXTS = Set.of(char.class, Character.class, URI.class, UUID.class);

    @Override
    public ValueDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
        Class<?> type = bean.getBeanClass();
        if (AppJson.isShared(type)) {
            return byKey(type);
        }
        Function<String, Object> time = TIMES.get(type);
        if (time != null) {
            return new FromText(type, "give a time as ISO 8601 text", (in, _) -> time.apply(in.getString()));
        }
        if (Date.class.isAssignableFrom(type)
                || Calendar.class.isAssignableFrom(type)
                || (usual instanceof BeanDeserializerBase && AppJson.hidesItsFields(type))) {
            return new FromText(type, AppJson.noJsonFor(type), (_, _) -> null);
        }
        if (usual instanceof BeanDeserializerBase) {
            return new Shaped(new KeptConstants(usual, new ConstantFields(type)), JsonToken.START_OBJECT);
        }
        if (type == Path.class) {
            return new FromText(type, "give it as a string", (in, _) -> Path.of(in.getString()));
        }
        return CharSequence.class.isAssignableFrom(type)
                        || ZoneId.class.isAssignableFrom(type)
                        || TEXTS.contains(type)
                        || usual instanceof FromStringDeserializer
                ? new FromText(type, "give it as a string", usual::deserialize)
                : usual;
    }

    /** Jackson's reader of months also takes their numbers. */
    @Override
    public ValueDeserializer<?> modifyEnumDeserializer(
            DeserializationConfig config, JavaType type, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
        return type.hasRawClass(Month.class)
                ? new FromText(Month.class, "give its name, such as MARCH", (in, _) -> Month.valueOf(in.getString()))
                : usual;
    }

    @Override
    public ValueDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config, ArrayType type, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
        return type.hasRawClass(byte[].class) || type.hasRawClass(char[].class)
                ? usual
                : new Shaped(usual, JsonToken.START_ARRAY);
    }

    @Override
    public ValueDeserializer<?> modifyMapDeserializer(
            DeserializationConfig config, MapType type, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
        return AppJson.isShared(type.getRawClass()) ? byKey(type.getRawClass()) : new WholeMap(usual);
    }

    @Override
    public ValueDeserializer<?> modifyCollectionDeserializer(
            DeserializationConfig config,
            CollectionType type,
            BeanDescription.Supplier bean,
            ValueDeserializer<?> usual) {
        return AppJson.isShared(type.getRawClass()) ? byKey(type.getRawClass()) : usual;
    }

    private static FromText byKey(Class<?> shared) {
        return new FromText(
                shared, "give a shared object as its key, a string", (in, _) -> Weft.get(shared, in.getString()));
    }

    @Override
    public @Nullable KeyDeserializer findKeyDeserializer(
            JavaType type, DeserializationConfig config, BeanDescription.Supplier bean) {
        return type.getRawClass().isAssignableFrom(String.class) ? null : new Key(type);
    }

    private static Date date(String text) {
        Instant instant = Instant.parse(text);
        Date date = Date.from(instant);
        if (!date.toInstant().equals(instant)) {
            throw new DateTimeException("a Date holds only whole milliseconds");
        }
        return date;
    }

    /** Jackson would make zero of a primitive that a constructor needs and the JSON lacks. */
    static final class RequiredPrimitives extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
            boolean isParameter = member.getDeclaringClass().isRecord() || member instanceof AnnotatedParameter;
            return (isParameter && member.getRawType().isPrimitive()) ? true : null;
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
                return value != null ? value : context.reportInputMismatch(type, "%s", advice);
            } catch (DateTimeException | IllegalArgumentException e) {
                return context.reportInputMismatch(type, "%s; %s", e.getMessage(), advice);
            }
        }
    }

    /** Reads a map's key, which JSON holds as text, by the rules for a value. */
    private static final class Key extends KeyDeserializer {
        private final JavaType type;

        Key(JavaType type) {
            this.type = type;
        }

        @Override
        public Object deserializeKey(String key, DeserializationContext context) {
            boolean bare = (type.isTypeOrSubTypeOf(Number.class) || type.hasRawClass(Boolean.class))
                    && !key.equals("NaN")
                    && !key.endsWith("Infinity");
            try {
                Object value = AppJson.read(bare ? key : AppJson.MAPPER.writeValueAsString(key), type);
                return value != null ? value : context.handleWeirdKey(type.getRawClass(), key, "a key cannot be null");
            } catch (JacksonException e) {
                return context.handleWeirdKey(type.getRawClass(), key, "%s", e.getOriginalMessage());
            }
        }
    }

    /**
     * Takes only an array, or only an object. Jackson would read a string as the Base64 of an array of fractions, and put a
     * number through any constructor that takes one.
     */
    private static final class Shaped extends DelegatingDeserializer {
        private final JsonToken start;

        Shaped(ValueDeserializer<?> usual, JsonToken start) {
            super(usual);
            this.start = start;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
            return new Shaped(usual, start);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            return in.hasToken(start)
                    ? super.deserialize(in, context)
                    : context.reportInputMismatch(handledType(), "it must begin with %s", start.asString());
        }
    }

    /** Refuses another value for a constant field, since the method would read the constant all the same. */
    private static final class KeptConstants extends DelegatingDeserializer {
        private final ConstantFields constants;

        KeptConstants(ValueDeserializer<?> usual, ConstantFields constants) {
            super(usual);
            this.constants = constants;
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
            return new KeptConstants(usual, constants);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            Object read = super.deserialize(in, context);
            constants
                    .changedIn(read)
                    .ifPresent(field -> context.reportInputMismatch(
                            handledType(), "the field %s is a constant; leave it out", field.getName()));
            return read;
        }
    }

    /** Refuses keys that are spelt differently and are equal, since one entry would replace the other. */
    private static final class WholeMap extends DelegatingDeserializer {
        WholeMap(ValueDeserializer<?> usual) {
            super(usual);
        }

        @Override
        protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
            return new WholeMap(usual);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) {
            TokenStreamContext entries = in.streamReadContext();
            Object read = super.deserialize(in, context);
            return read instanceof Map<?, ?> map && map.size() < entries.getEntryCount()
                    ? context.reportInputMismatch(handledType(), "two of the map's keys are equal")
                    : read;
        }
    }
}
