# New ways to get a floor let a wiped member derive an erased share

**Found by** a model that tested the fixes of [bug 133](133-reseated-leaver.md) and the [unusable floors](new-unusable-floors.md) on processes. None of these is in a release.

**Symptom.** A member missed its handoff, derived its share, served, retired, erased the share and deleted its data. At its next start, one lagging peer sufficed for it to derive that share again, without its locks.
Version 0.4.0 derives nothing in all three cases.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| 0.3.0 starts once on a new host's empty directory, after the chain's upgrade | The conversion gave the floor 0 to every old directory without a share | It also needs a control log, which no upgraded peer sends to that release | `conversion_gives_a_floor_only_to_a_directory_with_a_log_and_no_share_from_before_floors` |
| A read-only `first-start.json` stays, and the leaver deletes both volumes | Only the list of erased secrets refused a second import | `can_delete_data` is false while that file exists, and `decommission` names it | `leaver_may_delete_its_data_only_once_its_read_only_first_start_file_is_removed` |
| It returns to an earlier host, whose data was deleted, and which it left without `migrate` | That host's list still retains its floor | [A quorum must confirm the epoch](new-old-floor-derived-an-erased-share.md) | `former_host_without_data_derives_no_erased_share` |

**The file.** A floor that takes effect only once the file is gone would also cover a member that loses both volumes. It was rejected, since a seated joiner would then wait for its operator while a quorum needs it.
Such a member counts among the `f` until it is ready, unlike a leaver.

**The earlier host.** Its files and its peers' answers equal those of bug 133, in which the node must derive the share, so no rule separates them. In 0.4.0 the same holds for an earlier host that has kept its data.
The retained floor stays, because bug 133 lost the group key by ordinary faults, whereas a fork here also needs `f` dishonest members and `f` that have missed the end of the epoch.

**Cost.** A Kubernetes leaver must remove `first-start.json` from its Secret before it may delete its data, as the manual already asked.
