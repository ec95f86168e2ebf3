/**
 * The commands that operate a running cluster: status, drains, rolling restarts and backups. Start at
 * {@link dev.weft.cli.admin.StatusCommand}; those that need more than the controllers join as a
 * {@link dev.weft.cli.admin.Tool}.
 */
package dev.weft.cli.admin;
