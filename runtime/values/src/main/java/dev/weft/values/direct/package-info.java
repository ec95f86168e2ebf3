/** The short cut for graphs of plain data. Start at {@link dev.weft.values.direct.DirectCodec}. */
package dev.weft.values.direct;
