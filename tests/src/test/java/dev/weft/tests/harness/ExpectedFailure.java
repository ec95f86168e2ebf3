package dev.weft.tests.harness;

import java.util.regex.Pattern;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link KnownBug}. A test that fails as expected is reported as skipped, with its failure as the cause. */
public final class ExpectedFailure implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
    /** Runs a test that is no method of its own. It must pass if {@code bug} is null. */
    public static void run(KnownBug bug, Executable test) throws Throwable {
        if (bug == null) {
            test.execute();
            return;
        }
        try {
            test.execute();
        } catch (AssertionError failure) {
            throw verdict(bug, failure);
        }
        passed(bug);
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw verdict(bugOf(context), failure);
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
        if (context.getExecutionException().isEmpty()) {
            passed(bugOf(context));
        }
    }

    private static KnownBug bugOf(ExtensionContext context) {
        return context.getRequiredTestMethod().getAnnotation(KnownBug.class);
    }

    private static Throwable verdict(KnownBug bug, Throwable failure) {
        if (!Pattern.compile(bug.failsWith(), Pattern.DOTALL)
                .matcher(Throwables.getStackTrace(failure))
                .find()) {
            return new AssertionError(
                    "this is not the known bug " + bug.value() + ", which fails with " + bug.failsWith(), failure);
        }
        return new TestAbortedException("the known bug " + bug.value() + " shows: " + failure, failure);
    }

    private static void passed(KnownBug bug) {
        if (!bug.racy()) {
            throw new AssertionError("the known bug " + bug.value()
                    + " did not show; if it is fixed, take away @KnownBug and its file in docs/known-issues");
        }
    }
}
