package io.holdfast.marketdata;

record Trade(long tradeId, long price, long quantity) {}
