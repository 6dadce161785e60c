package io.holdfast.config;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Keyring;
import java.util.function.Supplier;

/** Where a process gets the keys of its links. */
public interface KeySource {
    /** Returns the current keys of {@code localId}. The call may block, and the supplier does not. */
    Supplier<Keyring> openKeyring(NodeId localId);

    static KeySource ofSharedSecret(Secret secret) {
        Keyring keyring = Keyring.ofSharedSecret(secret.toBytes());
        return _ -> () -> keyring;
    }
}
