# Test changes for market data

| test | before | after | why it is allowed | commit |
| --- | --- | --- | --- | --- |
| `SeededBugTest` | Plants a bug for each violation kind, except those of the controls. | Also omits the five new kinds of market data, because its mock venue has no feed. | No earlier case is changed. `FeedCheckerTest` and `FeedVerifierTest` plant wrong books, trades, bytes and messages. Nothing plants `FEED_TIMED_OUT`. | Subscribe to both feeds in a load run, and compare them with the reports |
