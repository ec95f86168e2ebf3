/** The short cut for graphs of plain data, with a generated codec for each class. Start at {@link dev.weft.values.direct.DirectCodec}. */
package dev.weft.values.direct;
