package dev.weft.values.object;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A library's collection may cache a view of one of the JDK's, which cannot be copied. It is written as null, and the copy makes its own. */
final class CachedViews {
    private CachedViews() {}

    /** The places of the fields that their class marks as such caches. */
    static int[] among(FieldSlot[] references) {
        return IntStream.range(0, references.length)
                .filter(at -> isCache(references[at].field()))
                .toArray();
    }

    private static boolean isCache(Field field) {
        return Modifier.isTransient(field.getModifiers()) && isCollection(field.getType()) && Fields.isLazyInit(field);
    }

    /** Whether it is such a view, or wraps one. */
    static boolean isOne(@Nullable Object cached) {
        return isJdkView(cached)
                || (cached != null
                        && !Classes.isJdk(cached.getClass())
                        && Arrays.stream(Reachable.linksOf(cached)).anyMatch(CachedViews::isJdkView));
    }

    private static boolean isJdkView(@Nullable Object value) {
        Class<?> source = value != null && Classes.isJdk(value.getClass()) && isCollection(value.getClass())
                ? value.getClass().getEnclosingClass()
                : null;
        return source != null && isCollection(source);
    }

    private static boolean isCollection(Class<?> type) {
        return Classes.isAny(type, Map.class, Collection.class);
    }
}
