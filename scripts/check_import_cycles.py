"""Exits with 1 if the top-level modules of a shipped crate import each other in a cycle."""

import re
import sys
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

CRATES_DIRECTORY = Path(__file__).parent.parent / "crates"
# Each of these is one component, whose modules define types that refer to each other.
SINGLE_COMPONENT_CRATES = {f"pelagic-{name}" for name in ("crypto", "dkg", "files", "types")}


def read_product_code(path: Path) -> str:
    """Returns the code of the Rust file `path`, without its comments and unit tests."""
    code = re.split(r"#\[cfg\(test\)\]\s*mod \w+ \{", path.read_text())[0]
    return re.sub(r"//.*", "", code)


def build_import_graph(source_directory: Path) -> dict[str, set[str]]:
    """Returns the top-level modules that each top-level module of `source_directory` imports."""
    root_code = "".join(read_product_code(path) for path in source_directory.glob("lib.rs"))
    module_by_export = {
        name: module
        for module, names in re.findall(r"pub(?:\(crate\))? use (\w+)::([^;]*);", root_code)
        for name in re.findall(r"\w+", names)
    }
    graph: dict[str, set[str]] = {}
    for path in source_directory.rglob("*.rs"):
        relative_path = path.relative_to(source_directory)
        module = relative_path.parts[0].removesuffix(".rs")
        if module in ("lib", "main") or "test" in str(relative_path):
            continue
        is_top_level = len(relative_path.parts) == 1 or relative_path.parts[1] == "mod.rs"
        prefix = "(?:crate|super)" if is_top_level else "crate"
        imports = re.findall(prefix + r"::(\w+|\{[^;]*\})", read_product_code(path))
        names = {name for text in imports for name in re.findall(r"(?<![:\w])\w+", text)}
        graph.setdefault(module, set()).update(
            {module_by_export.get(name, name) for name in names} - {module}
        )
    return graph


def main() -> int:
    cycle_count = 0
    for crate in sorted(CRATES_DIRECTORY.iterdir()):
        if crate.name not in SINGLE_COMPONENT_CRATES:
            try:
                TopologicalSorter(build_import_graph(crate / "src")).prepare()
            except CycleError as error:
                print(
                    f"{crate.name} has an import cycle: {' -> '.join(reversed(error.args[1]))}",
                    file=sys.stderr,
                )
                cycle_count += 1
    return int(cycle_count > 0)


if __name__ == "__main__":
    sys.exit(main())
