package dev.weft.peers.temporal;

import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Starts workflows on the server at the address in its argument, is their worker, awaits each, and checks its result. */
public final class Comparison {
    private static final String QUEUE = "orders";
    private static final int POLLERS = 32;

    private final WorkflowClient client;

    private Comparison(WorkflowClient client) {
        this.client = client;
    }

    public static void main(String[] args) throws InterruptedException, ExecutionException {
        WorkflowClient client = WorkflowClient.newInstance(WorkflowServiceStubs.newConnectedServiceStubs(
                WorkflowServiceStubsOptions.newBuilder().setTarget(args[0]).build(), Duration.ofSeconds(30)));
        WorkerFactory workers = WorkerFactory.newInstance(client);
        Worker worker = workers.newWorker(
                QUEUE,
                WorkerOptions.newBuilder()
                        .setMaxConcurrentWorkflowTaskPollers(POLLERS)
                        .setMaxConcurrentActivityTaskPollers(POLLERS)
                        .build());
        worker.registerWorkflowImplementationTypes(Orders.ThreeSteps.class);
        worker.registerActivitiesImplementations(new Orders.Mix());
        workers.start();

        Comparison comparison = new Comparison(client);
        comparison.time("workflows, cold", 100, false, 15);
        comparison.time("  warm", 100, false, 10);
        comparison.time("  500 at a time", 500, false, 10);
        comparison.time("  one at a time", 1, false, 3);
        comparison.time("  with local activities", 100, true, 10);
        System.exit(0);
    }

    /** Each of so many threads has one workflow open at a time. */
    private void time(String name, int threads, boolean isLocal, int seconds)
            throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        Callable<List<Long>> starter = () -> {
            List<Long> nanos = new ArrayList<>();
            while (System.nanoTime() - start < seconds * 1_000_000_000L) {
                nanos.add(runOne(isLocal));
            }
            return nanos;
        };
        List<Long> all = new ArrayList<>();
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<List<Long>> times : pool.invokeAll(Collections.nCopies(threads, starter))) {
                all.addAll(times.get());
            }
        }
        Collections.sort(all);
        System.out.printf(
                Locale.ROOT,
                "%-30s %,.0f a second; p50 %.1f ms, p99 %.1f ms%n",
                name,
                all.size() * 1e9 / (System.nanoTime() - start),
                all.get(all.size() / 2) / 1e6,
                all.get(all.size() * 99 / 100) / 1e6);
    }

    private long runOne(boolean isLocal) {
        long start = System.nanoTime();
        long seed = ThreadLocalRandom.current().nextLong();
        WorkflowOptions options = WorkflowOptions.newBuilder()
                .setTaskQueue(QUEUE)
                .setWorkflowId(UUID.randomUUID().toString())
                .build();
        Orders.Step step = new Orders.Mix();
        if (client.newWorkflowStub(Orders.Order.class, options).run(seed, isLocal)
                != step.next(step.next(step.next(seed)))) {
            throw new AssertionError("wrong answer: the result of a workflow");
        }
        return System.nanoTime() - start;
    }
}
