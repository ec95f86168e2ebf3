package dev.weft.values.identity;

import static dev.weft.values.identity.ObjectHeaders.HASH_BITS;
import static dev.weft.values.identity.ObjectHeaders.HASH_SHIFT;
import static dev.weft.values.identity.ObjectHeaders.LOCK_BITS;
import static dev.weft.values.identity.ObjectHeaders.UNLOCKED;

import dev.weft.jdk.JdkField;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.reflect.WeakIdentityMap;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Currency;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes identity hash codes agree between processes, so that a hash that was stored in a field or that placed a key in
 * a library's table is still right in a copy. What every process has of its own (an enum constant, a class, a static's
 * object, a currency) gets a hash of its name before anybody can ask for one. A copy gets the hash of its original.
 *
 * <p>HotSpot keeps the hash in an object's header, where zero means that there is none yet.
 */
public final class IdentityHashes {
    /** The statics' objects that had been hashed before they were assigned. */
    private static final WeakIdentityMap<Boolean> LATE = new WeakIdentityMap<>();

    private static final FieldSlot ENUM_HASH = FieldSlot.of(JdkField.ENUM_HASH);

    static {
        Object probe = new Object();
        if (System.identityHashCode(probe) != (header(probe) & HASH_BITS) >>> HASH_SHIFT) {
            throw new IllegalStateException("this JVM's object headers are not those of HotSpot 25");
        }
        // These also reach an application that never names them, or are soon hashed by the JDK.
        Stream.of(DayOfWeek.class, Month.class, ChronoUnit.class, ChronoField.class, TimeUnit.class, Thread.State.class)
                .forEach(IdentityHashes::fixJdkEnum);
    }

    private IdentityHashes() {}

    /** Called before any application code runs. */
    public static void prepare() {}

    /** The constant's constructor has begun. */
    public static void fixEnum(Enum<?> constant) {
        give(constant, hashOf(constant.name()));
    }

    /** The JDK is not woven, and its archived objects have a hash in their headers. But Enum asks a field first. */
    public static void fixJdkEnum(Class<?> type) {
        for (Object constant : type.getEnumConstants()) {
            if (ENUM_HASH.bits(constant) == 0) {
                ENUM_HASH.setBits(constant, hashOf(((Enum<?>) constant).name()));
            }
        }
    }

    /** The class has just been defined. */
    public static void fixClass(Class<?> type) {
        give(type, hashOf(type));
    }

    /** A class's initialiser is about to put the value in its static field of that name. */
    public static void fixStatic(@Nullable Object value, String field) {
        if (value != null
                && Constants.mayBeConstant(value)
                && !give(value, hashOf(field))
                && Constants.maybeOwner(value) == null) {
            LATE.put(value, true); // this hashes one that was only locked
        }
    }

    /** Called before the application's first use of {@link Currency}. */
    public static void fixCurrencies() {
        Currencies.fix();
    }

    private static final class Currencies {
        static {
            // The JDK's own set is hashed first, but it is only ever copied, which hashes its elements again.
            Currency.getAvailableCurrencies()
                    .forEach(currency -> replace(currency, hashOf(currency.getCurrencyCode()), LOCK_BITS));
        }

        static void fix() {}
    }

    /** Whether each process has its own instance of this value, with another hash. */
    public static boolean differsByProcess(Object value) {
        return switch (value) {
            case Enum<?> constant -> constant.hashCode() != hashOf(constant.name());
            case Class<?> type -> type.hashCode() != hashOf(type);
            default -> !LATE.isEmpty() && mayHaveOne(value) && LATE.get(value) != null;
        };
    }

    /** False only if nobody has asked for the object's identity hash. The first request is a slow call into the JVM. */
    public static boolean mayHaveOne(Object value) {
        return ObjectHeaders.HASH_AND_LOCK.applyAsLong(value) != 0;
    }

    /** Gives the object this hash, unless it has one or is locked. */
    public static boolean give(Object value, int hash) {
        return replace(value, hash, HASH_BITS | LOCK_BITS);
    }

    private static boolean replace(Object value, int hash, long mustBeUnused) {
        for (long header = header(value); (header & mustBeUnused) == UNLOCKED; header = header(value)) {
            long hashed = (header & ~HASH_BITS) | (((long) hash << HASH_SHIFT) & HASH_BITS);
            if (RawMemory.compareAndSetLong(value, 0, header, hashed)) {
                return true;
            }
        }
        return false;
    }

    private static long header(Object value) {
        return RawMemory.getBits(value, 0, Long.BYTES);
    }

    private static int hashOf(Class<?> type) {
        return ofClass(type.getClassLoader(), type.getName());
    }

    /** The hash that the class of that name has in every process. */
    public static int ofClass(@Nullable ClassLoader loader, String name) {
        return hashOf(FormerNames.first(loader, name));
    }

    /** Part of the stored format, since saved tables are laid out by it. */
    private static int hashOf(String name) {
        return Math.max(1, (name.hashCode() * 0x9E3779B9) >>> 1);
    }
}
