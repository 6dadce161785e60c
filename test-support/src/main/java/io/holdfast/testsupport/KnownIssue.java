package io.holdfast.testsupport;

/** Runs the check of a bug that docs/known-issues.md lists. */
public final class KnownIssue {
    /** Asserts the correct behavior. */
    public interface Check {
        void runCheck() throws Exception;
    }

    private KnownIssue() {}

    /**
     * Returns only if {@code check} throws an {@link AssertionError} whose message contains {@code expectedMessage}.
     *
     * @param expectedMessage text that only this bug's failure has, such as the assertion's description
     */
    public static void expectFailure(String expectedMessage, Check check) {
        if (expectedMessage.isBlank()) {
            throw new IllegalArgumentException("expectedMessage is blank, so it would match every failure");
        }
        try {
            check.runCheck();
        } catch (AssertionError | Exception e) {
            if (e instanceof AssertionError && String.valueOf(e.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw new AssertionError("the check failed for another cause than \"" + expectedMessage + "\"", e);
        }
        throw new AssertionError("the check passed, but was expected to fail with \"" + expectedMessage
                + "\"; if the bug is fixed, remove expectFailure and the known issue in README.md");
    }
}
