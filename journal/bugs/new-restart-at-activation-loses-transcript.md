# A restart at the Activate lost the transcript

**Found by** a model that tested upgrades on real processes, in 4 of 4 runs; 0.4.0 has it too.

**Symptom.** A member with `retain_transcripts` is restarted as it logs the activation. `verify-transcript` then finds no dealings.

**Cause.** The archive is written after the Activate, and only memory recorded that it was due.

**Fix.** After a start, such a member looks for the newest sharing's archive, and downloads a missing one by the hashes in the transcript. The download has the members' usual rate and 15 s.

That archive first lacked the accused dealings, so `verify-transcript` omitted the disqualifications; a review found that by reading. The member now downloads those of its stored complaints too. No peer need hold them, so it waits for half of the 15 s at most.

**Not fixed.** The peers serve the dealings for 15 s and from memory, so a longer stop, or a restart of all in that second, still loses it. A tester showed the latter on processes, twice; `archive_is_downloaded_from_peers_that_have_restarted` is expected to fail. The members that keep an archive without that setting download none.
Writing the archive before the Activate would cover those. By reading, it would put up to 50 MB of writes before the endorsements, and leave the archive of a rival draft, which `verify-transcript` would call a mismatch.

**Tests.** `member_that_restarts_before_it_stores_a_transcript_downloads_it`, `downloaded_archive_has_the_accused_dealing` and `archive_is_stored_although_no_peer_serves_the_accused_dealing`.
