/**
 * A process's first use of each path loads classes, links lambdas and weaves, which takes longer in all than an
 * interrupt may. So before it joins, it runs those paths once on a pretend cluster in its own memory.
 */
package dev.weft.warmup;
