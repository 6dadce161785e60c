package io.holdfast.testsupport;

import static io.holdfast.testsupport.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownIssueTest {
    @Test
    void acceptsExpectedFailure() {
        assertThatCode(() -> expectFailure("fill count", () -> fail("the fill count is 0")))
                .doesNotThrowAnyException();
    }

    @Test
    void failsIfCheckPasses() {
        assertThatThrownBy(() -> expectFailure("fill count", () -> {})).hasMessageContaining("the check passed");
    }

    @Test
    void failsIfAnotherAssertionFails() {
        assertThatThrownBy(() -> expectFailure("fill count", () -> fail("no leader")))
                .hasMessageContaining("another cause");
    }

    @Test
    void failsIfCheckThrowsException() {
        assertThatThrownBy(() -> expectFailure("fill count", () -> {
                    throw new IOException("fill count");
                }))
                .hasMessageContaining("another cause");
    }
}
