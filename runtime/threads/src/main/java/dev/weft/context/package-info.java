/** Joins an application's {@link dev.weft.spi.ContextCarrier} to the calls and threads of one process. */
package dev.weft.context;
