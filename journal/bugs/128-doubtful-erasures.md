# 128: Two commands erased a share on doubtful evidence

**Found by** the models that fixed [bug 128](128-decommission-of-a-copy-erased-the-live-share.md), who left these cases open because the files do not show which is meant. That argument only rules out a correct *guess*. Both now refuse, and lose nothing.

| case | fix | cost | test |
| --- | --- | --- | --- |
| `decommission --force` erased a linked `secrets/` that a copy shares, which had never started | It refuses a link to any share or key, before it stops the node. The operator removes the link, or shreds its files | One manual step with a linked `secrets/` | `decommissioning_spares_the_linked_secrets_of_a_copy_that_has_never_started` |
| A start by hand erased a live share that 0.4.0 had listed | If only earlier releases have written the list, a start erases a listed share only below an unlisted floor. Otherwise it stops, and names both remedies | A restore that coincides with the upgrade needs one manual step | `start_by_hand_neither_erases_nor_uses_a_share_that_0_4_has_listed`, `start_by_hand_erases_a_listed_share_below_the_floor` |
| [The switch revived a share](128-switch-revived-an-erased-share.md) of a refresh, if the directory lacked its certificate's share | The same refusal. And a record that this release has written for a start by hand counts as no switch | None | `switch_from_0_4_unlists_no_share_that_its_certificate_does_not_bound` |

**Rejected, by argument.** Starting without the share, and keeping its file: it heals by itself, but a restored share would stay on the disk unnoticed. Asking peers whose shares are not listed: `f` dishonest and `f` absent members would confirm a restored one.

## A vault that fails at the switch

0.4.0 runs the new binary only at a reload or [start](new-late-vault-dropped-the-upgrade.md), with `--check-host`, and at the switch, by `exec`. That check now calls the vault, so 0.4.0 schedules no upgrade while it fails (`host_check_fails_while_the_vault_does`).
If the vault loses its keys after the reload, and still fails at the switch, the only copy is in the memory that the `exec` discards. No code of this release runs in between, so no fix exists here.
