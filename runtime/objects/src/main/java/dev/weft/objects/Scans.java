package dev.weft.objects;

import dev.weft.Feed;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.ScratchCopy.Purpose;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.ObjectViews;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.RefusedCursorException;
import dev.weft.thread.api.Threads;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.values.Values;
import dev.weft.values.object.DrawnFields;
import dev.weft.values.object.UnmadeFields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of {@code Weft.scan} and {@code Weft.changes}, and the nodes' end of the tools' views. Each object is read into a {@link ScratchCopy}.
 */
final class Scans {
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

    /** A feed's request is a scan's with no filter. */
    <T, R extends @Nullable Object> Feed<R> changes(
            Class<T> type, Function<? super T, R> view, @Nullable String cursor, Runnable requireAllowed) {
        requireAllowed.run();
        Out request = new Out();
        values.write(request, new @Nullable Object[] {null, view}, "the view of a feed");
        try {
            ChangeStream changes = threads.changes(SharedType.of(type).storedName, request.toBytes(), cursor);
            return new ViewedFeed<>(threads, changes, this::decode, requireAllowed);
        } catch (RefusedCursorException e) {
            throw new RefusedError("" + e.getMessage());
        }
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
        long mostChars = ObjectViews.mostCharsOf(request);
        if (mostChars > 0) {
            return new Describer(type, mostChars);
        }
        @Nullable Object[] code = values.read(new In(request));
        Predicate<Object> filter = (Predicate<Object>) code[0];
        Function<Object, ?> view = (Function<Object, ?>) Objects.requireNonNull(code[1]);
        Function<Object, byte @Nullable []> look = copy -> filter == null || filter.test(copy)
                ? messages.returned(view.apply(copy), "the result of a scan's view")
                : null;
        return (ref, state) -> {
            threads.poll();
            try (ScratchCopy scratch = ScratchCopy.blank(type, ref, Purpose.SCAN)) {
                DrawnFields drawn = load(scratch, state);
                byte[] result = show(scratch, look);
                // Two results differ also if the code reads the clock itself.
                if (!drawn.isEmpty()
                        && !givesTheSameWithoutThem(type, ref, state, look, result)
                        && (type.callbacks.hasOnLoad()
                                || type.hasTransients()
                                || (filter != null && !drawn.areUnreadBy(filter, scratch.body()))
                                || !drawn.areUnreadBy(view, scratch.body()))) {
                    UnmadeFields.requireAllSet(scratch.body());
                    throw new RefusedError(
                            "The scan of " + ref + " uses " + String.join(" or ", drawn.names())
                                    + ", which is new and has no saved value yet. Call one of the object's methods first, which saves its new fields.");
                }
                return result;
            } catch (Throwable thrown) {
                threads.poll(); // throws if it is the thread that has failed
                return messages.threw(thrown);
            }
        };
    }

    private DrawnFields load(ScratchCopy scratch, byte[] state) {
        return DrawnFields.during(() -> catalog.load(scratch, values, state));
    }

    /** Whether the result owes nothing to {@link DrawnFields}, as a second copy with other values in them shows. */
    private boolean givesTheSameWithoutThem(
            SharedType type,
            Ref ref,
            byte[] state,
            Function<Object, byte @Nullable []> look,
            byte @Nullable [] result) {
        try (ScratchCopy other = ScratchCopy.blank(type, ref, Purpose.SCAN)) {
            load(other, state).spoil();
            return Arrays.equals(result, show(other, look));
        } catch (RuntimeException _) {
            return false;
        }
    }

    /** Runs the load hook, the filter and the view. */
    private byte @Nullable [] show(ScratchCopy scratch, Function<Object, byte @Nullable []> look) {
        boolean mayBeKnown =
                scratch.identity.type.callbacks.hasOnLoad() || CopiedParts.anyHasTransients(scratch.identity);
        if (!mayBeKnown) {
            scratch.markPrivate(
                    () -> catalog.save(scratch, values), () -> CopiedParts.freeze(scratch.identity, "a scan's"));
        }
        return scratch.<byte @Nullable [], RuntimeException>run(() -> {
            try {
                scratch.identity.type.callbacks.onLoad(scratch.body());
                return look.apply(scratch.body());
            } finally {
                if (mayBeKnown) {
                    CopiedParts.freeze(scratch.identity, "a scan's");
                }
            }
        });
    }

    /** Gives the tools' lines. */
    private final class Describer implements Viewer {
        private final SharedType type;
        private final long mostChars;

        Describer(SharedType type, long mostChars) {
            this.type = type;
            this.mostChars = mostChars;
        }

        @Override
        public byte[] view(Ref ref, byte[] state) {
            return describe(type, ref, state, mostChars);
        }

        @Override
        public byte[] viewOfDeletion(Ref ref) {
            return ("+" + StateJson.ofDeletion(type.type, ref.key())).getBytes(StandardCharsets.UTF_8);
        }
    }

    /** One object that cannot be shown must not keep the others from an export. */
    private byte[] describe(SharedType type, Ref ref, byte[] state, long mostChars) {
        threads.poll();
        String line;
        try (ScratchCopy copy = ScratchCopy.blank(type, ref, Purpose.LOOK)) {
            DrawnFields drawn = load(copy, state);
            long most = Math.min(mostChars, StateJson.mostChars(state.length));
            line = "+" + copy.run(() -> StateJson.of(type.type, ref.key(), copy.body(), drawn, most));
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
