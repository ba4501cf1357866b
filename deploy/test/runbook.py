"""Runs the shell commands of the documentation as they are written."""

import os
import re
import subprocess
import textwrap
from pathlib import Path

from network import TIMEOUT_SECONDS

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"


def run_shell(script: str, **variables: object) -> str:
    """Returns the standard output of `script`, which must succeed."""
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    command = ["bash", "-euo", "pipefail", "-c", script]
    result = subprocess.run(
        command, env=environment, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS, check=False
    )
    assert result.returncode == 0, f"exit status {result.returncode} of:\n{script}\n{result.stdout}"
    return result.stdout.strip()


class Procedure:
    """The `sh` blocks of one section. `block_count` makes the test fail when the section gains a block."""

    def __init__(self, page: str, heading: str, block_count: int) -> None:
        section = (DOCS_DIRECTORY / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
        self._name = f"{page}, {heading}"
        self._blocks = [
            textwrap.dedent(block) for block in re.findall(r"```sh\n(.*?) *```", section, re.DOTALL)
        ]
        assert len(self._blocks) == block_count, f"{self._name} has {len(self._blocks)} blocks"

    def get_block(self, index: int) -> str:
        return self._blocks[index]

    def run_block(self, index: int, **variables: object) -> str:
        print(f"running {self._name}, block {index}")
        return run_shell(self._blocks[index], **variables)
