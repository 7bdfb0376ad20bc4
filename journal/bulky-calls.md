# Bulky calls

## The problem

The ledger's state, its chunks and manifests each went in one call with a fixed 5 s. A call that needed longer failed, and began again from nothing, so [a manifest](bugs/repair/manifest-never-crosses-a-slow-link.md) of 4.2 MB never crossed 10 Mbit/s and [a state](bugs/ledger/state-outgrows-its-message.md) of 263 MiB never crossed anything.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Timeouts that double, as for rows | Each failed try still sends all its bytes, and a dead node is noticed ever later. |
| A message for chunks of each thing | Manifests have four calls, and two of them make their reply on the spot. A chunk of 1 MiB still has a fixed timeout, and four in flight need 7 Mbit/s. |
| **A request says `IS_BULKY`, and the net does the rest** | Chosen. |

TCP's transport already cut large messages into packets. It now notes each one, and a bulky call times out only after silence. That needs no new message, so it also works beside the release before.
From version 13 on, a reply of over 2 MiB is parked at its node and pulled in pieces, each of which is repeated for 20 s if it goes unanswered. Calls that hedge for one thing share their progress, and pull one at a time.
The ledger's files and segments keep their own chunks, which reach the disk as they come. Those calls are bulky too.

## What failed

A lender's checkpoint can take longer than any timeout. At first the borrower waited for as long as the lender answered greetings. The storm of the ledger's suite loses one message in a hundred, and 3 of 40 seeds then waited minutes for a reply that was gone.
The borrower now repeats its request while the first stays open, and a lender that is at work says so.

The head was to be a parked reply too. But its loan would have ended while it was on its way, and it is a file already.
