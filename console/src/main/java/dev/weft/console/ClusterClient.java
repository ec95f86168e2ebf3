package dev.weft.console;

import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The console as a client of the cluster. It joins when it is first needed, so a console that only watches threads is no member.
 *
 * <p>A refusal ends a {@link Member} for good, but its cause may pass, as when the nodes are rolled to the console's
 * jars. So a thread of this class tries again with a new one. It cannot wait for a call to prompt that, since a load
 * balancer sends none to a console that is not ready.
 */
final class ClusterClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClient.class);
    private static final Duration JOIN_LIMIT = Duration.ofSeconds(10);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(3);

    private final MemberOptions options;
    private final Runnable atFirstUse;

    // This object's monitor guards these.
    private boolean begun;
    private boolean closed;
    private @Nullable Member member;
    private boolean joined;
    private @Nullable String trouble;

    ClusterClient(MemberOptions options, Runnable atFirstUse) {
        this.options = options;
        this.atFirstUse = atFirstUse;
    }

    /** Waits for the first attempt to join. Throws an {@link HttpError} while the latest has failed. */
    synchronized Member require() throws InterruptedException {
        if (!begun) {
            begun = true;
            Thread.ofPlatform().name("console-joiner").daemon().start(this::stayJoined);
            atFirstUse.run();
        }
        while (!joined && trouble == null) {
            wait();
        }
        if (!joined || member == null) {
            throw new HttpError(503, Objects.requireNonNullElse(trouble, "this console is stopping"));
        }
        return member;
    }

    /** Why the console cannot run calls, if it has tried to join and failed. */
    synchronized Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    @Override
    public synchronized void close() {
        closed = true;
        dropMember();
    }

    private void stayJoined() {
        try {
            do {
                failed(attempt());
                dropMember();
                Thread.sleep(RETRY_AFTER);
            } while (!isClosed());
        } catch (InterruptedException _) {
            failed("its joining was interrupted; restart it");
        }
    }

    /** Returns, with the reason, only if this attempt's member cannot start or is refused. */
    private String attempt() throws InterruptedException {
        Member started;
        try {
            started = Member.start(options);
        } catch (RuntimeException | Error e) {
            LOG.debug("The member did not start", e);
            return e.toString();
        }
        synchronized (this) {
            member = started;
        }
        while (!isClosed()) {
            try {
                started.awaitJoined(JOIN_LIMIT);
                succeeded();
                return started.awaitRefusal();
            } catch (IllegalStateException e) {
                if (!(e.getCause() instanceof TimeoutException)) {
                    return started.awaitRefusal();
                }
                failed(String.valueOf(e.getMessage()));
            }
        }
        return "it is stopping";
    }

    private synchronized void succeeded() {
        if (trouble != null) {
            LOG.info("This console has joined the cluster, and runs calls");
        }
        joined = true;
        trouble = null;
        notifyAll();
    }

    private synchronized void failed(String reason) {
        String words = "this console cannot join the cluster, and keeps trying: " + reason;
        if (!words.equals(trouble)) {
            LOG.warn("No call can run, because {}", words);
        }
        joined = false;
        trouble = words;
        notifyAll();
    }

    private synchronized void dropMember() {
        if (member != null) {
            member.close();
            member = null;
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }
}
