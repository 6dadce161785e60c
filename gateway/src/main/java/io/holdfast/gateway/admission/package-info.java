/** What a firm and its sessions may take of the venue's work and storage. Depends on no other package of the gateway. */
package io.holdfast.gateway.admission;
