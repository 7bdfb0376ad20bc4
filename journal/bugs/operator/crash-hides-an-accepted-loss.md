# operator/crash-hides-an-accepted-loss

**Showed.** Two of three voters were empty. `accept-loss` was interrupted once they had gone on, and all three crashed. Answers then lacked a batch and named no loss. An independent check of recovery saw the same without a crash, with the command at a gateway of `02dc40cf`.

**Cause.** The presumed loss was only in memory, and only the command put it into the log. A voter that had fetched the log meanwhile no longer looked empty.

**Fix.** An empty voter syncs `witness/presumed-loss` before it takes part, shows that to every inquiry, and testifies by itself until the loss is accepted. An interrupted command leaves the ledger stopped, and asking for it again.

**Test.** The case, and `a_presumed_loss_is_named_wherever_its_acceptance_is_interrupted`.
