package dev.weft.values;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The string literals of the classes that have been copied or saved. A string that equals one is read as that literal,
 * so {@code phase.compareAndSet("idle", "busy")} and {@code phase == IDLE} still hold after a load.
 */
final class Literals {
    /** Longer strings are text, not names, and not worth hashing. */
    private static final int MAX_LENGTH = 64;

    private final Map<String, String> interned = new ConcurrentHashMap<>();

    void add(Class<?> type) {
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

    String canonical(String text) {
        return text.length() > MAX_LENGTH ? text : interned.getOrDefault(text, text);
    }
}
