/** Traces and the MDC, with the application's own OpenTelemetry SDK and SLF4J. */
package dev.weft.tests.telemetry;
