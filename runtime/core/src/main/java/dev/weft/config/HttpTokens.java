package dev.weft.config;

import org.jspecify.annotations.Nullable;

/**
 * The bearer tokens of the HTTP API.
 *
 * @param operator allows everything
 * @param dispatcher only starts, follows and cancels calls; null if the cluster's folder has none
 */
public record HttpTokens(String operator, @Nullable String dispatcher) {
    /** Shows nothing, so that logging leaks nothing. */
    @Override
    public String toString() {
        return "HttpTokens[hidden]";
    }
}
