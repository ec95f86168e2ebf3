package dev.weft.console;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.claims.Claim;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.SavedStates;
import dev.weft.thread.api.Submitting.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs calls for HTTP clients, each at most once.
 *
 * <p>A start begins a logical thread, which first takes the {@link Claim} of its key, and runs the method only if it
 * won. It then settles the claim with the outcome. All that a gateway knows is in claims, so a retry may reach any
 * gateway. A thread dies with its gateway; whoever next reads its claim settles that as failed, and it is not run again.
 * A durable call has a claim too, but all else of it is in its submission; see {@link DurableCalls}.
 */
final class Gateway {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final Duration THREAD_LIMIT = Duration.ofSeconds(10);
    private static final Duration KEPT_FOR = Duration.ofHours(24);
    private static final Duration SWEEP_EVERY = Duration.ofHours(1);
    private static final Duration LONGEST_RUN = Duration.ofSeconds(60);
    private static final Duration SETTLE_EVERY = Duration.ofSeconds(1);
    private static final int MAX_RUNNING = 50_000;

    private final MemberOptions options;
    private final Class<? extends Claim> claims;
    private final Room room = new Room(MAX_RUNNING, Runtime.getRuntime().maxMemory() / 8);
    private final UnsavedOutcomes unsaved =
            new UnsavedOutcomes(Runtime.getRuntime().maxMemory() / 32, Path.of(System.getProperty("java.io.tmpdir")));
    private final Turns turns = new Turns();
    private final DurableCalls durable;

    final ClusterClient client;

    /** A claimed key. The outcome is null until it is settled. */
    private record Entry(
            String request, String thread, @Nullable String outcome) {
        static @Nullable Entry of(List<String> fields) {
            return fields.isEmpty()
                    ? null
                    : new Entry(fields.get(0), fields.get(1), fields.get(2).isEmpty() ? null : fields.get(2));
        }

        boolean isDurable() {
            return thread.equals(Claim.DURABLE);
        }
    }

    Gateway(MemberOptions options) {
        this.options = options;
        client = new ClusterClient(
                options,
                () -> Thread.ofPlatform().name("claim-sweeper").daemon().start(this::sweepForEver));
        durable = new DurableCalls(client, options.app().loader());
        try {
            claims = Class.forName(Claim.CLASS, false, options.app().loader()).asSubclass(Claim.class);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("the application's loader always has " + Claim.CLASS, e);
        }
    }

    /** The call's thread begins with the context, which is in the form of the W3C's headers. */
    Response start(String key, byte[] body, Map<String, String> context, Duration wait) throws InterruptedException {
        Claim claim = claim(key);
        String digest = Invocation.digest(body);
        // A retry gets the first call's state whatever has changed since, so nothing else is looked at before the
        // claim.
        Entry entry = find(key, claim);
        Status status = entry != null && entry.isDurable() && entry.request().equals(digest)
                ? durable.find(key, digest).orElse(null)
                : null;
        if (entry == null || (entry.isDurable() && entry.request().equals(digest) && status == null)) {
            try {
                Invocation asked = Invocation.parse(body, options.app().loader());
                if (asked.isDurable()) {
                    return durable.describe(key, submit(key, claim, digest, asked, body, context), wait);
                }
                entry = startClaiming(key, claim, digest, asked, body, context);
            } catch (HttpError refusal) {
                entry = refusal.status == 503
                        ? null
                        : find(key, claim); // a first call beside this one may be the cause
                if (entry == null || entry.isDurable()) {
                    throw refusal;
                }
            }
        }
        requireSame(entry, digest);
        return status != null ? durable.describe(key, status, wait) : describe(key, follow(claim, entry, wait));
    }

    private static void requireSame(Entry entry, String digest) {
        if (!entry.request().equals(digest)) {
            throw new HttpError(409, "that Idempotency-Key was used for another request; give each call its own");
        }
    }

    private Status submit(
            String key, Claim claim, String digest, Invocation asked, byte[] body, Map<String, String> context)
            throws InterruptedException {
        durable.requireFree(key, digest);
        Room.Place place = admit(asked);
        ContextCarrier.Scope caller = client.require().attach(context);
        try {
            Invocation call = asked.withArguments(body);
            requireSame(
                    Objects.requireNonNull(Entry.of(claim.claimForSubmission(digest, System.currentTimeMillis()))),
                    digest);
            return durable.submit(key, digest, call);
        } finally {
            caller.close();
            place.giveUpIfUnused();
        }
    }

    /** A console may have died between the claim and the submission. */
    private Status submitted(String key, Entry entry) throws InterruptedException {
        return durable.find(key, entry.request()).orElseThrow(() -> noSuchCall(key));
    }

    Response get(String key, Duration wait) throws InterruptedException {
        Claim claim = claim(key);
        Entry entry = existing(key, claim);
        return entry.isDurable()
                ? durable.describe(key, submitted(key, entry), wait)
                : describe(key, follow(claim, entry, wait));
    }

    Response cancel(String key, Duration wait) throws InterruptedException {
        Claim claim = claim(key);
        Entry entry = existing(key, claim);
        if (entry.isDurable()) {
            return durable.describe(key, durable.cancel(key, submitted(key, entry)), wait);
        }
        if (entry.outcome() == null) {
            Weft.thread(entry.thread()).cancel();
        }
        return describe(key, follow(claim, entry, wait));
    }

    /** Why no call can run here, if that is known. */
    Optional<String> trouble() {
        return client.trouble();
    }

    /** Runs a call with no key, and waits for its end. Nothing is stored, so nobody can ask for it again. */
    Response run(byte[] body, Map<String, String> context) throws InterruptedException {
        Member member = client.require();
        Invocation asked = Invocation.parse(body, options.app().loader()).limitedTo(LONGEST_RUN);
        if (asked.isDurable()) {
            throw new HttpError(400, "a durable call needs a key; start it with /v1/calls");
        }
        Room.Place place = admit(asked);
        try {
            Invocation call = asked.withArguments(body);
            ContextCarrier.Scope caller = member.attach(context);
            LogicalThread<String> thread;
            try {
                thread = Weft.start(call.name(), () -> outcomeOf(call));
            } finally {
                caller.close();
            }
            return Response.text(200, "application/json", awaitOutcome(thread) + "\n");
        } finally {
            place.giveUpIfUnused();
        }
    }

    private static String awaitOutcome(LogicalThread<String> thread) throws InterruptedException {
        try {
            return thread.join();
        } catch (ExecutionException e) {
            return Outcomes.failed(
                    String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
        }
    }

    private Room.Place admit(Invocation asked) {
        if (asked.lacksItsObject()) {
            throw new HttpError(404, "there is no " + asked.objectName() + "; check the key");
        }
        Room.Place place = room.take(asked.weight());
        if (place == null) {
            throw new HttpError(429, "this console runs as many calls as it has room for; try again later");
        }
        return place;
    }

    private Entry startClaiming(
            String key, Claim claim, String digest, Invocation asked, byte[] body, Map<String, String> context)
            throws InterruptedException {
        Room.Place place = admit(asked);
        CompletableFuture<Entry> claimed = new CompletableFuture<>();
        try {
            Invocation call = asked.withArguments(body);
            ContextCarrier.Scope caller = client.require().attach(context);
            try {
                Weft.start(call.name() + " (" + key + ")", () -> {
                    place.use(() -> {
                        try {
                            claimAndRun(claim, digest, call, claimed);
                        } catch (RuntimeException | Error e) {
                            claimed.completeExceptionally(e);
                            throw e;
                        }
                    });
                    return null;
                });
            } finally {
                caller.close();
            }
            return awaitClaim(claimed);
        } finally {
            place.giveUpIfUnused();
        }
    }

    private void claimAndRun(Claim claim, String digest, Invocation call, CompletableFuture<Entry> claimed) {
        String self = Weft.currentThread().id();
        Entry entry = Objects.requireNonNull(Entry.of(Weft.uncancellable(() -> claim.claim(digest, self))));
        claimed.complete(entry);
        if (entry.thread().equals(self)) {
            unsaved.keep(outcomeOf(call)).saveWith(outcome -> settle(claim, self, outcome));
        }
    }

    /** A full memory may refuse the outcome. The method has run, so the call goes on running until there is room. */
    private static void settle(Claim claim, String self, String outcome) {
        for (int tries = 0; ; tries++) {
            try {
                Weft.uncancellable(() -> claim.settle(self, outcome, System.currentTimeMillis()));
                return;
            } catch (RefusedError e) {
                if (tries == 0) {
                    LOG.warn("The outcome of call {} waits to be saved: {}", Weft.keyOf(claim), e.getMessage());
                }
            }
            try {
                Thread.sleep(SETTLE_EVERY);
            } catch (InterruptedException _) {
                // It is too late to cancel the call.
            }
        }
    }

    private static String outcomeOf(Invocation call) {
        Object result;
        try {
            if (Thread.interrupted()) {
                throw new InterruptedException("cancelled before it began");
            }
            result = call.run();
        } catch (Throwable thrown) {
            return Outcomes.threw(thrown);
        }
        return Outcomes.returned(result, call.target().resultType());
    }

    /** A thread that dies before its first instruction never says so, hence the limit. */
    private static Entry awaitClaim(CompletableFuture<Entry> claimed) throws InterruptedException {
        try {
            return claimed.get(THREAD_LIMIT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new HttpError(
                    503,
                    "it is not known whether the call was accepted (" + e.getMessage()
                            + "); send it again with the same Idempotency-Key",
                    e);
        }
    }

    /** Waits that long for the claim's thread to end, and settles the claim if the thread ended without doing so. */
    private Entry follow(Claim claim, Entry entry, Duration wait) throws InterruptedException {
        if (entry.outcome() != null) {
            return entry;
        }
        LogicalThread<?> thread = Weft.thread(entry.thread());
        String why = "thread " + entry.thread() + " ended, and its outcome was not saved";
        try {
            // A join of no time would end before another process could answer.
            if (wait.isZero() && thread.isAlive()) {
                return entry;
            }
            thread.join(wait.isZero() ? THREAD_LIMIT : wait);
        } catch (TimeoutException _) {
            return entry;
        } catch (ExecutionException e) {
            why = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
        } catch (RefusedError forgotten) {
            LOG.debug("Thread {} ended long ago", entry.thread(), forgotten);
        }
        String failure = Outcomes.failed(why);
        Entry settled = inTurn(claim, () -> claim.settle(entry.thread(), failure, System.currentTimeMillis()));
        return Objects.requireNonNullElse(settled, entry);
    }

    private static Response describe(String key, Entry entry) {
        String outcome = entry.outcome();
        String call = Outcomes.ofCall(key, entry.thread(), outcome == null ? Outcomes.running() : outcome);
        return Response.text(outcome == null ? 202 : 200, "application/json", call + "\n");
    }

    /** Makes no claim. */
    private @Nullable Entry find(String key, Claim claim) {
        return Weft.exists(claims, key) ? inTurn(claim, claim::read) : null;
    }

    /** A call's readers all wake at its end, and its node would make a copy of the outcome for each at once. */
    private @Nullable Entry inTurn(Claim claim, Supplier<List<String>> fetch) {
        return Entry.of(turns.take(Weft.keyOf(claim), fetch));
    }

    private Entry existing(String key, Claim claim) {
        Entry entry = find(key, claim);
        if (entry == null) {
            throw noSuchCall(key);
        }
        return entry;
    }

    private static HttpError noSuchCall(String key) {
        return new HttpError(404, "there is no call " + key + ": it was never accepted, or ended over a day ago");
    }

    private Claim claim(String key) throws InterruptedException {
        if (!key.matches("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}")) {
            throw new HttpError(
                    400,
                    "an idempotency key has up to 128 letters, digits and . _ : - and starts with a"
                            + " letter or digit");
        }
        client.require();
        return Weft.get(claims, key);
    }

    private void sweepForEver() {
        try {
            for (Thread.sleep(Duration.ofMinutes(1)); ; Thread.sleep(SWEEP_EVERY)) {
                try {
                    sweep(System.currentTimeMillis() - KEPT_FOR.toMillis());
                } catch (ThreadFailedError | RefusedError | HttpError e) {
                    LOG.warn("Old calls will be forgotten in an hour, not now: {}", e.getMessage());
                }
            }
        } catch (InterruptedException e) {
            LOG.warn("Old calls are no longer forgotten, because this thread was interrupted", e);
        }
    }

    /** A day's keys do not fit the heap. A page that fails does not keep the later ones. */
    private void sweep(long beforeMillis) throws InterruptedException {
        SavedStates saved = new SavedStates(client.require().threads());
        int failures = 0;
        for (int page = 0, pages = saved.pagesOfKeys(); page < pages; page++) {
            try {
                expire(saved.keys(Claim.CLASS, page), beforeMillis);
            } catch (ThreadFailedError | RefusedError e) {
                if (failures++ == 0) {
                    LOG.warn("Some old calls will be forgotten in an hour, not now: {}", e.getMessage());
                }
            }
        }
    }

    private void expire(List<String> keys, long beforeMillis) throws InterruptedException {
        for (String key : keys) {
            Claim claim = Weft.get(claims, key);
            Entry entry = Entry.of(claim.read());
            if (entry != null
                    && entry.isDurable()
                    && durable.find(key, entry.request()).isPresent()) {
                continue;
            }
            if (entry != null) {
                follow(claim, entry, Duration.ZERO);
            }
            try {
                claim.expire(beforeMillis);
            } catch (RefusedError inUse) {
                LOG.debug("Call {} is being read, and stays for now", key, inUse);
            }
        }
    }
}
