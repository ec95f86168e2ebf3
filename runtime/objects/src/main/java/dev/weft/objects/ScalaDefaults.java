package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.state.Frame;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scala's caller gets each default argument from a getter of the object, and then passes it. If that has parts of the object, the
 * method must not work on their copies.
 *
 * <p>The owner calls the getter again if neither it nor a later one has an effect. Any other such default is lent, so that a change comes back to the
 * caller's {@linkplain GuardedResults guarded} copy and is refused. So is a default that Kotlin must work out in the caller.
 */
public final class ScalaDefaults {
    /** The test says of a method and a place among its arguments whether the copy is their default. */
    private record Source(Ref object, BiPredicate<Operation, Integer> isDefaultOf) {}

    /** The results of those getters that had parts in them. */
    private static final WeakIdentityMap<Source> SOURCES = new WeakIdentityMap<>();

    private ScalaDefaults() {}

    /** The object's getter has given the caller this copy, which has parts in it. */
    static void gotten(Object copy, Ref object, Operation getter) {
        SOURCES.put(copy, new Source(object, getter::isDefaultOf));
    }

    /** Kotlin's stub for the method of this name has worked this default out in the caller. */
    public static void gottenByKotlin(@Nullable Object copy, Ref object, String method) {
        if (copy != null && !Immutables.isAtom(copy)) {
            SOURCES.put(copy, new Source(object, (operation, _) -> operation.name.endsWith("." + method)));
        }
    }

    /** The places of such copies among the call's arguments, or null for none. */
    static @Nullable BitSet maybeAmong(Ref target, Operation operation, @Nullable Object[] arguments) {
        BitSet places = null;
        for (int place = 0; !SOURCES.isEmpty() && place < arguments.length; place++) {
            Object argument = arguments[place];
            Source source = argument == null ? null : SOURCES.get(argument);
            if (source != null && source.object.equals(target) && source.isDefaultOf.test(operation, place)) {
                places = places == null ? new BitSet() : places;
                places.set(place);
            }
        }
        return places;
    }

    /** On the owner: the arguments, with the originals of those defaults that can be had again. */
    static @Nullable Object[] arguments(
            Messages messages, Frame frame, Identity identity, Operation operation, BorrowedValues borrowed)
            throws Throwable {
        BitSet places = borrowed.notes().defaults();
        @Nullable
        Object[] arguments =
                places.isEmpty() ? borrowed.values() : borrowed.values().clone();
        for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
            Operation getter = identity.type.maybeDefaultOf(operation, place);
            if (getter != null && onlyRead(identity, operation, place, arguments.length)) {
                Object original = getter.run(frame, Messages.NO_ARGUMENTS);
                // A later argument, or another thread, may have changed what the getter gives.
                if (Arrays.equals(
                        messages.returned(original, getter.resultName),
                        messages.returned(arguments[place], getter.resultName))) {
                    arguments[place] = original;
                }
            }
        }
        return arguments;
    }

    /** Whether the getters for those places have no effect. A later one runs between this one and the call. */
    private static boolean onlyRead(Identity identity, Operation operation, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(place -> identity.type.maybeDefaultOf(operation, place))
                .filter(Objects::nonNull)
                .map(getter -> Reads.maybeOf(identity.type.type, getter))
                .allMatch(reads -> reads != null && reads.only());
    }
}
