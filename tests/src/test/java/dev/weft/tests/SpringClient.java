package dev.weft.tests;

import dev.weft.RefusedError;
import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.Weft;
import io.micrometer.common.KeyValue;
import io.micrometer.observation.Observation;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.commons.logging.Log;
import org.springframework.aop.Advisor;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.Ordered;
import org.springframework.expression.Expression;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;

/** A Spring application for {@link EmbeddedTest}. Its argument is the cluster's folder. */
final class SpringClient {
    static final List<Class<?>> LIBRARIES = List.of(
            Bean.class,
            BeanFactory.class,
            Ordered.class,
            Advisor.class,
            Expression.class,
            Log.class,
            Observation.class,
            KeyValue.class);

    @Shared
    static class Gate {
        private int passed;
        private boolean waiting;

        public synchronized int pass() {
            return ++passed;
        }

        public synchronized void waitForEver() throws InterruptedException {
            waiting = true;
            notifyAll();
            while (waiting) {
                wait();
            }
        }

        public synchronized void awaitWaiter() throws InterruptedException {
            while (!waiting) {
                wait();
            }
        }
    }

    /** Spring wraps its bean in a proxy. */
    @Shared
    static class Tariff {
        private int lookups;

        @Cacheable("prices")
        public synchronized int price(String item) {
            return ++lookups;
        }
    }

    /** A plain bean, behind a proxy. */
    static class Guard {
        private final Gate gate;

        Guard(Gate gate) {
            this.gate = gate;
        }

        public Gate gate() {
            return gate;
        }

        public String passTwo() {
            synchronized (gate) {
                gate.pass();
                return gate.pass() + " " + Thread.holdsLock(gate);
            }
        }

        @Async
        public Future<Void> watch(CompletableFuture<Boolean> interrupted) {
            try {
                gate.waitForEver();
                interrupted.complete(false);
            } catch (InterruptedException e) {
                interrupted.complete(true);
            } catch (RuntimeException | Error e) {
                interrupted.completeExceptionally(e);
            }
            return CompletableFuture.completedFuture(null);
        }
    }

    record Visitor(Gate gate) {}

    @Configuration
    @EnableAsync
    @EnableCaching
    static class Beans {
        @Bean
        Session session(Path clusterDir) {
            return Weft.connect(clusterDir);
        }

        @Bean
        Gate gate(Session session) {
            return Weft.get(Gate.class, "north");
        }

        @Bean
        Tariff tariff(Session session) {
            return Weft.get(Tariff.class, "rail");
        }

        @Bean
        Guard guard(Session session) {
            return new Guard(gate(session));
        }

        @Bean
        Visitor visitor(@Lazy Gate gate) {
            return new Visitor(gate);
        }

        @Bean
        CacheManager caches() {
            return new ConcurrentMapCacheManager();
        }
    }

    private SpringClient() {}

    public static void main(String[] args) throws Exception {
        try (var context = new AnnotationConfigApplicationContext()) {
            context.registerBean(Path.class, () -> Path.of(args[0]));
            context.register(Beans.class);
            context.refresh();
            Guard guard = context.getBean(Guard.class);
            System.out.println("one bean: " + (guard.gate() == context.getBean(Gate.class)));
            System.out.println("block: " + guard.passTwo());

            CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
            Future<Void> watching = guard.watch(interrupted);
            guard.gate().awaitWaiter();
            watching.cancel(true);
            System.out.println("interrupted: " + interrupted.get());

            System.out.println("through a lazy proxy: "
                    + context.getBean(Visitor.class).gate().pass());
            Tariff tariff = context.getBean(Tariff.class);
            System.out.println("cached: " + tariff.price("coal") + " " + tariff.price("coal"));
            try {
                synchronized (tariff) {
                    System.out.println("locked a proxy");
                }
            } catch (RefusedError e) {
                System.out.println("lock on a proxy:"
                        + e.getMessage().replace(tariff.getClass().getName(), ""));
            }
        }
        try {
            Weft.nodeName();
        } catch (IllegalStateException e) {
            System.out.println("closed: " + e.getMessage());
        }
    }
}
