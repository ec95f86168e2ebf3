package dev.weft.objects;

import dev.weft.jdk.JdkAccess;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Admission;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.Values;
import dev.weft.values.direct.PartialState;
import dev.weft.values.reflect.RawMemory;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** Runs the methods of plain classes as {@linkplain Attempt attempts}, where {@link Invoker} runs them in frames. */
final class BriefCalls {
    /** After so many attempts, a load leaves out the collections that none of them has used. */
    private static final int WHOLE_RUNS = 16;

    /** One method of one class. */
    private static final class Entry extends BriefCall {
        private final BriefCalls calls;
        private final SharedType type;
        private final Operation operation;

        /** The method of another class that has the same ID. */
        private final @Nullable Entry next;

        /** No call of it can do without a thread. An attempt may find that out, and any thread may be late to see it. */
        private boolean needsThread;

        /** The fields that its attempts have used, and how many have shown that. Threads race on both, which at worst loses an attempt. */
        private long usedFields;

        private int wholeRuns;

        /** It has no collection to leave out, or its frames may stay with parts in hand. */
        private boolean loadsWhole;

        Entry(BriefCalls calls, SharedType type, Operation operation, @Nullable Entry next) {
            super(operation.method);
            this.calls = calls;
            this.type = type;
            this.operation = operation;
            this.next = next;
            needsThread = !operation.isMethod()
                    || operation.isLambda
                    || operation.isAtomic
                    || operation.continuation >= 0
                    || type.callbacks.hasOnLoad();
        }

        @Override
        public void run(Attempt attempt) throws Throwable {
            if (attempt.begin()) {
                try {
                    calls.run(this, attempt);
                } finally {
                    attempt.finish();
                    learnFrom(attempt);
                }
            }
        }

        /** A field that was left out was null, so nothing counts that the method has done since it used one. */
        private void learnFrom(Attempt attempt) {
            long used = attempt.usedFields();
            if (attempt.partial() instanceof PartialState partial && (partial.leftOut() & used) != 0) {
                var _ = attempt.giveUp();
            }
            if ((usedFields & used) != used) {
                usedFields |= used;
            }
            if (wholeRuns < WHOLE_RUNS) {
                wholeRuns++;
            }
        }

        @Override
        public @Nullable Draft maybeDraft(Attempt attempt, Encoding encoding) {
            return attempt.partial() instanceof PartialState partial
                    ? partial.maybeDraft(attempt.takeRoom())
                    : super.maybeDraft(attempt, encoding);
        }
    }

    private final Catalog catalog;
    private final Values values;
    private final Bodies bodies;
    private final Messages messages;
    private final Departures departures;

    /** By their operations' IDs. Guarded by the loop lock. */
    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();

    BriefCalls(Catalog catalog, Values values, Bodies bodies, Messages messages, Departures departures) {
        this.catalog = catalog;
        this.values = values;
        this.bodies = bodies;
        this.messages = messages;
        this.departures = departures;

        try {
            MethodHandles.lookup().ensureInitialized(Entry.class); // no class may be loaded under the loop lock
        } catch (IllegalAccessException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Under the loop lock. */
    @Nullable
    BriefCall maybeOf(Ref ref, byte[] request) {
        if (!Messages.isOrdinary(request)) {
            return null;
        }
        long id = Messages.idOf(request);
        byte[] name = ref.bytes();
        Entry first = entries.get(id);
        for (Entry entry = first; entry != null; entry = entry.next) {
            byte[] prefix = entry.type.prefix;
            if (name.length >= prefix.length && RawMemory.matches(name, 0, prefix)) {
                return entry.needsThread ? null : entry;
            }
        }
        SharedType type = catalog.maybeKnown(ref);
        Operation operation = type == null ? null : type.operation(id);
        if (type != null && operation != null && !type.lendsValues(operation, id)) {
            entries.put(id, new Entry(this, type, operation, first));
        }
        return null;
    }

    private void run(Entry entry, Attempt attempt) throws Throwable {
        Attempt.Resumed from = attempt.resumed();
        byte[] passed = from == null ? null : maybePassUnseen(from);
        if (passed != null) {
            attempt.returned(passed);
            attempt.exitMethod();
        } else if (attempt.frame.hasBody() || load(entry, attempt)) {
            runOnBody(entry, attempt);
        }
        attempt.finishTails();
    }

    /** As {@link Dispatch#failsUnseen}: an exception that no handler covers only gets the frame's lines, and needs no body. */
    private static byte @Nullable [] maybePassUnseen(Attempt.Resumed from) {
        UnwindingSites.Site site = (UnwindingSites.Site) from.site();
        byte[] asCaller = site.asCaller();
        return asCaller == null || site.isGuarded() ? null : Messages.maybePassOn(asCaller, from.reply());
    }

    private void runOnBody(Entry entry, Attempt attempt) throws Throwable {
        Frame frame = attempt.frame;
        Identity identity = Identity.require(frame.body());
        Operation operation = entry.operation;
        Admission.calling(identity, operation, false);
        @Nullable Object[] arguments = prepare(attempt, operation);
        if (!identity.isPlain()) {
            return;
        }
        identity.entered(frame);
        Object result = null;
        Exception thrown = null;
        try {
            result = frame.isRewinding() ? operation.rewindOn(frame.body()) : operation.run(frame, arguments);
        } catch (PassingException passing) {
            attempt.returned(passing.reply);
        } catch (Exception e) {
            thrown = e; // an error may be the runtime's own, and so loses the attempt
        }
        identity.left();
        if (frame.isRewinding() || attempt.isOver()) {
            throw attempt.giveUp();
        }
        if (frame.isUnwinding()) {
            frame.endUnwinding();
            if (!departures.end(attempt)) {
                stay(entry, attempt);
            }
        } else {
            if (thrown != null) {
                attempt.returned(messages.threw(thrown, () -> {
                    var _ = attempt.giveUp();
                }));
            } else if (!attempt.hasReturned()) {
                attempt.returned(messages.returned(result, operation.resultName));
            }
            attempt.exitMethod();
        }
        if (!identity.isPlain() || (entry.type.hasTransients() && identity.retention() != Retention.NOT_AT_ALL)) {
            throw attempt.giveUp();
        }
    }

    /** Readies the frame for its stretch, and gives the method's arguments if that begins it. */
    private @Nullable Object[] prepare(Attempt attempt, Operation operation) {
        Frame frame = attempt.frame;
        Attempt.Resumed from = attempt.resumed();
        if (from != null) {
            SavedLocals locals = LocalCopies.maybeCopy(from.locals(), frame, from.frame());
            if (locals == null) {
                throw attempt.giveUp();
            }
            frame.beginAsUnwound(operation, from.path(), from.site(), locals);
            frame.beginRewinding();
            return Messages.NO_ARGUMENTS;
        }
        @Nullable Object[] arguments = messages.arguments(attempt.request());
        frame.setCode(operation);
        frame.offerPath(FramePath.FIRST_PATH, operation.key);
        if (operation.isSynchronized) {
            attempt.enterMethod();
        }
        return arguments;
    }

    /** A frame that stays needs a whole body. If its variables may lead into the one that it has, its method gets whole ones from now on. */
    private void stay(Entry entry, Attempt attempt) {
        boolean areApart = LocalCopies.areApart(attempt.frame);
        attempt.unwound(areApart);
        if (attempt.partial() == null) {
            return;
        }
        byte[] released = attempt.releasedState();
        byte[] live = areApart ? attempt.liveState() : null;
        Object body = live == null ? null : bodies.maybeLoadAhead(attempt.ref(), live, attempt.frame::bind);
        if (body == null || !Identity.require(body).isPlain()) {

            entry.loadsWhole = true;
            throw attempt.giveUp();
        }
        if (attempt.draft() != null) {
            attempt.released(() -> released); // the last one's table is of the other body
        }
    }

    private boolean load(Entry entry, Attempt attempt) {
        if (entry.type.maybeAdmission() == null) {
            entry.needsThread = true;
            return false;
        }
        Object body = bodies.maybeBlankAhead(entry.type, attempt.ref(), attempt.frame::bind);
        if (body == null) {
            return false;
        }
        PartialState partial = attempt.keepsBody() || entry.loadsWhole || entry.wholeRuns < WHOLE_RUNS
                ? null
                : values.maybeLoadOnly(body, attempt.state(), entry.usedFields);
        if (partial == null) {
            return values.loadIfPlain(body, attempt.state());
        }
        entry.loadsWhole |= partial.leftOut() == 0;
        attempt.setPartial(partial);
        return true;
    }
}
