package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells the objects whose every change the write barrier reports. Each save looks at all others. */
final class Reporting {
    /** The JDK changes these only in a call that names them, or a view of them. */
    private static final Class<?>[] NAMED_IN_CALLS = {
        Collection.class,
        Map.class,
        Map.Entry.class,
        CharSequence.class,
        Number.class,
        AtomicBoolean.class,
        AtomicReference.class,
        BitSet.class,
        Date.class,
        Pattern.class,
        Throwable.class,
        IntSummaryStatistics.class,
        LongSummaryStatistics.class,
        DoubleSummaryStatistics.class
    };

    private static final ClassValue<Boolean> HAS_REPORTED_JDK_PART = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            Class<?> jdk = type;
            while (!Classes.isJdk(jdk)) {
                jdk = jdk.getSuperclass();
            }
            return jdk == Object.class || jdk == Record.class || Classes.isAny(jdk, NAMED_IN_CALLS);
        }
    };

    /** Its classes are woven. Weft's own, such as {@code Timers}, are not. */
    private final @Nullable ClassLoader application;

    Reporting(@Nullable ClassLoader application) {
        this.application = application;
    }

    boolean covers(Shadow shadow) {
        Class<?> type = shadow.value.getClass();
        return shadow.codec.is(TypeCodec.IMMUTABLE)
                || type.isArray()
                || ((type.getClassLoader() == application || shadow.codec.isJdkObject())
                        && HAS_REPORTED_JDK_PART.get(type));
    }

    /** Whether one of the JDK's objects may hold it for itself. */
    static boolean mayBeInner(Object value) {
        return value.getClass().isArray() || Classes.isJdk(value.getClass());
    }

    /** Whether it can change, and its codec gives the very same parts while it does not. */
    static boolean isListedAlike(Shadow shadow) {
        return !shadow.codec.is(TypeCodec.IMMUTABLE)
                && (shadow.value.getClass().isArray()
                        || shadow.collectionCodec() != null
                        || (shadow.codec instanceof ObjectCodec object && object.isOnlyFields()));
    }
}
