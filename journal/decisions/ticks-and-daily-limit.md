# Tick tables, adjustments and the daily limit

- A tick table only restricts which prices are accepted. Each of its ticks is a multiple of `tick_size`, so the keys of a book stay in
  that unit and matching does not read the table.
- An adjustment cancels an instrument's orders one by one inside its command, and not by a barrier: a logically cancelled order would
  keep a level key in the old unit. The engine applies nothing else meanwhile, so the pause grows with that instrument's orders.
- The venue does not reprice orders for a corporate action. Each broker gets a cancel report, and enters its orders again.
- The daily limit counts open orders with the executed notional, so a resting order never has to be refused a fill.
