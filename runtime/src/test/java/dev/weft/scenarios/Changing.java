package dev.weft.scenarios;

import dev.weft.Shared;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Shared classes that can change after their constructors, and some that cannot. */
public final class Changing {
    private Changing() {}

    @Shared
    static class Empty {}

    @Shared
    static class Settings {
        static final int LIMIT = 3;
        final String name = String.valueOf(LIMIT);
        final Duration patience = Duration.ofSeconds(LIMIT);
    }

    @Shared
    static class Counter {
        int count;
    }

    static class Counted {
        int count;
    }

    @Shared
    static class Heir extends Counted {}

    @Shared
    static class Names {
        final List<String> names = new ArrayList<>();
    }

    @Shared
    static class Table {
        final int[] cells = new int[1];
    }

    @Shared
    static class Cache {
        final transient List<String> names = new ArrayList<>();
    }
}
