package dev.weft.console;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.Attributes;
import java.lang.classfile.FieldModel;
import java.lang.reflect.Field;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A class's final instance fields whose values the compiler has put in the code that reads them. */
final class ConstantFields {
    private final Map<Field, Object> constants = new LinkedHashMap<>();

    ConstantFields(Class<?> type) {
        for (Field field : Fields.of(type)) {
            Stream.ofNullable(ClassFiles.maybeOf(field.getDeclaringClass()))
                    .flatMap(model -> model.fields().stream())
                    .filter(model -> model.fieldName().equalsString(field.getName()))
                    .forEach(model -> constantOf(model).ifPresent(constant -> constants.put(field, constant)));
        }
    }

    private static Optional<Object> constantOf(FieldModel field) {
        return field.findAttribute(Attributes.constantValue())
                .map(attribute -> attribute.constant().constantValue());
    }

    /** One that holds another value in that object, which no code would ever read. */
    Optional<Field> changedIn(Object object) {
        return constants.keySet().stream()
                .filter(field -> !holds(object, field))
                .findFirst();
    }

    /** A class file has an int for each narrower type. */
    private boolean holds(Object object, Field field) {
        Object value = switch (Fields.read(field, object)) {
            case Boolean flag -> flag ? 1 : 0;
            case Character letter -> (int) letter;
            case Byte number -> (int) number;
            case Short number -> (int) number;
            case null -> Optional.empty();
            case Object other -> other;
        };
        return value.equals(constants.get(field));
    }
}
