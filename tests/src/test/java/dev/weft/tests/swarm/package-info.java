/** Real controllers against a thousand members that have real leases and views, but no data, threads or peers. */
package dev.weft.tests.swarm;
