/**
 * Walks a graph of values without recursion, and keeps what is shared shared. All that it knows of a type comes from
 * that type's codec. Start at {@link dev.weft.values.graph.GraphCodec}, and then
 * {@link dev.weft.values.graph.GraphWriter} and {@link dev.weft.values.graph.GraphReader}.
 */
package dev.weft.values.graph;
