package dev.weft.peers.temporal;

import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.time.Duration;

/** A workflow of three activities that only compute. */
public final class Orders {
    private static final Duration STEP_LIMIT = Duration.ofMinutes(1);

    private Orders() {}

    /** The workflow. */
    @WorkflowInterface
    public interface Order {
        /** Local activities are saved together, with the workflow's end, so a fault runs finished ones again. */
        @WorkflowMethod
        long run(long seed, boolean isLocal);
    }

    /** The activity. */
    @ActivityInterface
    public interface Step {
        long next(long number);
    }

    /** Temporal makes one for each workflow. */
    public static final class ThreeSteps implements Order {
        @Override
        public long run(long seed, boolean isLocal) {
            Step step = isLocal
                    ? Workflow.newLocalActivityStub(
                            Step.class,
                            LocalActivityOptions.newBuilder()
                                    .setStartToCloseTimeout(STEP_LIMIT)
                                    .build())
                    : Workflow.newActivityStub(
                            Step.class,
                            ActivityOptions.newBuilder()
                                    .setStartToCloseTimeout(STEP_LIMIT)
                                    .build());
            return step.next(step.next(step.next(seed)));
        }
    }

    static final class Mix implements Step {
        @Override
        public long next(long number) {
            return number * 6_364_136_223_846_793_005L + 1;
        }
    }
}
