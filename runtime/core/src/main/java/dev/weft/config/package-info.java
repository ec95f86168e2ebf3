/** What every process of a cluster is given: its identity, its controllers' addresses and its keys. */
package dev.weft.config;
