package io.holdfast.loadgen.flood;

/** Sends {@code requestCount} requests at the socket's pace, and ends when {@code answerCount} answers have arrived. */
record Step(Request request, long requestCount, Answer answer, long answerCount) {
    static final Step WAIT_FOR_EVER = waitForAnswers(Answer.OTHER, Long.MAX_VALUE);

    @Override
    public String toString() {
        return requestCount + " " + request;
    }

    static Step sendRequests(Request request, long requestCount) {
        return new Step(request, requestCount, Answer.OTHER, 0);
    }

    static Step sendForEver(Request request) {
        return sendRequests(request, Long.MAX_VALUE);
    }

    static Step placeOrders(int orderCount) {
        return new Step(Request.RESTING_SELL, orderCount, Answer.ACCEPTED, orderCount);
    }

    static Step waitForAnswers(Answer answer, long answerCount) {
        return new Step(Request.TEST_REQUEST, 0, answer, answerCount);
    }
}
