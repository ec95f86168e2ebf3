/**
 * The commands that make a cluster or ready an installation, and those that run a whole cluster on this machine. Start
 * at {@link dev.weft.cli.setup.InitCommand} or {@link dev.weft.cli.setup.ClusterCommand}.
 */
package dev.weft.cli.setup;
