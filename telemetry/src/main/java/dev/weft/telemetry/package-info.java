/**
 * Carries OpenTelemetry's trace context and baggage, and SLF4J's MDC, with a logical thread, and gives each traced call a
 * span. It works by being among the application's jars.
 */
package dev.weft.telemetry;
