# Both clients printed a password that a server quoted

- **Found by** a model testing the fixes of the clients and connectors.
- **Symptom.** `pelagic get` and a relay's log showed a password that the server's JSON error quoted. So did the TypeScript client's errors, in
  their message, their `details` and the `cause` of a parse error.
- **Cause.** Both copied the server's text into their errors.
- **Fix.** Of a server that receives credentials, an error keeps only the status and a code of the API. The TypeScript client keeps the body in a
  private field, and drops the parser's error.
  In Rust, an error document with status 200 counts as an error too, and a certificate's parse error omits the string that it rejects.
  `pelagic status` prints only a document that is a status.
- **Rejected.** Searching the text for the secret needs a pattern per encoding, which took the connectors two attempts. They need it, since a
  JSON-RPC error has no other content. Here the code names the cause.
- **Tests.** `error_keeps_only_an_api_code_of_a_server_that_quotes_the_credentials`, `error_quotes_no_string_of_a_response_with_status_200`, and "shows no credentials that the server quotes".
- **Cost.** Errors of such an endpoint lack the server's message.
