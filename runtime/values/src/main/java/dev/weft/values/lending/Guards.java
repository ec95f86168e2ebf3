package dev.weft.values.lending;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.lending.Shadow.Entry;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.registry.CodecRegistry;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Finds the borrowed objects that must be changed together with one that holds them. That holder has a lock, which the original's
 * other users do not see, or transient fields, which may be caches of what lies beneath it.
 */
final class Guards {
    private static final ClassValue<Boolean> SYNCHRONIZES = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return !Classes.isJdk(type)
                    && !type.isHidden()
                    && ClassFiles.chain(type).stream()
                            .flatMap(model -> model.methods().stream())
                            .anyMatch(method -> method.flags().has(AccessFlag.SYNCHRONIZED)
                                    && !method.flags().has(AccessFlag.STATIC));
        }
    };

    private Guards() {}

    /** For each such holder, and each object beneath it, why it may not change. What the borrower has made itself guards nothing. */
    static Map<Object, String> reasons(Shadow shadow, CodecRegistry codecs, IdentityIndex own, boolean locksCount) {
        IdentityHashMap<Object, String> reasons = new IdentityHashMap<>();
        ArrayDeque<Entry> open = new ArrayDeque<>();
        for (Entry holder : shadow.entries()) {
            String reason = reasons.containsKey(holder.object()) || own.find(holder.object()) >= 0
                    ? null
                    : maybeReason(holder, codecs, locksCount);
            if (reason == null) {
                continue;
            }
            reasons.put(holder.object(), reason);
            for (Entry entry = holder; entry != null; entry = open.poll()) {
                for (Object part : entry.parts()) {
                    Entry beneath = part == null ? null : shadow.maybeEntry(part);
                    if (beneath != null && reasons.putIfAbsent(part, reason) == null) {
                        open.add(beneath);
                    }
                }
            }
        }
        return reasons;
    }

    private static @Nullable String maybeReason(Entry entry, CodecRegistry codecs, boolean locksCount) {
        Class<?> type = entry.object().getClass();
        if (codecs.of(type) instanceof ObjectCodec codec && codec.dropsFields() && !isKotlinReference(type)) {
            return type.getTypeName() + " has transient fields, which would not follow it";
        }
        return locksCount && (SYNCHRONIZES.get(type) || LockWatch.includes(entry.object()) || hasALock(entry))
                ? "a lock guards the " + type.getTypeName() + ", and that of a copy excludes nobody"
                : null;
    }

    /** Its only transient field caches the reflection of the function, which no captured value affects. */
    private static boolean isKotlinReference(Class<?> type) {
        return type.getSuperclass() != null
                && type.getSuperclass().getName().equals("kotlin.jvm.internal.FunctionReferenceImpl");
    }

    private static boolean hasALock(Entry entry) {
        for (Object part : entry.parts()) {
            if (part instanceof Lock
                    || part instanceof ReadWriteLock
                    || part instanceof StampedLock
                    || (part != null && part.getClass() == Object.class && LockWatch.includes(part))) {
                return true;
            }
        }
        return false;
    }
}
