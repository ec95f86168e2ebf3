package dev.weft.values.identity;

import dev.weft.values.bytecode.ClassFiles;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The string literals of the classes that have been copied or saved. A string that equals one is read as that literal,
 * so {@code phase.compareAndSet("idle", "busy")} and {@code phase == IDLE} still hold after a load.
 */
public final class StringLiterals {
    /** Longer strings are text, not names, and not worth hashing. */
    private static final int MAX_LENGTH = 64;

    private final Map<String, String> interned = new ConcurrentHashMap<>();

    /** Adds the literals in the code of this class. */
    public void add(Class<?> type) {
        ClassModel model = type.isHidden() ? null : ClassFiles.maybeOf(type);
        if (model != null) {
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof StringEntry string && string.stringValue().length() <= MAX_LENGTH) {
                    String literal = string.stringValue().intern();
                    interned.put(literal, literal);
                }
            }
        }
    }

    /** The literal, if the value is a string that equals one, and else the value itself. */
    public @Nullable Object canonical(@Nullable Object value) {
        return value instanceof String text && text.length() <= MAX_LENGTH ? interned.getOrDefault(text, text) : value;
    }
}
