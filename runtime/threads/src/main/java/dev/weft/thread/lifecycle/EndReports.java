package dev.weft.thread.lifecycle;

import dev.weft.ThreadFailedError;
import dev.weft.membership.View;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.LifecycleMessages.Ends;
import dev.weft.thread.state.Lifetime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells this origin's {@link Witnesses} which of its threads have ended without failing. Only a {@linkplain Lifetime#markNamed named}
 * thread can be joined from elsewhere, so the others cost nothing.
 */
final class EndReports {
    /** A report leaves at once, unless one has left this lately. */
    private static final long SPACING_NANOS = 2 * Limits.MILLI;

    private final LocalMember local;
    private final Consumer<Lifetime> report = this::report;
    private final ThreadNumbers all = new ThreadNumbers();
    private final List<Long> witnesses = new ArrayList<>();
    private ThreadNumbers unsent = new ThreadNumbers();
    private @Nullable View chosenIn;
    private boolean hasJustSent;

    EndReports(LocalMember local) {
        this.local = local;
    }

    void ended(Lifetime lifetime) {
        if (!(lifetime.thrown() instanceof ThreadFailedError)) {
            lifetime.whenNamed(report);
        }
    }

    private void report(Lifetime lifetime) {
        try (var _ = local.loop.lock()) {
            all.add(lifetime.thread().number());
            unsent.add(lifetime.thread().number());
            if (!hasJustSent && local.expelled() == null) {
                send();
            }
        }
    }

    private void send() {
        hasJustSent = unsent.blocks() > 0;
        if (hasJustSent) {
            Ends ends = new Ends(false, unsent.forgotten(), unsent.pairs());
            unsent = new ThreadNumbers();
            witnesses.forEach(witness -> local.send(witness, ends));
            briefNewWitnesses();
            local.loop.schedule(SPACING_NANOS, this::send);
        }
    }

    /** Must follow each change of the view. A witness stays one for as long as it is a member, since it takes what it knows for all. */
    @SuppressWarnings("ReferenceEquality") // a shortcut
    void briefNewWitnesses() {
        if (chosenIn != local.view() || witnesses.isEmpty()) {
            chosenIn = local.view();
            witnesses.removeIf(local::isGone);
            for (long witness : Witnesses.of(local.self, Witnesses.TOLD, local)) {
                if (!witnesses.contains(witness)) {
                    witnesses.add(witness);
                    local.send(witness, new Ends(true, all.forgotten(), all.pairs()));
                }
            }
        }
    }
}
