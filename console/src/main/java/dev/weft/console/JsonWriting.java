package dev.weft.console;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.values.bytecode.ExtraFields;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.time.Month;
import java.time.Year;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.ser.std.ToEmptyObjectSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/** Where {@link AppJson} writes otherwise than Jackson would. */
final class JsonWriting extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    /** Jackson would write a date before 1582 by the Julian calendar. */
    private static final DateTimeFormatter ISO_MILLIS =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    @Override
    public ValueSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
        Class<?> type = bean.getBeanClass();
        if (AppJson.isShared(type)) {
            return new AsText(Weft::keyOf);
        }
        if (LogicalThread.class.isAssignableFrom(type)) {
            return new AsText(thread -> ((LogicalThread<?>) thread).id());
        }
        if (!JacksonMarks.of(type).areAllFollowed()) {
            return new ByOwnJackson(null);
        }
        boolean isJdks = type.getModule().isNamed();
        // Jackson would write these as the type that they extend, without their own fields.
        if ((Date.class.isAssignableFrom(type) && type != Date.class)
                || (!isJdks && (Number.class.isAssignableFrom(type) || Map.Entry.class.isAssignableFrom(type)))) {
            return new Refusal();
        }
        if (type == Date.class) {
            return new AsText(date -> ISO_MILLIS.format(((Date) date).toInstant()));
        }
        if (type == DoubleAdder.class || type == DoubleAccumulator.class) {
            return new AsDouble();
        }
        if (type == Year.class || type == Month.class || type == File.class || Path.class.isAssignableFrom(type)) {
            return new AsText(Object::toString);
        }
        boolean byFields = usual instanceof BeanSerializerBase
                || usual instanceof UnknownSerializer
                || usual instanceof ToEmptyObjectSerializer;
        boolean losesData =
                byFields ? AppJson.hidesItsFields(type) || keepsDataInTransients(type) : addsFieldsToAContainer(type);
        if (losesData) {
            return new Refusal();
        }
        return byFields ? Lookalikes.around(usual, type) : usual;
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> properties) {
        properties.replaceAll(
                usual -> checkingNamesakes(Masks.around(usual, bean.getBeanClass()), bean.getBeanClass()));
        return properties;
    }

    /** Jackson leaves transient fields out. */
    private static boolean keepsDataInTransients(Class<?> type) {
        return Reachable.savesTransients(type) && ownFields(type).anyMatch(JsonWriting::isTransient);
    }

    /** Jackson writes only one field of each name. */
    private static BeanPropertyWriter checkingNamesakes(BeanPropertyWriter usual, Class<?> type) {
        List<Field> namesakes = ownFields(type)
                .filter(field -> !isTransient(field) && field.getName().equals(usual.getName()))
                .toList();
        if (namesakes.size() < 2) {
            return usual;
        }
        return new OneOfSeveral(
                usual,
                namesakes.stream()
                        .filter(field -> !isOverridden(field, namesakes, type))
                        .toList());
    }

    /** Kotlin's {@code override val} is one property, with a private field and a getter in each class. */
    private static boolean isOverridden(Field field, List<Field> namesakes, Class<?> type) {
        List<Class<?>> withGetters = HidingMarks.gettersOf(field, type).stream()
                .filter(getter -> !Modifier.isPrivate(getter.getModifiers()))
                .<Class<?>>map(Method::getDeclaringClass)
                .toList();
        Class<?> owner = field.getDeclaringClass();
        return Modifier.isPrivate(field.getModifiers())
                && withGetters.contains(owner)
                && namesakes.stream()
                        .map(Field::getDeclaringClass)
                        .anyMatch(below ->
                                below != owner && owner.isAssignableFrom(below) && withGetters.contains(below));
    }

    /** Jackson writes only the elements. */
    private static boolean addsFieldsToAContainer(Class<?> type) {
        return Classes.isAny(type, Collection.class, Map.class, AtomicReference.class)
                && !ExtraFields.of(type).isEmpty();
    }

    /** The instance fields that the application and its libraries have declared. */
    private static Stream<Field> ownFields(Class<?> type) {
        return Fields.of(type).stream()
                .filter(field -> !field.isSynthetic()
                        && !field.getDeclaringClass().getModule().isNamed());
    }

    private static boolean isTransient(Field field) {
        return Modifier.isTransient(field.getModifiers());
    }

    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
            SerializationConfig config, CollectionType type, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
        return modifySerializer(config, bean, usual);
    }

    @Override
    public ValueSerializer<?> modifyMapSerializer(
            SerializationConfig config, MapType type, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
        return modifySerializer(config, bean, usual);
    }

    @Override
    public ValueSerializer<?> modifyKeySerializer(
            SerializationConfig config, JavaType type, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
        return type.hasRawClass(String.class) ? usual : new Key();
    }

    private static final class AsText extends ValueSerializer<Object> {
        private final Function<Object, String> text;

        AsText(Function<Object, String> text) {
            this.text = text;
        }

        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            out.writeString(text.apply(value));
        }
    }

    /** Jackson would write the number's text, and so NaN and the infinities without their quotes. */
    private static final class AsDouble extends ValueSerializer<Number> {
        @Override
        public void serialize(Number value, JsonGenerator out, SerializationContext context) {
            out.writeNumber(value.doubleValue());
        }
    }

    /** For a class with a mark that the console does not follow. The field that holds it may hide more. */
    private static final class ByOwnJackson extends ValueSerializer<Object> {
        private final @Nullable BeanProperty holder;

        ByOwnJackson(@Nullable BeanProperty holder) {
            this.holder = holder;
        }

        @Override
        public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty field) {
            return new ByOwnJackson(field);
        }

        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            try {
                JsonNode json = AppJson.MAPPER.readTree(OwnJackson.write(value, null));
                if (holder != null && holder.getMember() != null && json instanceof ObjectNode fields) {
                    HidingMarks marks = new HidingMarks();
                    fields.remove(marks.findPropertyIgnoralByName(context.getConfig(), holder.getMember())
                            .getIgnored());
                    Set<String> only = marks.findPropertyInclusionByName(context.getConfig(), holder.getMember())
                            .getIncluded();
                    if (only != null) {
                        fields.retain(only);
                    }
                }
                context.writeTree(out, json);
            } catch (IOException e) {
                context.reportMappingProblem("%s", e.getMessage());
            }
        }
    }

    private static final class Refusal extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            context.reportMappingProblem("%s", AppJson.noJsonFor(value.getClass()));
        }
    }

    private static final class OneOfSeveral extends BeanPropertyWriter {
        private final BeanPropertyWriter usual;
        private final List<Field> namesakes;

        OneOfSeveral(BeanPropertyWriter usual, List<Field> namesakes) {
            super(usual);
            this.usual = usual;
            this.namesakes = namesakes;
        }

        /** Jackson gives the serializers only to the writer that it knows. */
        @Override
        public void assignSerializer(ValueSerializer<Object> serializer) {
            super.assignSerializer(serializer);
            usual.assignSerializer(serializer);
        }

        @Override
        public void assignNullSerializer(ValueSerializer<Object> serializer) {
            super.assignNullSerializer(serializer);
            usual.assignNullSerializer(serializer);
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            Object first = Fields.read(namesakes.getFirst(), bean);
            if (!namesakes.stream().allMatch(field -> Objects.equals(first, Fields.read(field, bean)))) {
                context.reportMappingProblem(
                        "%s. Its fields that are called %s have different values",
                        AppJson.noJsonFor(bean.getClass()), getName());
            }
            usual.serializeAsProperty(bean, out, context);
        }
    }

    /** A key is written as it would be as a value. Jackson would fall back on {@code toString}. */
    private static final class Key extends ValueSerializer<Object> {
        @Override
        public void serialize(Object key, JsonGenerator out, SerializationContext context) {
            String text = AppJson.write(key);
            JsonNode json = text.startsWith("\"") ? AppJson.MAPPER.readTree(text) : null;
            if (text.startsWith("{") || text.startsWith("[")) {
                context.reportMappingProblem(
                        "a map's key must be text or a number, not a %s",
                        key.getClass().getName());
            }
            out.writeName(json == null ? text : json.stringValue());
        }
    }
}
