/**
 * {@code weft bench}. The command's own process ({@link dev.weft.bench.Bench}) starts client processes, tells them
 * when to load the cluster, watches the processes, injects the fault, and judges. The clients' side is in {@link
 * dev.weft.bench.load}.
 */
package dev.weft.bench;
