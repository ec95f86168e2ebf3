package dev.weft.objects;

import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Timers;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.barrier.Stores;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.Callbacks;
import dev.weft.spi.SharedClasses;
import dev.weft.spi.TimerOwner;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.timers.WakeUpKey;
import dev.weft.values.object.UnmadeFields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Binds {@link Timers} to their object's body. Firing is a call like that of a synchronized method, so it finds the object
 * wherever it is, and is saved or undone as any hold is.
 */
final class TimerCalls {
    /** The request's ID. It is no {@link Operation}'s, since {@link Ref#hash} never gives 0. */
    static final long FIRE = 0;

    private final Threads threads;
    private final Messages messages;

    /** For each object whose last firing from this node has not been saved, the timer whose method it called. No undoing takes that back. */
    private final Map<Ref, String> called = new ConcurrentHashMap<>();

    TimerCalls(Threads threads, Messages messages) {
        this.threads = threads;
        this.messages = messages;
    }

    /** See {@link dev.weft.spi.Backend#ownerOf}. */
    TimerOwner ownerOf(Timers timers) {
        ScratchCopy copy = ScratchCopy.current();
        if (copy != null) {
            return new OwnerOfCopy(copy.body(), timers);
        }
        Frame frame = threads.frame();
        if (frame == null || !frame.hasBody()) {
            throw TimerOwner.notOwned();
        }
        Callbacks callbacks = Callbacks.of(frame.body().getClass());
        callbacks.refuseTransientTimers();
        if (!timers.equals(callbacks.timersOf(frame.body()))) {
            throw TimerOwner.notOwned();
        }
        if (!threads.holds(frame.ref()) && !Identity.require(frame.body()).isConstructing()) {
            throw TimerOwner.notHeld(frame.body());
        }
        return new Owner(frame, timers, true);
    }

    /** The caller's side. An object that has been deleted has no timers, and is not made again. */
    Fired fire(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
        Fired fired = visit(object, wakeUps, failedBefore);
        called.remove(object);
        return fired;
    }

    private Fired visit(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
        Out request = new Out().i64(FIRE).bool(failedBefore);
        wakeUps.forEach(wakeUp -> WakeUpKey.write(wakeUp, request));
        while (true) {
            byte[] reply = threads.callExisting(object, request.toBytes());
            if (reply.length == 0) {
                return Fired.NOTHING;
            }
            if (Messages.isThrown(reply)) {
                throw SharedClasses.rethrow(messages.thrown(reply));
            }
            Object outcome = Objects.requireNonNull(messages.value(reply));
            if (!(outcome instanceof String earlierFiring)) {
                return fired((Object[]) outcome);
            }
            awaitEnd(ThreadId.parse(earlierFiring));
        }
    }

    /** As {@link #fire}, in one transaction. If the timer's method throws, all of that is undone, and a second call puts the timer off. */
    Fired fireAtomically(Ref object, List<WakeUp> wakeUps) {
        try {
            Fired committed = threads.atomically(() -> {
                Fired fired = visit(object, wakeUps, false);
                if (fired.thrown() != null) {
                    throw new ExecutionException(fired.thrown());
                }
                return fired;
            });
            called.remove(object);
            return committed;
        } catch (ExecutionException e) {
            Fired putOff = fire(object, wakeUps, true);
            return new Fired(putOff.timer(), putOff.failures(), e.getCause(), putOff.usedUp());
        }
    }

    private void awaitEnd(ThreadId firing) {
        try {
            threads.join(firing, Long.MAX_VALUE);
        } catch (InterruptedException | TimeoutException | RefusedError _) {
            // The object says again whether that firing goes on.
        }
    }

    private Fired fired(@Nullable Object[] parts) {
        return new Fired(
                (String) parts[0],
                (Integer) Objects.requireNonNull(parts[1]),
                parts[2] instanceof byte[] thrown ? messages.thrown(thrown) : null,
                Boolean.TRUE.equals(parts[3]));
    }

    /** The owner's side, which holds the monitor. It reads what follows the request's ID. */
    byte[] serve(Frame frame, In request) {
        frame.setMethod(Identity.require(frame.body()).type.timerMethod);
        ThreadId earlier = earlierFiring(frame);
        if (earlier != null) {
            return messages.returned(earlier.toString(), "a timer's outcome");
        }
        boolean failedBefore = request.bool();
        List<WakeUp> wakeUps = new ArrayList<>();
        while (request.remaining() > 0) {
            wakeUps.add(WakeUpKey.readWakeUp(request));
        }
        Fired fired = fireIn(frame, wakeUps, failedBefore);
        refuseLateChanges(frame);
        // An exception that cannot travel must not undo the hold, as a refused result would.
        byte[] thrown = fired.thrown() == null ? null : messages.threw(fired.thrown());
        return messages.returned(
                new @Nullable Object[] {fired.timer(), fired.failures(), thrown, fired.usedUp()}, "a timer's outcome");
    }

    /** A firing goes on to change the timers itself, so they count only if its method has set one. */
    private static void refuseLateChanges(Frame firing) {
        if (Identity.require(firing.body()).deletion() instanceof DeletedBody deleted) {
            deleted.refuseChanges(firing, deleted.hasSetATimer ? Frame.ALL_FIELDS : ~timersField(firing));
        }
    }

    private static long timersField(Frame frame) {
        return 1L
                << SharedType.bit(Objects.requireNonNull(
                        Callbacks.of(frame.body().getClass()).timersField()));
    }

    /**
     * A method that waits has left the monitor, and its timer is still set. Its shard may have moved on meanwhile, to a primary
     * that knows nothing of it.
     */
    private static @Nullable ThreadId earlierFiring(Frame firing) {
        try (var _ = firing.segment.loop().lock()) {
            return firing.resident.frames.all().stream()
                    .filter(other ->
                            other != firing && !other.isDead() && Objects.equals(other.method(), firing.method()))
                    .map(other -> other.segment.id)
                    .findAny()
                    .orElse(null);
        }
    }

    private Fired fireIn(Frame frame, List<WakeUp> wakeUps, boolean failedBefore) {
        Object body = frame.body();
        Callbacks callbacks = Callbacks.of(body.getClass());
        if (callbacks.timersField() == null) {
            // The state still carries the timers, for a version of the class that has the field.
            throw new RefusedError(body.getClass().getName() + " no longer has a field of type Timers. Put it back, or"
                    + " declare it transient to drop the timers");
        }
        UnmadeFields.requireSetFor(body, OnTimer.class);
        Timers timers = callbacks.timersOf(body);
        return timers == null ? Fired.NOTHING : new Owner(frame, timers, false).fire(body, wakeUps, failedBefore);
    }

    /** The load hook of a scan's copy may set timers. They never fire. */
    private final class OwnerOfCopy extends TimerOwner {
        OwnerOfCopy(Object copy, Timers timers) {
            super(copy.getClass(), timers);
        }

        @Override
        protected long nowMillis() {
            return threads.timerMillis();
        }

        @Override
        protected void keep(WakeUp wakeUp) {}

        @Override
        protected void change(Runnable store) {
            store.run();
        }
    }

    private final class Owner extends TimerOwner {
        private final Frame frame;
        private final Timers timers;

        /** Whether it serves the application's code, and not a firing. */
        private final boolean isForMethod;

        Owner(Frame frame, Timers timers, boolean isForMethod) {
            super(frame.body().getClass(), timers);
            this.isForMethod = isForMethod;
            this.frame = frame;
            this.timers = timers;
        }

        @Override
        protected long nowMillis() {
            return threads.timerMillis();
        }

        @Override
        protected void calling(String timer) {
            if (isFiredFromHere()) {
                called.put(frame.ref(), timer);
            }
        }

        @Override
        protected boolean mayHaveBeenCalled(String timer) {
            return !isFiredFromHere() || timer.equals(called.get(frame.ref()));
        }

        /** Not while the object is on loan, and then nothing here would learn that its firing is saved. */
        private boolean isFiredFromHere() {
            return frame.segment.lifetime() != null;
        }

        @Override
        protected void keep(WakeUp wakeUp) {
            threads.keepWakeUp(new WakeUpKey(frame.ref(), wakeUp));
        }

        @Override
        protected void change(Runnable store) {
            if (isForMethod && Identity.require(frame.body()).deletion() instanceof DeletedBody deleted) {
                int before = timers.names().size();
                changePart(store);
                deleted.hasSetATimer |= timers.names().size() >= before; // only a cancel makes them fewer
            } else {
                changePart(store);
            }
        }

        /** The API is not woven, so this does what woven code does around a store into a part. */
        private void changePart(Runnable store) {
            frame.reach(timersField(frame));
            if (WriteBarrier.isOn()) {
                Stores.before(timers);
            }
            store.run();
            if (WriteBarrier.isOnNow()) {
                Stores.after(timers);
            }
        }
    }
}
