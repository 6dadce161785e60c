# The FIX codec

## Problem

A gateway parses one order and encodes one or more reports for every request, on its one thread. The aim was 200 ns to
parse and validate an order, 120 ns to encode a report, and no allocation.

## Timings

A plain loop, not JMH, over 512 distinct FIX 4.4 limit orders (165 bytes, 16 fields) and 512 reports (223 bytes, a
quarter of them fills) in direct buffers. Each figure is ns per message in the fastest of 2,000 passes, with the median
pass in brackets, for three runs. The machine was a 32-core AMD EPYC that was also running builds (load 10), so the
medians are inflated and differences under about 20% mean nothing. The variants of a run ran at the same time.

| step | A: Agrona accessors, byte loops | B: private padded array, word arithmetic | B without Agrona bounds checks |
| --- | --- | --- | --- |
| frame and checksum | 55 (71), 56 (71), 50 (51) | 71 (84), 55 (57), 58 (74) | 40 (61), 54 (56), 48 (63) |
| parse | 178 (234), 156 (174), 168 (172) | 223 (252), 153 (164), 192 (232) | 200 (241), 192 (246), 192 (249) |
| parse and validate | 427 (538), 318 (442), 322 (472) | 282 (466), 264 (288), 316 (432) | 349 (489), 377 (433), 259 (461) |
| frame, parse, validate, translate | 624 (994), 483 (821), 630 (862) | 522 (675), 405 (563), 415 (723) | 466 (652), 501 (648), 376 (451) |
| encode a report | 367 (499), 275 (304), 363 (465) | 270 (357), 230 (322), 227 (310) | 220 (249), 203 (266), 201 (225) |

No step allocated a byte after warm-up, by the thread's allocation counter.

B is the product. Both aims are missed: the best runs give about 265 ns to parse and validate and 230 ns to encode. At
the venue's peak of 12,500 orders/s per gateway, the codec takes about 1% of a core.

- A read every byte through `DirectBuffer` and stored the write position after every byte.
- B copies the frame into an array with a closing SOH and padding, so no scan tests a limit, and it converts up to eight
  digits per word. The writer stages the body in an array and prepends BodyLength, where A guessed three digits and
  moved the body if wrong. These changes went in together, so their separate gains are unknown.
- Wrong guess: converting tags a word at a time would speed up parsing. It stayed at about 10 ns per field; the gain is
  in validation, translation and encoding. Not tried: a bitmap of all separators first, which would break the
  dependency of each field's scan on the one before.

## One dictionary for three versions

Options were a dictionary per version, or their union. The union is 9 KB, and accepts the FIX 4.4 fields that FIX 4.2
engines borrow, such as Password(554). Versions differ in their message types, highest tag and enumerated values. The cost is that a
FIX 4.4 session may send a few fields in a message where only FIX 5.0 defines them; they follow [the same policy](order-fields.md) as there. `DictionaryTest`
builds each message with every field of each QuickFIX/J dictionary, so a missing field fails a test.

User-defined tags are rejected on session messages other than Logon, because `14a_BadField.def` demands it.

## Resynchronising after a garbled frame

Searching again from the second byte would save the messages that an excessive BodyLength overlaps. But it sums up to
8 KiB again for each 17-byte false header, and it can read the content of a data field as a message. Skipping the whole
declared body is linear, and `2m_BodyLengthValueNotCorrect.def` expects it. A resend recovers what was skipped.

A data field with a wrong length is rejected instead of dropped, because its resend would be just as wrong, forever.

## Limits of the stock dictionaries

- FIX 4.4 types MassCancelRejectReason(532) as one character and yet lists the value 99, so the venue omits the field
  where only 99 fits.
- OrderCancelReject has no Parties group, so a drop copy names its origin in the header, with OnBehalfOfCompID(115).
- FIX 4.2 has no OrderMassCancelReport. An ExecutionReport on no order takes its place.
