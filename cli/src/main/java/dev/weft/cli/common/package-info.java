/**
 * The options, checks and output that several commands share. Start at {@link dev.weft.cli.common.DirOption}, which
 * names a cluster.
 */
package dev.weft.cli.common;
