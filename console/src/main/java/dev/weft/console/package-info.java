/**
 * The console's HTTP server: calls, inspection, metrics, health, and the web page. It keeps nothing of its own, so any
 * number may serve one cluster.
 */
package dev.weft.console;
