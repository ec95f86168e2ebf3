package dev.weft.console;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.io.File;
import java.nio.file.Path;
import java.time.Month;
import java.time.Year;
import java.util.Date;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.ser.std.ToEmptyObjectSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/** Where {@link AppJson} writes otherwise than Jackson would. */
final class JsonWriting extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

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
        boolean isJdks = type.getModule().isNamed();
        // Jackson would write these as the type that they extend, without their own fields.
        if ((Date.class.isAssignableFrom(type) && type != Date.class)
                || (!isJdks && (Number.class.isAssignableFrom(type) || Map.Entry.class.isAssignableFrom(type)))) {
            return new Refusal();
        }
        if (type == Year.class || type == Month.class || type == File.class || Path.class.isAssignableFrom(type)) {
            return new AsText(Object::toString);
        }
        boolean byFields = usual instanceof BeanSerializerBase
                || usual instanceof UnknownSerializer
                || usual instanceof ToEmptyObjectSerializer;
        return byFields && AppJson.hidesItsFields(type) ? new Refusal() : usual;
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

    private static final class Refusal extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            context.reportMappingProblem("%s", AppJson.noJsonFor(value.getClass()));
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
