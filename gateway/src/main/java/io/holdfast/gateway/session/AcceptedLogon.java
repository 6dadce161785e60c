package io.holdfast.gateway.session;

import io.holdfast.fix.session.LogonRequest;
import io.holdfast.gateway.broker.BrokerSocket;

/** A connection whose Logon the cluster has accepted. */
public record AcceptedLogon(SessionEntry entry, BrokerSocket socket, LogonRequest request, LogonGrant grant) {}
