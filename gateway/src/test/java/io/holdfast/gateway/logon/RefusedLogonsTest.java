package io.holdfast.gateway.logon;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ListRefusedLogonsDecoder;
import io.holdfast.protocol.sbe.ListRefusedLogonsEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RefusedLogonDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RefusedLogonsTest {
    private final RefusedLogons refusals = new RefusedLogons();

    @Test
    void evictsOnlyUnknownSenderCompIds() {
        for (int index = 0; index < 250; index++) {
            refusals.recordRefusal("KNOWN" + index, true, index, "host", "x".repeat(1000));
        }
        for (int index = 0; index < 10_000; index++) {
            refusals.recordRefusal("UNKNOWN" + index, false, index, "host", "cause");
        }

        assertThat(listCompIds())
                .hasSize(250 + RefusedLogons.MAX_UNKNOWN_COUNT)
                .doesNotHaveDuplicates()
                .contains("KNOWN0", "KNOWN249", "UNKNOWN9999");
    }

    private List<String> listCompIds() {
        List<String> compIds = new ArrayList<>();
        int previousCount = -1;
        while (compIds.size() > previousCount) {
            previousCount = compIds.size();
            ExpandableArrayBuffer query = new ExpandableArrayBuffer();
            new ListRefusedLogonsEncoder()
                    .wrapAndApplyHeader(query, 0, new MessageHeaderEncoder())
                    .first(Messages.toFlag(compIds.isEmpty()))
                    .afterSenderCompId(compIds.isEmpty() ? "" : compIds.getLast());
            ExpandableArrayBuffer items = new ExpandableArrayBuffer();
            int length = refusals.encodePage(
                    new ListRefusedLogonsDecoder().wrapAndApplyHeader(query, 0, new MessageHeaderDecoder()), items);
            for (DirectBuffer item : Messages.splitItems(new UnsafeBuffer(items, 0, length))) {
                compIds.add(new RefusedLogonDecoder()
                        .wrapAndApplyHeader(item, 0, new MessageHeaderDecoder())
                        .senderCompId());
            }
        }
        return compIds;
    }
}
