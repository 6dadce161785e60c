# Test changes for trades and scheduled auctions

- `BrokerGuideTest` treats TradeDate(75) as a variable field, like TransactTime. `TradesTest` checks its value.
- `TradingHoursChecker` accepts a reject for a closed venue from the earliest random end of a closing auction. It is unchanged for a calendar without auctions.
- A seed with a daily limit excuses the unsolicited cancels of that one firm, because the limit cancels a sell that would trade above its price.
- `RecordsTest` uses 59=5 as its unsupported TimeInForce with complete terms, because 59=6 with an ExpireDate is now accepted.
