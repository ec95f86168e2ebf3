package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.values.Values;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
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
 * Both ends of {@code Weft.scan}, and the nodes' end of the tools' views. Each object is read into a scratch copy, which is a plain object for
 * ever: its methods run in place, on any thread, and its monitor is the JVM's.
 */
final class Scans {
    /** The copy that the application's code is looking at. */
    private static final ScopedValue<Object> COPY = ScopedValue.newInstance();

    /** It spares every call a look at {@link #COPY} until this process has served a scan. */
    private static volatile boolean any;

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

    /** Null unless the calling code is a scan's hook, filter or view. */
    static @Nullable Object currentCopy() {
        return any && COPY.isBound() ? COPY.get() : null;
    }

    /** Comes before each use of a shared object. */
    static void refuse(String verb, Object target) {
        Object copy = currentCopy();
        if (copy != null) {
            throw new RefusedError("The scan of " + Identity.require(copy).ref + " " + verb + " " + target
                    + " in its filter, its view or the load hook, which see only a copy of that one object."
                    + " Have the view return what is needed, and use other objects in the stream.");
        }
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
        any = true;
        return (ref, state) -> {
            threads.poll();
            try {
                Object copy = load(type, ref, state);
                return ScopedValue.where(COPY, copy).call(() -> {
                    type.callbacks.onLoad(copy);
                    return filter.test(copy)
                            ? messages.returned(view.apply(copy), "the result of a scan's view")
                            : null;
                });
            } catch (Throwable thrown) {
                threads.poll(); // throws if it is the thread that has failed
                return messages.threw(thrown);
            }
        };
    }

    /** One object that cannot be shown must not keep the others from an export. */
    private byte[] describe(SharedType type, Ref ref, byte[] state) {
        threads.poll();
        String line;
        try {
            line = "+" + StateJson.of(type.type, ref.key(), load(type, ref, state), state.length);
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

    private Object load(SharedType type, Ref ref, byte[] state) {
        Identity identity = new Identity(type, ref);
        Object copy = type.blank(identity);
        identity.bind(copy);
        identity.markScratch();
        if (!values.loadIfPlain(copy, state)) {
            DeferredOrders unchecked = new DeferredOrders(false, type.callbacks.hasOnLoad());
            StateUpgrades.loadWithProbesOnly(
                    "a look at saved states does not do. Call a method of " + ref
                            + " first, which saves its new fields.",
                    () -> catalog.loading(copy, () -> unchecked.collect(() -> values.load(copy, state))));
        }
        identity.setLoader(Thread.currentThread());
        return copy;
    }
}
