import { test } from "node:test";
import { runInNamespace } from "../test-support/examples.ts";

test("runs each example of docs/integration.md as printed", () =>
  runInNamespace(new URL("guide/integration.ts", import.meta.url)));
