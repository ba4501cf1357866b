# An upgraded relay refused the validators that 0.4.0 had stored

**Found by** the tester of the fix in `137-discovery-dials-private-addresses.md`, which caused it. In a network that is not public, a relay whose configured upstream had left never became ready after its upgrade, and logged no cause.

**Cause.** A `validators-v1.json` without `scope` counted as public. Only an upstream could correct that, and the relay refused each.

**Fix.** Such a file gets the scope of over two thirds of its own URLs, until an upstream supplies the committee's. A dishonest upstream may have chosen those URLs, but the release that stored them connected to them already.
Every file that this release writes has a scope. The relay also warns once if the committee's peer addresses do not resolve.

**Cost.** The first start after the upgrade waits up to 2 s for lookups.

**Tests.** `follows_the_loopback_validators_that_release_0_4_has_stored`, `stored_urls_decide_the_scope_only_of_a_file_without_one`.
