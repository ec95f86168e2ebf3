package dev.weft.bench.load;

/**
 * One set of objects, with its own hot keys. Objects are numbered from {@link #first}: the shipments, then the
 * facilities tier by tier. Quotes have numbers of their own, from the same start.
 */
public record Region(int number, int objects) {
    public static final int TIERS = 7;
    public static final int MIN_OBJECTS = 20;
    public static final int MAX_OBJECTS = 20_000_000;
    public static final int MAX_NUMBER = 99;

    public int first() {
        return number * MAX_OBJECTS;
    }

    public int shipments() {
        return objects / 2;
    }

    public int tierSize() {
        return (objects - shipments()) / TIERS;
    }

    public int quotes() {
        return objects / 20;
    }

    public boolean isShipment(int object) {
        return object - first() < shipments();
    }
}
