/**
 * A controller's logic, apart from sockets, disks and clocks: granting leases, admitting members, and on the leader,
 * deciding evictions and barriers. {@link dev.weft.controller.lease.ControllerCore} puts the parts together.
 */
package dev.weft.controller.lease;
