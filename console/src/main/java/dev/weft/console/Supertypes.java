package dev.weft.console;

import java.util.stream.Stream;

/** Walks up from a class. */
final class Supertypes {
    private Supertypes() {}

    /** The class itself, its superclasses and its interfaces, each once. */
    static Stream<Class<?>> of(Class<?> type) {
        Stream<Class<?>> above =
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
        return Stream.concat(Stream.of(type), above.flatMap(Supertypes::of)).distinct();
    }
}
