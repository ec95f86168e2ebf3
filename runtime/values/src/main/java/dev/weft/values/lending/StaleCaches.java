package dev.weft.values.lending;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.lending.Shadow.Entry;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.registry.CodecRegistry;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Empties the caches above the originals that a callback has changed: hash codes, and {@code @LazyInit} fields that were filled during
 * the loan. The copies had those empty, so no comparison shows whether the callback has cleared them.
 */
final class StaleCaches {
    private static final ClassValue<Boolean> HAS_LAZY_FIELDS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Fields.of(type).stream().anyMatch(Fields::isLazyInit);
        }
    };

    private StaleCaches() {}

    static void clearAbove(List<Object> changed, Shadow shadow, CodecRegistry codecs) {
        if (shadow.entries().stream()
                .noneMatch(entry -> hasCaches(entry.object().getClass(), codecs))) {
            return;
        }
        for (Entry holder : shadow.holdersOf(changed, _ -> true)) {
            if (codecs.of(holder.object().getClass()) instanceof ObjectCodec codec) {
                FieldSlot hash = codec.maybeHashCache();
                if (hash != null) {
                    hash.setBits(holder.object(), 0);
                }
                for (int part = 0; part < holder.parts().length; part++) {
                    FieldSlot cache = shadow.maybeEmptyCache(holder, part);
                    if (cache != null) {
                        cache.set(holder.object(), null);
                    }
                }
            }
        }
    }

    /**
     * Whether an empty {@code @LazyInit} field has been given what no getter could make again. That is so if other code than a getter
     * has stored into its object, or if the value can be changed in its turn.
     */
    static boolean hasDataInPlaceOfACache(
            Entry entry, Shadow shadow, CodecRegistry codecs, @Nullable StoreWatch stores) {
        for (int part = 0; HAS_LAZY_FIELDS.get(entry.object().getClass()) && part < entry.parts().length; part++) {
            FieldSlot cache = shadow.maybeEmptyCache(entry, part);
            Object value = cache == null || Modifier.isTransient(cache.field().getModifiers())
                    ? null
                    : cache.get(entry.object());
            if (value != null
                    && (isChangeable(value, codecs) || (stores != null && stores.isStoredInto(entry.object())))) {
                return true;
            }
        }
        return false;
    }

    /** A library's immutable value may have caches of its own. */
    private static boolean isChangeable(Object value, CodecRegistry codecs) {
        Class<?> type = value.getClass();
        if (type.isArray() || Classes.isJdk(type)) {
            TypeCodec codec = codecs.of(type);
            return codec.hasIdentity() && !codec.is(TypeCodec.IMMUTABLE);
        }
        return Fields.of(type).stream()
                .anyMatch(field -> (field.getModifiers() & (Modifier.FINAL | Modifier.TRANSIENT)) == 0
                        && !Fields.isLazyInit(field));
    }

    static boolean isLazy(FieldSlot slot) {
        return HAS_LAZY_FIELDS.get(slot.field().getDeclaringClass()) && Fields.isLazyInit(slot.field());
    }

    private static boolean hasCaches(Class<?> type, CodecRegistry codecs) {
        return codecs.of(type) instanceof ObjectCodec codec
                && (codec.maybeHashCache() != null || HAS_LAZY_FIELDS.get(type));
    }
}
