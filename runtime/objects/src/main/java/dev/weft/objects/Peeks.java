package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.model.UnansweredKeys;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.ScratchCopy.Purpose;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.state.Frame;
import dev.weft.values.Values;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.KeyUse;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a load's questions to its keys, such as {@code hashCode}, from a scratch copy of the key's saved state. Loading the
 * key would load its own keys in turn, through the whole network and back to an object that is only half loaded.
 *
 * <p>The copy is read with every call on a shared object cut off. Its collections of such keys are then complete, but cannot be
 * searched. So an answer that may rest on a search for a shared key is thrown away, and the object is loaded after all.
 *
 * <p>Where a load would go too deep, any method is tried on the copy if the caller is hashing or comparing keys. Its answer is
 * thrown away if it has changed the copy.
 */
final class Peeks {
    /** A larger object is rather loaded once, and kept, than read again for each of its neighbours. */
    private static final int LARGE_BYTES = 16 * 1024;

    private static final ScopedValue<Silence> SILENCE = ScopedValue.newInstance();

    /** Thrown in place of a call. */
    private static final class CutOff extends RuntimeException {
        private static final long serialVersionUID = 1;

        CutOff() {
            super("a scratch copy calls no shared object", null, false, false);
        }
    }

    /** The calls that have been cut off. */
    private static final class Silence {
        boolean any;
        boolean anyButKeyMethods;

        /** Those that only check an order leave their collection fit to be searched. */
        boolean anyButForOrder;
    }

    private final Catalog catalog;
    private final Values values;
    private final Messages messages;

    Peeks(Catalog catalog, Values values, Messages messages) {
        this.catalog = catalog;
        this.values = values;
        this.messages = messages;
    }

    /** Comes before each call on a shared object. */
    static void calling(Operation operation) {
        if (SILENCE.isBound()) {
            SILENCE.get().any = true;
            SILENCE.get().anyButKeyMethods |= !Reads.isKeyMethod(operation.member());
            SILENCE.get().anyButForOrder |= KeyUse.current() != KeyUse.ORDER && KeyUse.current() != KeyUse.PROBE;
            throw new CutOff();
        }
        ScratchCopy.calling(operation);
    }

    /** See {@code SharedReferences.withoutCalls}. */
    static <T> @Nullable T withoutCalls(Supplier<@Nullable T> code) {
        Silence silence = new Silence();
        T result = ScopedValue.where(SILENCE, silence).call(code::get);
        return silence.any ? null : result;
    }

    /** See {@code Invoking.peek}. */
    byte @Nullable [] peek(Ref ref, byte[] state, byte[] request, boolean rather) {
        SharedType type = catalog.typeOf(ref);
        In in = new In(request);
        long id = in.i64();
        Operation operation = type.operation(id);
        if (operation != null && !rather && state.length > 0 && type.lendsValues(operation, id)) {
            return null; // only the real object gives back what it has borrowed
        }
        Reads reads = operation == null ? null : Reads.maybeOf(type.type, operation);
        KeyUse use = Messages.keyUse(in);
        if (state.length == 0) {
            if (use == KeyUse.EXISTING && (reads == null || !reads.only() || reads.fields())) {
                return messages.threw(UnansweredKeys.absent(ref));
            }
            return operation != null && reads != null && reads.only() && use != KeyUse.NONE
                    ? peekAbsent(type, ref, operation, reads, in)
                    : null;
        }
        boolean must = rather && use != KeyUse.NONE;
        if (operation == null
                || reads == null
                || !(reads.only() || must)
                || (type.callbacks.hasOnLoad()
                        && (reads.transients() || !(rather || Reads.isKeyMethod(operation.member()))))
                || (state.length >= LARGE_BYTES && Messages.isMigrationProbe(request))
                || (!rather && (state.length >= LARGE_BYTES || type.hasTransients()))) {
            return null;
        }
        Silence reading = new Silence();
        try (ScratchCopy scratch = ScratchCopy.blank(type, ref, Purpose.KEY)) {
            Identity identity = scratch.identity;
            Object copy = scratch.body();
            DeferredOrders unused = new DeferredOrders(true, false); // those of the asking load are not the copy's
            Runnable fill = () -> identity.setHasAddedFields(unused.collect(() -> values.load(copy, state)));
            var _ = scratch.run(() -> {
                ScopedValue.where(SILENCE, reading)
                        .run(() -> CopiedParts.loading(scratch, () -> catalog.loading(copy, fill)));
                return copy;
            });
            scratch.requireNoRefusal();
            // Only a real load saves what it has given an added field.
            if ((identity.hasAddedFields() && !rather) || (reading.anyButKeyMethods && reads.transients())) {
                return null;
            }
            boolean inSilence = reads.searches() && (must ? reading.anyButForOrder : reading.any);
            byte[] before = reads.only() ? null : values.save(copy);
            byte[] reply = use.during(() -> answer(identity, operation, messages.arguments(in), inSilence));
            return before == null || Arrays.equals(before, values.save(copy)) ? reply : null;
        } catch (Throwable e) {
            if ((use == KeyUse.PROBE || use == KeyUse.EXISTING) && UnansweredKeys.isAbsent(e)) {
                return messages.threw(e); // it has met a deleted key
            }
            return null; // the real object meets the same, and knows what to do
        }
    }

    /** Hashing a deleted key must not make it anew. It answers as a new object would, if that takes no code with an effect. */
    private byte @Nullable [] peekAbsent(SharedType type, Ref ref, Operation operation, Reads reads, In in) {
        try (ScratchCopy scratch = new ScratchCopy(type, ref, Purpose.KEY)) {
            Identity identity = scratch.identity;
            if (!reads.fields()) {
                identity.bind(type.blank(identity));
            } else if (Reads.isConstructorInert(type.type) && !type.callbacks.hasOnLoad()) {
                Constructions.construct(identity, new Frame(identity.ref));
            } else {
                return null;
            }
            return KeyUse.SEARCH.during(() -> answer(identity, operation, messages.arguments(in), false));
        } catch (Throwable e) {
            return null; // the real object meets the same, and knows what to do
        }
    }

    /** The method answers for the real object, so it is the asker's code and not the copy's own. */
    private byte @Nullable [] answer(
            Identity identity, Operation operation, @Nullable Object[] arguments, boolean inSilence) throws Throwable {
        Frame frame = new Frame(identity.ref);
        frame.bind(Objects.requireNonNull(identity.body()));
        Silence running = new Silence();
        Object result = inSilence
                ? ScopedValue.where(SILENCE, running).call(() -> operation.run(frame, arguments))
                : operation.run(frame, arguments);
        return running.any ? null : messages.returned(result, operation.resultName);
    }
}
