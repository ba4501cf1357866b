# `/v1/history` listed heights that a power loss could take back

- **Found by** a model checking a record of clients' requests, on 0.4.0.
- **Cause.** A validator syncs a height when it first serves it, and this route did not count as serving.
- **Fix.** The route syncs the heights that it lists. The status does not, so that monitoring causes no `fsync`.
- **Cost.** One `fsync` for the requests that follow a new height.
- **Test.** `syncs_a_height_before_serving_it_and_not_earlier`.
