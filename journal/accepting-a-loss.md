# What `accept-loss` may assume

**The problem.** The command trusted whatever was left: [empty disks as witnesses](bugs/operator/accepted-loss-of-two-disks-is-silent.md), and [the tokens of an old ledger](bugs/operator/accepted-loss-revives-a-token.md).
And it [could check no token](bugs/operator/admin-cannot-accept-a-loss.md) but the root's.

## Empty disks

| option | verdict |
| --- | --- |
| Name a loss whenever the operator ends a wait. | Every power loss with a dead site would mark all tables for good, though nothing is lost. |
| Count a voter without a log as empty. | The runbook moves `ledger` away from all voters but one, and loses nothing. |
| Count one without a log and without a high-water mark. | Chosen. A founding and a migration are excused. |

Only the empty voters hold back. They are a quorum with the silent ones, so no leader is elected without one of them.
They testify to a log position that no ledger has, which needs no new command or message, and so works before `finalize`.

A first version excused a cluster in which no member had a high-water mark, as newly founded. One seed of the test cut the survivor's power before its first mark was synced, and the loss went unnamed. It now asks whether the log has a timeline.

The testimony was at first only in memory, [where a crash lost it](bugs/operator/crash-hides-an-accepted-loss.md). It is now a file of its own. In the high-water mark it would have made the voter stop and set its data aside once the loss was accepted. A gateway of the release before needs the command twice.
If one disk is empty and one voter is gone, a loss is named even where the survivor had everything. Nobody can tell.

## Tokens

| option | verdict |
| --- | --- |
| Tell the operator to revoke again. | A stolen token works meanwhile, or for good. |
| Keep revocations beside the high-water marks. | Only replicas see them, and theirs are the disks that went back. |
| Begin a timeline at each revocation, so that a witness shows whether there was one. | The witness that speaks need not have seen the last entry. |
| Revoke every token. | Chosen. The leader puts ordinary revocations into the entry that accepts the loss, so every release applies it alike. |

It costs the operator new tokens for all clients, as a restore does. Ending a mere wait revokes none.

An admin's token is checked in the best log among voters that meet every quorum, which has every committed revocation unless a disk is old. The gateway's own replica would not do: it may have been down during `revoke`.
Before `finalize` only a gateway that has such a log can do this.
