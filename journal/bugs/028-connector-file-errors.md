# A usage error of `pelagic-ethereum` quoted a secret

- **Found by** a model testing users' mistakes with files.
- **Symptom.** A base64 token that was given as the path of `--chain-token-file` was printed whole. A key file that was given as `--anchor` had
  its first 10 characters printed.
- **Cause.** Commander and `readFileSync` quote the path, and `JSON.parse` the text. The filter knew only URLs and long hex.
- **Fix.** An error about a file has the option's name and a cause of its own, which also names UTF-16.
- **Test.** "an error about a file names the cause ...", in `ethereum/test/credentials.test.ts`.
- **Cost.** The message lacks a mistyped path.
