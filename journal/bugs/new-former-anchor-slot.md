# A former anchor's slot blocked a client after its mark was deleted

- **Found by** a model testing the operator's tools.
- **Symptom.** After a disaster recovery, the user deleted the mark file as the runbook says. The client still refused it as another anchor's.
- **Cause.** Two clients had shared the mark, which left `FILE.slot-1`, and its error named `FILE`.
- **Fix.** Only the file itself must belong to the anchor. Another anchor's slot is neither read nor overwritten, and a corrupt slot's error names it.
  The TypeScript stores keep each anchor apart.
- **Test.** `deleting_the_file_of_a_former_anchor_suffices_and_its_slots_stay`.
- **Cost.** None.
