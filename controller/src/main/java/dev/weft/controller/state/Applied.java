package dev.weft.controller.state;

import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ViewDelta;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one log entry did.
 *
 * @param delta null if members would see no change
 * @param refusals the joins that can never succeed, with the reasons
 * @param receipts for each {@link Command.Receipt}, why its command failed, or an empty string
 */
public record Applied(@Nullable ViewDelta delta, Map<Ticket, String> refusals, Map<Long, String> receipts) {}
