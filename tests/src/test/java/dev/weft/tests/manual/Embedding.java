package dev.weft.tests.manual;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.TestSession;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.manual.Recipes.Dock;
import dev.weft.tests.manual.Recipes.WatchedDepot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;

/** The examples of docs/embedding.md. {@code EmbeddedTest} runs them under the agent, with the cluster's folder. */
public final class Embedding {
    private static String clusterDir;

    private Embedding() {}

    @Shared
    static class Cart {
        private final List<String> lines = new ArrayList<>();

        synchronized void add(String line) {
            lines.add(line);
        }

        synchronized List<String> lines() {
            return List.copyOf(lines);
        }
    }

    @Shared
    static class Carrier {
        int quote() {
            return 1;
        }
    }

    @Shared
    static class Shipment {
        int plan() {
            Weft.get(WatchedDepot.class, "north").reserve("plan");
            return Weft.get(Carrier.class, "rail").quote();
        }
    }

    @Shared
    static class LockingShipment extends Shipment {
        @Override
        int plan() {
            synchronized (Weft.get(WatchedDepot.class, "north")) {
                return super.plan();
            }
        }
    }

    static class Beans {
        @Bean
        Session session() {
            return Weft.connect(Path.of(clusterDir));
        }

        @Bean
        Dock dock(Session session) {
            return Weft.get(Dock.class, "north");
        }
    }

    /** Abstract, so that JUnit does not run it in a JVM without the agent. */
    abstract static class UsersCheck {
        private final TestSession session = Weft.runInProcess();

        @AfterEach
        void close() {
            session.close();
        }

        @Test
        void aFailedPlanLeavesNoReservation() throws Exception {
            session.failBefore(Carrier.class, "quote");
            assertThrows(ThreadFailedError.class, () -> shipment.plan());
            session.advanceTimers(Duration.ofMinutes(5));
            assertEquals(0, depot.reserved());
        }

        private final WatchedDepot depot = Weft.get(WatchedDepot.class, "north");
        private final Shipment shipment;

        UsersCheck(Class<? extends Shipment> type) {
            shipment = Weft.get(type, "S-17");
        }
    }

    @SuppressWarnings("JUnitMethodInvoked") // this JVM has the agent, and no test runner
    public static void main(String[] args) throws Exception {
        clusterDir = args[0];
        String line = "rope";
        try (Session session = Weft.connect(Path.of(clusterDir))) {
            Weft.get(Cart.class, "c-17").add(line);
        }
        try (var spring = new AnnotationConfigApplicationContext(Beans.class)) {
            assertEquals(List.of(line), Weft.get(Cart.class, "c-17").lines());
            assertSame(Weft.get(Dock.class, "north"), spring.getBean(Dock.class));
        }
        for (Class<? extends Shipment> type : List.of(Shipment.class, LockingShipment.class)) {
            UsersCheck check = new UsersCheck(type) {};
            check.aFailedPlanLeavesNoReservation();
            check.close();
        }
    }
}
