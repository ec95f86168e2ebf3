/**
 * Kestrel Freight's route planner, as plain Java on shared objects. A plan locks its {@link
 * dev.weft.kestrel.Shipment}, passes through {@link dev.weft.kestrel.Facility facilities} on other nodes, may call back
 * into the shipment, and may wait for a {@link dev.weft.kestrel.Quote}. An {@link
 * dev.weft.kestrel.Order} sees a plan through failures, with a retry and a timer. Start reading at {@link dev.weft.kestrel.Demo}.
 */
package dev.weft.kestrel;
