package io.holdfast.engine.matching;

import java.util.List;
import java.util.function.ToLongFunction;

/** The price rules of an auction, one filter for each sentence of the interface. */
final class ReferenceAuction {
    /** An open order. A market order has the price 0. */
    record Interest(boolean isBuy, long price, long quantity) {
        boolean allowsPrice(long auctionPrice) {
            return price == 0 || (isBuy ? auctionPrice <= price : auctionPrice >= price);
        }
    }

    private record Candidate(long price, long demand, long supply) {
        long getVolume() {
            return Math.min(demand, supply);
        }
    }

    private ReferenceAuction() {}

    /** Returns 0 if nothing trades. */
    static long findPrice(List<Interest> book, long referencePrice) {
        List<Candidate> candidates = book.stream()
                .map(Interest::price)
                .filter(price -> price != 0)
                .distinct()
                .map(price -> new Candidate(price, sumQuantities(book, true, price), sumQuantities(book, false, price)))
                .filter(candidate -> candidate.getVolume() > 0)
                .toList();
        candidates = keepLowest(candidates, candidate -> -candidate.getVolume());
        candidates = keepLowest(candidates, candidate -> Math.abs(candidate.demand - candidate.supply));
        if (candidates.stream().allMatch(candidate -> candidate.demand > candidate.supply)) {
            candidates = keepLowest(candidates, candidate -> -candidate.price);
        } else if (candidates.stream().allMatch(candidate -> candidate.demand < candidate.supply)) {
            candidates = keepLowest(candidates, Candidate::price);
        }
        candidates = keepLowest(candidates, candidate -> Math.abs(candidate.price - referencePrice));
        return candidates.stream().mapToLong(Candidate::price).min().orElse(0);
    }

    private static long sumQuantities(List<Interest> book, boolean isBuy, long price) {
        return book.stream()
                .filter(order -> order.isBuy == isBuy && order.allowsPrice(price))
                .mapToLong(Interest::quantity)
                .sum();
    }

    private static List<Candidate> keepLowest(List<Candidate> candidates, ToLongFunction<Candidate> key) {
        long lowestKey = candidates.stream().mapToLong(key).min().orElse(0);
        return candidates.stream()
                .filter(candidate -> key.applyAsLong(candidate) == lowestKey)
                .toList();
    }
}
