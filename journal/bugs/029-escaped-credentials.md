# An escaped credential reached the log and `/readyz`

- **Found by** a model testing the connectors.
- **Symptom.** A password had a `"`, and a server quoted it in a 401. viem escaped the body as JSON, and both services printed the password.
- **Cause.** The redaction knew only the URL's form of a secret and the decoded one.
- **Fix.** Each character that is no letter or digit also matches its escapes in a URL, HTML and a string literal. Registering whole escaped copies
  was rejected: servers differ in which characters they escape, and the layers nest. Other transformations, such as a hash or another
  base64 alignment, are not recognized.
- **Test.** "redacts a credential in each escaped form, also inside JSON", in `ethereum/test/credentials.test.ts`.
- **Cost.** A larger regular expression, on error paths only.
