package dev.weft.values.jdk;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.PlainJdkClasses;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSequentialList;
import java.util.EnumSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Random;
import java.util.Vector;
import java.util.regex.Pattern;

/**
 * Sorts the JDK's classes. Besides enums and throwables, the only ones that are ever instantiated are those that are
 * written by fields, and those that {@link JdkCodecs} has a codec for.
 */
public final class JdkTypes {
    /** The codec of a Pattern, which has no {@code equals} and so keeps its identity. That of its own name does not. */
    static final String PATTERN = "java.util.regex.Pattern object";

    private JdkTypes() {}

    public static boolean isWrittenByFields(Class<?> type) {
        return PlainJdkClasses.includes(type);
    }

    /** Whether an application's subclass of this JDK class can be written field by field. */
    public static boolean addsOnlyPlainFields(Class<?> type) {
        return Fields.of(type).isEmpty()
                || isWrittenByFields(type)
                || Throwable.class.isAssignableFrom(type)
                || type == AbstractList.class
                || type == AbstractSequentialList.class
                || type == AbstractMap.class;
    }

    /** The name of the codec: the class's own, or the public type's where the class is an implementation's choice. */
    static String nameOf(Class<?> type) {
        if (type == Pattern.class) {
            return PATTERN;
        } else if (Classes.isJdk(type)) {
            for (Class<?> face : List.of(EnumSet.class, ZoneId.class, Charset.class, Path.class)) {
                if (face.isAssignableFrom(type)) {
                    return face.getName();
                }
            }
        } else if (Loggers.isSavedByName(type)) {
            return Loggers.SLF4J;
        }
        return type.getName();
    }

    /** Whether objects of this type are made to be changed by many threads without a lock. */
    public static boolean isConcurrent(Class<?> type) {
        if (type.isArray()) {
            return isConcurrent(type.getComponentType());
        }
        if (!Classes.isJdk(type)) {
            return type.getSuperclass() != null && isConcurrent(type.getSuperclass());
        }
        return (type.getPackageName().equals("java.util.concurrent") && !type.isEnum())
                || type.getPackageName().equals("java.util.concurrent.atomic")
                || JdkClass.SYNCHRONIZED_COLLECTION.includes(type)
                || JdkClass.SYNCHRONIZED_MAP.includes(type)
                || Vector.class.isAssignableFrom(type)
                || Hashtable.class.isAssignableFrom(type)
                || type == StringBuffer.class
                || type == Random.class;
    }
}
