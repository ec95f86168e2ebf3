/**
 * Weft's processes on this machine: how one is started ({@link dev.weft.local.Installation}, {@link
 * dev.weft.local.Lifetime}) and a whole cluster in one folder ({@link dev.weft.local.LocalCluster}). Linux only.
 */
package dev.weft.local;
