package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.ScratchCopy.Purpose;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.values.Values;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of {@code Weft.scan}, and the nodes' end of the tools' views. Each object is read into a {@link ScratchCopy}.
 */
final class Scans {
    private static final ClassValue<Boolean> HAS_TRANSIENTS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .anyMatch(field -> Modifier.isTransient(field.getModifiers())
                            && !field.isSynthetic()
                            && !Classes.isJdk(field.getDeclaringClass()));
        }
    };

    private final Threads threads;
    private final Catalog catalog;
    private final Values values;
    private final Messages messages;

    Scans(Threads threads, Catalog catalog, Values values, Messages messages) {
        this.threads = threads;
        this.catalog = catalog;
        this.values = values;
        this.messages = messages;
    }

    // The caller's end

    /** Runs {@code requireAllowed} now and for each result, since the stream may be used elsewhere. */
    <T, R extends @Nullable Object> Stream<R> scan(
            Class<T> type, Predicate<? super T> filter, Function<? super T, R> view, Runnable requireAllowed) {
        requireAllowed.run();
        Out request = new Out();
        values.write(request, new Object[] {filter, view}, "the filter and the view of a scan");
        Iterator<byte[]> results = threads.scan(SharedType.of(type).storedName, request.toBytes());
        threads.expose(); // the scan's own threads do not know what this one has seen
        return StreamSupport.stream(
                new Spliterators.AbstractSpliterator<R>(Long.MAX_VALUE, 0) {
                    @Override
                    public boolean tryAdvance(Consumer<? super R> action) {
                        requireAllowed.run();
                        boolean hasNext = results.hasNext();
                        threads.poll();
                        if (hasNext) {
                            action.accept(decode(results.next()));
                        }
                        return hasNext;
                    }
                },
                false);
    }

    @SuppressWarnings({"unchecked", "NullAway", "TypeParameterUnusedInFormals"
    }) // it is what the view has returned, which may be null
    private <R extends @Nullable Object> R decode(byte[] result) {
        if (Messages.isThrown(result)) {
            throw SharedClasses.rethrow(messages.thrown(result));
        }
        return (R) messages.value(result);
    }

    // The nodes' end

    /** See {@code Invoking.viewer}. */
    @SuppressWarnings("unchecked") // as the caller has written them
    Viewer viewer(String storedName, byte[] request) {
        SharedType type = catalog.typeOf(Ref.of(storedName, ""));
        if (request.length == 0) {
            return (ref, state) -> describe(type, ref, state);
        }
        @Nullable Object[] code = values.read(new In(request));
        Predicate<Object> filter = (Predicate<Object>) Objects.requireNonNull(code[0]);
        Function<Object, ?> view = (Function<Object, ?>) Objects.requireNonNull(code[1]);
        return (ref, state) -> {
            threads.poll();
            try (ScratchCopy scratch = ScratchCopy.blank(type, ref, Purpose.SCAN)) {
                catalog.load(scratch, values, state);
                Object copy = scratch.body();
                boolean mayBeKnown = mayHaveGivenItselfOut(scratch.identity);
                if (!mayBeKnown) {
                    scratch.markPrivate();
                }
                return scratch.<byte @Nullable [], RuntimeException>run(() -> {
                    try {
                        type.callbacks.onLoad(copy);
                        return filter.test(copy)
                                ? messages.returned(view.apply(copy), "the result of a scan's view")
                                : null;
                    } finally {
                        if (mayBeKnown) {
                            freezeParts(scratch.identity);
                        }
                    }
                });
            } catch (Throwable thrown) {
                threads.poll(); // throws if it is the thread that has failed
                return messages.threw(thrown);
            }
        };
    }

    /** Whether the copy's load runs a hook, or the initialiser of a transient field. */
    private static boolean mayHaveGivenItselfOut(Identity copy) {
        return copy.type.callbacks.hasOnLoad()
                || copy.type.hasTransients()
                || Parts.partsNow(copy).stream().anyMatch(part -> HAS_TRANSIENTS.get(part.getClass()));
    }

    /** The load may have put a part of the copy where the real object's was, as in a static. A change to that would be lost. */
    private static void freezeParts(Identity copy) {
        Ref ref = copy.ref;
        Supplier<RefusedError> refusal = () -> new RefusedError(
                "This is a part of a scan's copy of " + ref
                        + ", so the change would not be saved. Have the load hook or the initialiser give statics the shared object itself.");
        Parts.partsNow(copy).forEach(part -> Parts.freezeCopy(part, refusal));
    }

    /** One object that cannot be shown must not keep the others from an export. */
    private byte[] describe(SharedType type, Ref ref, byte[] state) {
        threads.poll();
        String line;
        try (ScratchCopy copy = ScratchCopy.blank(type, ref, Purpose.LOOK)) {
            catalog.load(copy, values, state);
            line = "+" + copy.run(() -> StateJson.of(type.type, ref.key(), copy.body(), state.length));
        } catch (ThreadFailedError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            OutOfMemory.inApplication(e);
            line = "-"
                    + StateJson.ofError(
                            type.type, ref.key(), e instanceof RefusedError ? "" + e.getMessage() : e.toString());
        }
        return line.getBytes(StandardCharsets.UTF_8);
    }
}
