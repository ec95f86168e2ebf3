package dev.weft.telemetry;

/**
 * Sets up OpenTelemetry on nodes, which have no main method. Name your class in {@code
 * META-INF/services/dev.weft.telemetry.TelemetrySetup}.
 */
public interface TelemetrySetup {
    /**
     * Registers the global SDK, such as by {@code buildAndRegisterGlobal()}. Called once in each process that runs the
     * application, before it joins the cluster, so it cannot use Weft. If it throws, the process does not join.
     */
    void start();
}
