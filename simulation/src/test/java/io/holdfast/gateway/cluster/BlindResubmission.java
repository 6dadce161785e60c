package io.holdfast.gateway.cluster;

import io.holdfast.protocol.Messages;
import org.agrona.concurrent.UnsafeBuffer;

/** A planted bug, which PlantedBugTest calls in place of {@link InFlightRequests#rewindTransmission}. */
final class BlindResubmission {
    private BlindResubmission() {}

    /** Sends each order in doubt once more under a new number, as if it could not have been committed. */
    static long resubmitUnderNewNumbers(InFlightRequests requests) {
        long firstReceivedNs = requests.rewindTransmission();
        long lastNumber = requests.getLastNumber();
        for (long number = requests.getCommittedNumber() + 1; number <= lastNumber; number++) {
            if (requests.isOrderRequest(number)) {
                int offset = requests.getOffset(number);
                byte[] copy = new byte[requests.getBuffer().getInt(offset - Messages.LENGTH_PREFIX_SIZE)];
                requests.getBuffer().getBytes(offset, copy);
                requests.add(new UnsafeBuffer(copy), 0, copy.length, 0);
            }
        }
        return firstReceivedNs;
    }
}
