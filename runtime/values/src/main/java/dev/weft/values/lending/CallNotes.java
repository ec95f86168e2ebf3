package dev.weft.values.lending;

import java.util.BitSet;

/**
 * What a request that lends values may say besides.
 *
 * @param guardsResult the reply is to name the parts of the callee's state in its outcome, as it names collected ones
 * @param defaults the places of the arguments that the caller has got from the callee, as their defaults
 */
public record CallNotes(boolean guardsResult, BitSet defaults) {
    /** Each note is a number: 0 for the first kind, or else one more than a place. */
    int[] numbers() {
        BitSet numbers = new BitSet();
        numbers.set(0, guardsResult);
        defaults.stream().forEach(place -> numbers.set(place + 1));
        return numbers.stream().toArray();
    }

    static CallNotes of(BitSet numbers) {
        return new CallNotes(numbers.get(0), numbers.get(1, Math.max(1, numbers.length())));
    }
}
