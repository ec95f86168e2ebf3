package dev.weft.values.patch;

import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;

/**
 * What the name of a method says about where it changes a collection. It only tells a save where to look first: a collection that
 * does not understand it, or whose size it does not explain, is looked at whole. Woven code has the ordinals.
 */
public enum Change {
    /** Anywhere. Every method that is not named below is of this kind. */
    UNKNOWN,
    /** Adds its argument: at the end, as a key, or where an iterator stands. */
    ADD,
    ADD_FIRST,
    ADD_ALL,
    /** Adds, removes or replaces the entry of the key that is its argument. */
    KEY,
    REMOVE_ALL,
    TAKE_FIRST,
    TAKE_LAST,
    /** At the top of a stack. */
    PUSH,
    POP,
    CLEAR,
    /** Removes or replaces what an iterator gave last. */
    CURSOR,
    /** Sets the value of the entry that it is called on. */
    ENTRY,
    /** Replaces the element at an index, or inserts or removes there. */
    INDEX;

    private static final Change[] ALL = values();

    public static Change of(int ordinal) {
        return ALL[ordinal];
    }

    /** For an instance method of the JDK's. What it needs to know of the call is in the first argument. */
    public static Change of(String owner, String method, MethodTypeDesc type) {
        if (type.parameterCount() == 0) {
            return switch (method) {
                case "remove" -> type.returnType().equals(ConstantDescs.CD_void) ? CURSOR : TAKE_FIRST;
                case "poll", "pollFirst", "removeFirst", "pollFirstEntry" -> TAKE_FIRST;
                case "pollLast", "removeLast", "pollLastEntry" -> TAKE_LAST;
                case "pop" -> POP;
                case "clear" -> CLEAR;
                default -> UNKNOWN;
            };
        }
        return switch (type.parameterType(0).descriptorString()) {
            case "Ljava/lang/Object;" -> withElement(method);
            case "Ljava/util/Collection;", "Ljava/util/Map;" -> withElements(method);
            case "I" -> withIndex(owner, method);
            default -> UNKNOWN;
        };
    }

    private static Change withElement(String method) {
        return switch (method) {
            case "add", "offer", "addLast", "offerLast", "addElement" -> ADD;
            case "addFirst", "offerFirst" -> ADD_FIRST;
            case "put", "putIfAbsent", "putFirst", "putLast", "remove", "replace" -> KEY;
            case "compute", "computeIfAbsent", "computeIfPresent", "merge" -> KEY;
            case "push" -> PUSH;
            case "set" -> CURSOR;
            case "setValue" -> ENTRY;
            default -> UNKNOWN;
        };
    }

    private static Change withElements(String method) {
        return switch (method) {
            case "addAll", "putAll" -> ADD_ALL;
            case "removeAll" -> REMOVE_ALL;
            default -> UNKNOWN;
        };
    }

    private static Change withIndex(String owner, String method) {
        return switch (method) {
            case "add", "addAll", "set", "remove" -> INDEX;
            default -> owner.startsWith("java/util/concurrent/atomic/") && owner.endsWith("Array") ? INDEX : UNKNOWN;
        };
    }

    /**
     * One call.
     *
     * @param receiver what it is made on, which may be a view, an iterator or an entry of the collection
     */
    public record Call(
            Object receiver, Change change, @Nullable Object argument, int index) {}
}
