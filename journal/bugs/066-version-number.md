# The build called itself 0.2.0

**Found by** a model testing the operator's tools.

**Symptom.** `pelagic members` could not show who had upgraded.

**Cause.** The version was to be raised at the release.

**Fix.** Every crate and package is 0.3.0.

**Tests.** `version_is_the_newest_one_of_the_changelog`.
