package dev.weft.check.workload;

import dev.weft.Weft;
import java.util.List;
import java.util.random.RandomGenerator;

/** The objects of one check. Their keys start with its seed, so checks with other seeds can use the same cluster. */
record Keys(long seed, boolean hasPlain) {
    static final int TIERS = 8;
    static final int CELLS_PER_TIER = 1_000;
    static final int HOT_CELLS_PER_TIER = 4;
    /** These come after the tiers, and are locked from clients. */
    static final int BLOCK_CELLS = 24;

    static final int CELLS = TIERS * CELLS_PER_TIER + BLOCK_CELLS;
    static final int LARGE_ONE_IN = 40;
    static final int RELAYS = 256;
    static final int ACCOUNTS = 24;

    Cell cell(int number) {
        if (isLarge(number)) {
            return Weft.get(LargeCell.class, key(number));
        }
        boolean isGeneral = !hasPlain || number % 8 == 1 || number % 8 == 3;
        return isGeneral ? Weft.get(GeneralCell.class, key(number)) : Weft.get(Cell.class, key(number));
    }

    /** A tier's hot cells are a small plain one, a large one, and the two sorts of general ones. */
    boolean isLarge(int cell) {
        return hasPlain && cell % LARGE_ONE_IN == 2;
    }

    Relay relay(Object name) {
        return Weft.get(Relay.class, key(name));
    }

    List<Relay> someRelays(int count, RandomGenerator random) {
        return random.ints(count, 0, RELAYS).mapToObj(this::relay).toList();
    }

    Courier courier(int number) {
        return Weft.get(Courier.class, key(number));
    }

    Account account(Object name) {
        return Weft.get(Account.class, key(name));
    }

    Booth booth(String name) {
        return Weft.get(Booth.class, key(name));
    }

    Lounge lounge(String name) {
        return Weft.get(Lounge.class, key(name));
    }

    String key(Object name) {
        return seed + ":" + name;
    }
}
