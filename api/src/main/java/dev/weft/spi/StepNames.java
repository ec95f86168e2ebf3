package dev.weft.spi;

import dev.weft.RefusedError;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The steps that one attempt has begun, with the refusals of {@link dev.weft.Weft#step}. Only the attempt's thread uses it. */
public final class StepNames {
    private final Set<String> used = HashSet.newHashSet(2);
    private @Nullable String open;

    /** Unless this throws, {@link #end} must follow. */
    public void begin(String name) {
        SubmissionRules.requireName("a step's name", name);
        if (open != null) {
            throw refusal(name, "in the step \"" + open + "\"");
        }
        if (!used.add(name)) {
            throw new RefusedError("This attempt has had a step called \"" + name + "\" already, and a later one"
                    + " could not tell their results apart. Give each its own name; in a loop, add the count.");
        }
        open = name;
    }

    public void end() {
        open = null;
    }

    /** The error for a step in that place, such as "in a transaction". */
    public static RefusedError refusal(String name, String where) {
        return new RefusedError("The step \"" + name + "\" is refused " + where
                + ", which a later attempt could not go on from. Put Weft.step around that, in the task's own code.");
    }

    public static RefusedError outsideSubmission(String name) {
        return new RefusedError(
                "The step \"" + name + "\" is refused, since this is not the thread of a submission."
                        + " Call Weft.step in a task from Weft.submit, and not in a thread that it starts or an object that it calls.");
    }
}
