/** The application that is timed. It uses only the public API, and throws at the first wrong answer. */
package dev.weft.bench.operations.app;
