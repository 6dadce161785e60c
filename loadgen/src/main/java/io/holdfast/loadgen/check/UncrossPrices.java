package io.holdfast.loadgen.check;

import java.util.Comparator;
import java.util.List;

/** The prices of an auction's book that remain before the rule of the reference price, which brokers cannot know. */
final class UncrossPrices {
    private record Candidate(int priceTicks, long volume, long surplus) {}

    private final List<Candidate> bestCandidates;

    UncrossPrices(List<BookOrder> orders) {
        List<Candidate> candidates = orders.stream()
                .filter(order -> !order.isMarket)
                .map(order -> order.priceTicks)
                .distinct()
                .sorted()
                .map(ticks -> evaluatePrice(orders, ticks))
                .toList();
        Comparator<Candidate> rank = Comparator.comparingLong(Candidate::volume)
                .thenComparingLong(candidate -> -Math.abs(candidate.surplus));
        bestCandidates = candidates.stream()
                .max(rank)
                .map(best -> candidates.stream()
                        .filter(candidate -> rank.compare(candidate, best) == 0)
                        .toList())
                .orElse(List.of(new Candidate(0, 0, 0)));
    }

    long getVolume() {
        return bestCandidates.getFirst().volume;
    }

    List<Integer> listPriceTicks() {
        if (bestCandidates.stream().allMatch(candidate -> candidate.surplus > 0)) {
            return List.of(bestCandidates.getLast().priceTicks);
        }
        if (bestCandidates.stream().allMatch(candidate -> candidate.surplus < 0)) {
            return List.of(bestCandidates.getFirst().priceTicks);
        }
        return bestCandidates.stream().map(Candidate::priceTicks).toList();
    }

    private static Candidate evaluatePrice(List<BookOrder> orders, int ticks) {
        long demand = 0;
        long supply = 0;
        for (BookOrder order : orders) {
            long quantity = order.allowsPrice(ticks) ? order.leavesQuantity : 0;
            demand += order.isBuy ? quantity : 0;
            supply += order.isBuy ? 0 : quantity;
        }
        return new Candidate(ticks, Math.min(demand, supply), demand - supply);
    }
}
