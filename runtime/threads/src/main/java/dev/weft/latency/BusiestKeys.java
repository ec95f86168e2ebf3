package dev.weft.latency;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.RecentCalls;
import dev.weft.model.Ref;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects in which one method has spent the most time, in fixed space (the Space-Saving algorithm). A new object takes
 * the place with the least weight, and inherits that weight. So an object with over one part in {@link #PLACES} of the time
 * always has a place. Its sums begin when it got that place, and are never too high.
 */
final class BusiestKeys {
    static final int PLACES = 8;

    private static final int CALLS = 0;
    private static final int OWN = 1;
    private static final int ONWARD = 2;
    private static final int LOCK = 3;
    private static final int WAITING = 4;
    private static final int SUMS = 5;

    /** Objects are told apart by their 64-bit hashes, so a call reads no name. No hash is 0. */
    private final long[] hashes = new long[PLACES];

    private final long[] weights = new long[PLACES];
    private final long[] sums = new long[PLACES * SUMS];
    private final @Nullable Ref[] objects = new Ref[PLACES];

    void add(Ref object, EndedCall call) {
        long[] known = hashes;
        long hash = object.hash();
        int place = 0;
        while (place < PLACES && known[place] != hash) {
            place++;
        }
        boolean isNew = place == PLACES;
        if (isNew) {
            place = lightest();
            known[place] = hash;
            objects[place] = object;
        }
        weights[place] += call.total + 1; // a place in use must outweigh an empty one
        long[] all = sums;
        int at = place * SUMS;
        long kept = isNew ? 0 : -1;
        all[at + CALLS] = (all[at + CALLS] & kept) + 1;
        all[at + OWN] = (all[at + OWN] & kept) + call.own;
        all[at + ONWARD] = (all[at + ONWARD] & kept) + call.onward;
        all[at + LOCK] = (all[at + LOCK] & kept) + call.lock;
        all[at + WAITING] = (all[at + WAITING] & kept) + call.waiting;
    }

    private int lightest() {
        long[] all = weights;
        int lightest = 0;
        long least = all[0];
        for (int place = 1; place < PLACES; place++) {
            if (all[place] < least) {
                lightest = place;
                least = all[place];
            }
        }
        return lightest;
    }

    List<RecentCalls.Key> read() {
        List<RecentCalls.Key> keys = new ArrayList<>();
        for (int place = 0, at = 0; place < PLACES; place++, at += SUMS) {
            Ref object = objects[place];
            if (object != null) {
                CallTime sum = new CallTime(sums[at + OWN], sums[at + ONWARD], sums[at + LOCK], sums[at + WAITING]);
                keys.add(new RecentCalls.Key(object.key(), sums[at + CALLS], sum));
            }
        }
        return keys;
    }
}
