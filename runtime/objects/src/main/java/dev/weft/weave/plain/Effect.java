package dev.weft.weave.plain;

import java.util.Set;

/**
 * All that a method does, for one whose code is not followed. Besides this, it may read its operands and all that they
 * hold, call the functions among them, and call {@code equals}, {@code toString} and their kin.
 *
 * @param changed the operands that it may change, counted from the receiver if there is one
 */
public record Effect(Gives gives, Set<Integer> changed, Set<Trait> traits) {
    static final Effect OUTSIDE = new Effect(Gives.OUTSIDE, Set.of(), Set.of(Trait.TELLS));

    /** What the result may be. Its <em>elements</em> are what the operands hold, the plain arguments, and the functions' results. */
    public enum Gives {
        /** Something that leads to no operand. */
        VALUE,
        /** One of the elements. */
        ELEMENT,
        /** A new object with the elements, or an operand that it changes. */
        NEW,
        /** The same, but it cannot be changed. */
        FIXED,
        /** A view or a stream, through which the operands may be read and changed later. */
        VIEW,
        /** A view of a map, whose entries are views too. */
        ENTRIES,
        /** A stream of its function's results. */
        MAPPED,
        /** The receiver, or another operand that it changes. */
        RECEIVER,
        /** New containers with the elements, nested to any depth, or one that a function has supplied. */
        COLLECTED,
        /** Anything of the process's, which may also keep the operands. */
        OUTSIDE
    }

    public enum Trait {
        /** It puts the elements into the operands that it changes. */
        STORES,
        /** It calls no method of any operand. */
        INERT,
        /** It gives no operand to another's methods. */
        PRINTS,
        /** The outside may see that it was called. */
        TELLS,
        /** What its elements hold are elements too. */
        FLATTENS,
        /** It fills the containers that its functions supply. */
        FILLS,
        /** It makes a collector whose result may be an element. */
        FINISHES,
        /** It makes a collector that changes what a supplied map already holds. */
        GROUPS,
        /** It changes a map that keeps its entries in order of use. */
        REORDERS,
        /** It makes a stream that changes its generator as it runs. */
        DRAWS,
        /** It makes a view that cannot be changed. */
        SHIELDS,
        /** It may put elements into new containers, which are elements too. */
        NESTS,
        /** It may throw an element. */
        THROWS,
        /** Its elements include shared objects or enum constants that it has looked up. */
        NAMES,
        /** Its parameters of type Object are arrays. */
        ARRAYS,
        /** It runs its function with the monitor of its first operand. */
        LOCKS
    }

    /** For a method of a logging library. */
    static Effect logging(Gives gives) {
        return new Effect(gives, Set.of(), Set.of(Trait.PRINTS, Trait.TELLS));
    }

    public boolean has(Trait trait) {
        return traits.contains(trait);
    }
}
