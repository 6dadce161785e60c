package io.holdfast.simulation;

import static io.holdfast.simulation.LimitedVenue.BATCH_SIZE;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.formatReplace;
import static io.holdfast.simulation.LimitedVenue.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replaces of a firm that a storage budget restricts. */
class StorageLimitReplaceScenarioTest extends StorageLimitScenario {
    @Test
    void resolvesTheClOrdIdOfEveryRefusedReplaceOfARestrictedFirm() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        assertThat(venue.exchangeMessages(heavy, BATCH_SIZE, index -> formatReplace("R" + index, "A0")))
                .allMatch(response -> response.contains("|35=9|"));
        assertThat(venue.exchangeMessages(heavy, BATCH_SIZE, index -> formatStatus("R" + index)))
                .allMatch(response -> response.contains("|37=1|"));

        String outcome = venue.exchangeMessage(heavy, formatCancel("C0", "R0"));

        assertThat(outcome).contains("|150=4|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=A0", "37=1"})
    void acceptsAReplaceThatEndsItsOrderAfterAFlood(String orderField) {
        fillOrderPartlyAndFlood();
        String replace = formatReplace("END", "A0").replace("38=20", "38=4").replace("41=A0", orderField);

        String answer = venue.exchangeMessages(heavy, 2, List.of(formatReplace("REFUSED", "A0"), replace)::get)
                .getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=A0", "37=1"})
    void acceptsAnEndingReplaceThatNamesAnUnansweredReplace(String orderField) {
        fillOrderPartlyAndFlood();
        List<String> replaces = List.of(
                formatReplace("R", "A0").replace("41=A0", orderField),
                formatReplace("END", "R").replace("38=20", "38=4"));

        String answer = venue.exchangeMessages(heavy, 2, replaces::get).getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @Test
    void acceptsAnEndingReplaceThatNamesAnUnansweredRefusedCancel() {
        fillOrderPartly();
        floodWithRefusals(_ -> formatReplace(allocateId(), "A0"));
        List<String> requests = List.of(
                formatCancel("C", "A0").replace("54=1", "54=2"),
                formatReplace("END", "C").replace("38=20", "38=4"));

        String answer = venue.exchangeMessages(heavy, 2, requests::get).getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @Test
    void acceptsAnEndingReplaceThatCrossesItsFill() {
        fillOrderPartlyAndFlood();

        assertThat(exchangeReplaceAcrossFill()).contains("|150=5|", "|39=2|", "|38=7|");
    }

    @Test
    void acceptsAnEndingReplaceThatCrossesItsFillAfterAThousandRefusedReductions() {
        fillOrderPartlyAndFlood();
        venue.exchangeMessages(
                heavy, 1000, _ -> formatReplace(allocateId(), "A0").replace("38=20", "38=9"));

        String answer = exchangeReplaceAcrossFill();

        assertThat(answer).contains("|150=5|", "|39=2|", "|38=7|");
    }
}
