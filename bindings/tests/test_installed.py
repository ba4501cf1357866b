"""Installs both bindings in a temporary directory, as docs/bindings.md says, and tests them there."""

import importlib
import importlib.metadata
import json
import os
import pickle
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import pelagic_certificate as package  # noqa: TC004 (setUpModule installs and imports it)

ROOT = Path(__file__).resolve().parents[2]
VECTORS = json.loads((ROOT / "vectors/certificates.json").read_text())
ANCHOR = json.dumps(VECTORS["anchor"]).encode()
CASES = {case["name"]: bytes.fromhex(case["encoded"]) for case in VECTORS["cases"]}
FINAL = CASES["with receipt"]
MAX_INPUT_SIZE = 65536
# Every other invalid case has the code invalid_signature.
EXPECTED_CODES = {
    "correctly signed, epoch 0 past its handoff height": "epoch_mismatch",
    "correctly signed, epoch 1 at the handoff height of epoch 0": "epoch_mismatch",
    "correctly signed, height below first_height": "height_below_first",
    "correctly signed, 266 signers": "below_quorum",
    "correctly signed, padding bit set": "padding_bit_set",
    "correctly signed, version 2": "unsupported_version",
    "correctly signed, committee of 3": "invalid_committee_size",
    "correctly signed, committee of 1001": "invalid_committee_size",
    "identity signature": "invalid_point",
    "signature off the curve": "invalid_point",
    "signature plus a torsion point": "invalid_point",
    "compression flag clear": "invalid_point",
    "x coordinate not reduced": "invalid_point",
    "truncated": "invalid_length",
    "trailing byte": "invalid_length",
    "signature reused as receipt": "invalid_receipt",
}
HEADER = struct.Struct(">xQQQI32s32s32s32sH")
HEADER_FIELDS = (
    *("epoch", "height", "round", "view"),
    *("block_hash", "parent_hash", "committee_root", "transcript_root", "committee_size"),
)
SANITIZED_CC = "cc -std=c99 -Wall -Wextra -Werror -fsanitize=address $(pkg-config --cflags pelagic)"

# The fields of a certificate, or the code and message of an error, as print_result.c prints them.
Result = dict[str, str]


def run_shell(script: str, *arguments: str | bytes, directory: Path = Path()) -> str:
    command: list[str | bytes] = ["bash", "-euo", "pipefail", "-c", script, "bash", *arguments]
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_blocks(heading: str, language: str) -> list[str]:
    """Returns the code blocks in `language` of the section `heading` of the documentation."""
    section = (ROOT / "docs/bindings.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(rf"^```{language}\n(.*?)^```", section, re.DOTALL | re.MULTILINE)


def format_value(value: int | bytes) -> str:
    return value.hex() if isinstance(value, bytes) else str(int(value))


def decode_fields(encoded: bytes) -> Result:
    fields = dict(zip(HEADER_FIELDS, HEADER.unpack_from(encoded), strict=True))
    bitmap = encoded[HEADER.size :][: (fields["committee_size"] + 7) // 8]
    fields["signer_bitmap"] = bitmap
    fields["signer_count"] = int.from_bytes(bitmap, "little").bit_count()
    fields["is_final"] = len(encoded) == HEADER.size + len(bitmap) + 96
    return {name: format_value(value) for name, value in fields.items()}


def setUpModule() -> None:
    directory = Path(tempfile.mkdtemp(prefix="pelagic-bindings-"))
    unittest.addModuleCleanup(shutil.rmtree, directory)
    os.chdir(directory)
    prefix = directory / "prefix"
    run_shell('"$1" -m venv "$2"', sys.executable, str(prefix))
    os.environ.update(
        PREFIX=str(prefix),
        PATH=f"{prefix}/bin:{os.environ['PATH']}",
        PKG_CONFIG_PATH=f"{prefix}/lib/pkgconfig",
        LD_LIBRARY_PATH=f"{prefix}/lib",
    )
    for heading in ("C", "Python"):
        run_shell(read_blocks(heading, "sh")[0], directory=ROOT)

    shutil.copytree(ROOT / "bindings/tests", ".", dirs_exist_ok=True)
    run_shell(f"{SANITIZED_CC} print_result.c $(pkg-config --libs pelagic) -o print_result_shared")
    run_shell(f"{SANITIZED_CC} print_result.c $PREFIX/lib/libpelagic.a -o print_result_static")
    sys.path.insert(0, str(next(prefix.glob("lib/python*/site-packages"))))
    globals()["package"] = importlib.import_module("pelagic_certificate")


def verify_in_c(program: str, anchor: bytes, contents: bytes, requires_receipt: bool) -> Result:
    Path("anchor").write_bytes(anchor)
    Path("certificate").write_bytes(contents)
    output = run_shell('"$1" "$2" anchor certificate', program, "final" if requires_receipt else "optional")
    return dict(line.split(" ", 1) for line in output.splitlines())


def verify_in_python(
    anchor: bytes | str, contents: bytes | bytearray | str, requires_receipt: bool
) -> Result:
    verify = package.verify_final if requires_receipt else package.verify_allowing_no_receipt
    try:
        certificate = verify(package.TrustAnchor(anchor), contents)
    except package.PelagicError as error:
        return {"code": error.code, "message": str(error)}
    return {name: format_value(getattr(certificate, name)) for name in decode_fields(FINAL)}


class EveryBindingTest(unittest.TestCase):
    def verify_everywhere(
        self, contents: bytes, anchor: bytes = ANCHOR, requires_receipt: bool = True
    ) -> Result:
        """Returns the result, on which Python and both forms of the C library must agree."""
        result = verify_in_python(anchor, contents, requires_receipt)
        for program in ("./print_result_shared", "./print_result_static"):
            self.assertEqual(verify_in_c(program, anchor, contents, requires_receipt), result, program)
        return result

    def test_passes_every_vector(self) -> None:
        self.assertLessEqual(EXPECTED_CODES.keys(), CASES.keys())
        for case in VECTORS["cases"]:
            with self.subTest(case["name"]):
                encoded = CASES[case["name"]]
                result = self.verify_everywhere(encoded, requires_receipt=False)
                final_result = self.verify_everywhere(encoded)
                if case["valid"]:
                    self.assertEqual(result, decode_fields(encoded))
                else:
                    self.assertEqual(result["code"], EXPECTED_CODES.get(case["name"], "invalid_signature"))
                if result.get("is_final") == "0":
                    self.assertEqual(final_result["code"], "missing_receipt")
                else:
                    self.assertEqual(final_result, result)

    def test_accepts_files_as_users_save_them(self) -> None:
        document = json.dumps({"chain_id": "pelagic-1", "encoded": FINAL.hex()}, indent=2)
        anchor = json.dumps(VECTORS["anchor"], indent=2).replace("\n", "\r\n")
        for text in (f"0X{FINAL.hex().upper()}\r\n", f"{FINAL.hex(chr(10), 30)}\n", document):
            self.assertEqual(verify_in_python(f"\ufeff{anchor}", f"\ufeff{text}", True), decode_fields(FINAL))
            for encoding in ("utf-8", "utf-8-sig", "utf-16"):
                result = self.verify_everywhere(text.encode(encoding), anchor.encode(encoding))
                self.assertEqual(result, decode_fields(FINAL), (text, encoding))

    def test_names_the_reason_for_malformed_input(self) -> None:
        for contents, code in (
            ("", "invalid_length"),
            ("certificate.json", "invalid_hex"),
            ("{", "invalid_json"),
            (json.dumps({"block_hash": "00" * 32, "encoded": FINAL.hex()}), "field_mismatch"),
            (json.dumps({"chain_id": "other\0", "encoded": FINAL.hex()}), "chain_id_mismatch"),
        ):
            self.assertEqual(self.verify_everywhere(contents.encode())["code"], code)
        self.assertEqual(
            self.verify_everywhere(FINAL, ANCHOR.replace(b"43200", b"0")),
            {"code": "invalid_anchor", "message": "epoch_length is 0; expected at least 1"},
        )

    def test_refuses_input_past_the_limit(self) -> None:
        contents, anchor = FINAL.hex().encode().ljust(MAX_INPUT_SIZE), ANCHOR.ljust(MAX_INPUT_SIZE)
        self.assertEqual(self.verify_everywhere(contents, anchor), decode_fields(FINAL))
        self.assertEqual(self.verify_everywhere(contents + b" ", anchor)["code"], "too_large")
        self.assertEqual(self.verify_everywhere(contents, anchor + b" ")["code"], "too_large")

    def test_runs_documented_examples(self) -> None:
        Path("anchor.json").write_bytes(ANCHOR)
        expected = "height {height} is final: block {block_hash}\n".format_map(decode_fields(FINAL))
        for heading, language, file_name in (("C", "c", "verify.c"), ("Python", "python", "verify.py")):
            Path(file_name).write_text(read_blocks(heading, language)[0])
            scripts = read_blocks(heading, "sh")[1:]
            self.assertTrue(scripts)
            for script in scripts:
                Path("certificate.json").write_text(json.dumps({"encoded": FINAL.hex()}))
                self.assertEqual(run_shell(script), expected)
                Path("certificate.json").write_text(json.dumps({"encoded": FINAL[:-48].hex()}))
                self.assertRegex(run_shell(f"! ({script}) 2>&1"), "^missing_receipt: certificate at height")
        run_shell(
            '"$1" -m mypy --strict --python-executable $PREFIX/bin/python verify.py >&2', sys.executable
        )


class CLibraryTest(unittest.TestCase):
    def test_refuses_bad_pointers_and_lengths(self) -> None:
        run_shell(f"{SANITIZED_CC} check_arguments.c $(pkg-config --libs pelagic) -o check_arguments")
        run_shell('./check_arguments "$@"', ANCHOR, FINAL.hex())

    def test_truncates_message_between_characters(self) -> None:
        contents = json.dumps({"chain_id": "é" * 200, "encoded": ""}).encode()
        result = verify_in_c("./print_result_shared", ANCHOR, contents, True)
        self.assertEqual(result["message"], 'chain_id "' + "é" * 122)

    def test_links_from_cpp(self) -> None:
        source = "#include <pelagic.h>\nint main() { pelagic_free_anchor(nullptr); }"
        run_shell(
            'c++ -Wall -Werror -x c++ - $(pkg-config --cflags --libs pelagic) <<<"$1" && ./a.out', source
        )


class PythonPackageTest(unittest.TestCase):
    def test_stub_matches_module(self) -> None:
        # The stub describes the package, which exports everything from the extension inside it.
        Path("allowlist").write_text("pelagic_certificate.pelagic_certificate\n")
        script = 'PYTHONPATH=$2 "$1" -m mypy.stubtest --allowlist allowlist pelagic_certificate >&2'
        run_shell(script, sys.executable, sys.path[0])

    def test_includes_license(self) -> None:
        text = importlib.metadata.distribution("pelagic-certificate").read_text("licenses/LICENSE")
        self.assertEqual(text, (ROOT / "LICENSE").read_text())

    def test_names_the_expected_types(self) -> None:
        self.assertEqual(verify_in_python(ANCHOR, bytearray(FINAL), True), decode_fields(FINAL))
        with self.assertRaisesRegex(TypeError, "contents is dict; expected bytes, bytearray or str"):
            package.TrustAnchor(VECTORS["anchor"])

    def test_only_verification_creates_or_changes_a_certificate(self) -> None:
        self.assertRaises(TypeError, package.Certificate)
        certificate = package.verify_allowing_no_receipt(package.TrustAnchor(ANCHOR), FINAL[:-48])
        self.assertRaises(AttributeError, setattr, certificate, "is_final", True)

    def test_pickles_anchor_and_error(self) -> None:
        anchor = pickle.loads(pickle.dumps(package.TrustAnchor(ANCHOR)))
        fields = {name: getattr(anchor, name) for name in VECTORS["anchor"]}
        self.assertEqual(fields | {"group_public_key": anchor.group_public_key.hex()}, VECTORS["anchor"])
        with self.assertRaises(package.PelagicError) as context:
            package.verify_final(anchor, FINAL[:-48])
        self.assertEqual(pickle.loads(pickle.dumps(context.exception)).code, "missing_receipt")

    def test_threads_share_an_anchor(self) -> None:
        anchor = package.TrustAnchor(ANCHOR)
        with ThreadPoolExecutor(4) as pool:
            encodings = set(pool.map(lambda _: package.verify_final(anchor, FINAL).encoded, range(100)))
        self.assertEqual(encodings, {FINAL})


if __name__ == "__main__":
    unittest.main()
