/**
 * Real clusters for tests. The test classes themselves are the application, so a test can be written in two ways:
 * with {@link dev.weft.tests.harness.OnCluster} its body runs inside a client, and with a {@link
 * dev.weft.tests.harness.TestCluster} it stays outside and runs commands and main classes.
 */
package dev.weft.tests.harness;
