package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.cli.common.Console;
import dev.weft.local.UserError;
import dev.weft.objects.ObjectSpace;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.submission.StoredLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tries a new application on the tasks and steps of the submissions that have not ended. Their keys come in any order. */
final class SubmissionCheck {
    /** Exactly one of the last two is null. */
    private record Trouble(
            int page, @Nullable UserError refusal, @Nullable String lack) {}

    private final Quarantine quarantine;
    private final ObjectSpace after;
    private final List<RunningVersion> before;

    /** Only for those that have pages, or trouble. */
    private final Map<String, Integer> pagesById = new HashMap<>();

    /** In the earliest page of each, since later ones may be leftovers. */
    private final Map<String, Trouble> troubles = new LinkedHashMap<>();

    private long count;

    SubmissionCheck(Quarantine quarantine, ObjectSpace after, List<RunningVersion> before) {
        this.quarantine = quarantine;
        this.after = after;
        this.before = before;
    }

    void add(StoredLog part) {
        UserError refusal = null;
        try {
            part.entries().forEach(entry -> check(part.id(), entry));
        } catch (UserError e) {
            refusal = e;
        }
        String lack = quarantine.endTrial(refusal != null);
        if (refusal != null || lack != null) {
            Trouble trouble = new Trouble(part.isHead() ? -1 : part.page(), lack == null ? refusal : null, lack);
            troubles.merge(part.id(), trouble, (one, other) -> one.page < other.page ? one : other);
        }
        if (part.isHead()) {
            count++;
            if (part.page() > 0 || troubles.containsKey(part.id())) {
                pagesById.put(part.id(), part.page());
            }
        }
    }

    private void check(String id, LogEntry entry) {
        LogEntry resaved;
        try {
            after.install();
            resaved = after.application().tasks().resave(entry);
        } catch (RefusedError | RuntimeException | LinkageError e) {
            throw new UserError(
                    "nothing was changed, because the new code cannot take over the submission " + Console.plain(id)
                            + ": " + AppCheck.why(e) + "\nOr let that submission end first.",
                    e);
        }
        if (!Arrays.equals(resaved.ending().bytes(), entry.ending().bytes())) {
            before.forEach(old -> old.requireReadable(id, resaved));
        }
    }

    long count() {
        return count;
    }

    /** Comes after the last key. Throws the first refusal, or else says which could not be checked, and why. */
    List<String> finish() {
        troubles.entrySet().removeIf(found -> found.getValue().page >= pagesById.getOrDefault(found.getKey(), -1));
        for (Trouble trouble : troubles.values()) {
            if (trouble.refusal != null) {
                throw trouble.refusal;
            }
        }
        return troubles.entrySet().stream()
                .map(found -> "the submission " + found.getKey() + ": " + found.getValue().lack)
                .toList();
    }
}
