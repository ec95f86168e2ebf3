/**
 * Which nodes keep and serve each shard. {@link dev.weft.placement.Placer} is the state machine that the controllers
 * run, and {@link dev.weft.placement.Layout} is what it publishes. Nothing here has a clock or does I/O.
 */
package dev.weft.placement;
