# Sourced by each mutation check. It copies the workspace `root` to `copy_directory`, and enters the copy's crates.
# The caller appends to `names`, and sets `condition` to a Rust expression that tells whether the mutation NAME is enabled.
# shellcheck shell=bash disable=SC2154 # The caller sets `root` and `condition`.

copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
(cd "$root" && cp -r --parents --preserve=timestamps Cargo.toml Cargo.lock crates testing/pelagic-* "$copy_directory")
cd "$copy_directory/crates" || exit
names=()

# Usage: extend_mutation FILE ORIGINAL REPLACEMENT
# FILE is CRATE/PATH, for crates/pelagic-CRATE/src/PATH. In REPLACEMENT, `@` is ORIGINAL,
# and `MUTATED` is whether the last added mutation is enabled.
extend_mutation() {
    local path=pelagic-${1%%/*}/src/${1#*/} source replacement=${3//MUTATED/"${condition/NAME/"${names[-1]}"}"}
    source=$(<"$path")
    if [[ $source != *"$2"* ]]; then
        echo "error: $path does not contain: $2" >&2
        exit 1
    fi
    echo "${source/"$2"/"${replacement/@/"$2"}"}" >"$path"
}
