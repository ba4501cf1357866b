"""Runs the container of a StatefulSet with the user, mounts and modes that the kubelet would give it."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import yaml

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[1]
HOST_DIRECTORIES = ["usr", "bin", "lib", "lib64", "dev", "proc", "sys"]
Files = dict[str, bytes]


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


def load_manifest(name: str) -> dict[str, Any]:
    """Returns the last document of each kind."""
    documents = yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes" / name).read_text())
    return {document["kind"]: document for document in documents}


class Pod:
    """Its volumes outlast its container. `sources` has the files of each Secret and ConfigMap, by name."""

    def __init__(self, stateful_set: dict[str, Any], sources: dict[str, Files]) -> None:
        self.spec = stateful_set["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.directory = Path(stateful_set["metadata"]["name"]).resolve()
        self.root = self.directory / "root"
        self.claims = [claim["metadata"]["name"] for claim in stateful_set["spec"]["volumeClaimTemplates"]]
        containerfile = (DEPLOY_DIRECTORY / "container/Containerfile").read_text()
        self.entrypoint: list[str] = json.loads(re.findall(r"(?m)^ENTRYPOINT (.*)", containerfile)[0])
        for name in self.claims:
            image = self.directory / f"{name}.img"
            (self.directory / name).mkdir(parents=True)
            run_command("truncate", "--size=128M", image)
            run_command("mkfs.ext4", "-q", "-T", "default", image)
            run_command("mount", "--options=loop", image, self.directory / name)
        for volume in self.spec["volumes"]:
            source = volume.get("secret") or volume["configMap"]
            files = sources[source.get("secretName") or source["name"]]
            self.project_files(volume["name"], files, source.get("defaultMode", 0o644))
        self.mount_root()

    def project_files(self, volume_name: str, files: Files, mode: int) -> None:
        """Writes each file behind the kubelet's two symbolic links."""
        volume = self.directory / volume_name
        (volume / "..version").mkdir(parents=True)
        (volume / "..data").symlink_to("..version")
        for name, content in files.items():
            (volume / "..version" / name).write_bytes(content)
            (volume / "..version" / name).chmod(mode)
            (volume / name).symlink_to(f"..data/{name}")
        self.apply_file_system_group(volume, "ug+r")

    def apply_file_system_group(self, volume: Path, access: str) -> None:
        run_command("chgrp", "--recursive", str(self.spec["securityContext"]["fsGroup"]), volume)
        run_command("chmod", "--recursive", access, volume)
        run_command("find", volume, "-type", "d", "-exec", "chmod", "ug+x,g+s", "{}", "+")

    def mount_root(self) -> None:
        """Builds the container's root from the host's system directories, in place of the image."""
        self.root.mkdir()
        run_command("mount", "--types=tmpfs", "--options=mode=755", "root", self.root)
        for name in filter(os.path.exists, (f"/{name}" for name in HOST_DIRECTORIES)):
            run_command("mount", "--rbind", "--mkdir", name, f"{self.root}{name}")
        program = Path(f"{self.root}{self.entrypoint[0]}")
        run_command("mount", "--types=tmpfs", "--options=mode=755", "programs", program.parent)
        shutil.copy(os.environ["PELAGIC_BINARY"], program)
        shutil.copy("/usr/bin/setpriv", program.parent)
        for mount in self.container["volumeMounts"]:
            options = "--options=bind," + ("ro" if mount.get("readOnly") else "rw")
            target = f"{self.root}{mount['mountPath']}"
            run_command("mount", options, "--mkdir", self.directory / mount["name"], target)
        (self.root / "etc/hosts").write_text("127.0.0.1 localhost pelagic-validator\n")
        if self.container["securityContext"]["readOnlyRootFilesystem"]:
            run_command("mount", "--options=remount,ro", self.root)

    def start_container(self) -> subprocess.Popen[bytes]:
        """Returns `unshare`, whose only child is the container's process 1."""
        for name in self.claims:
            self.apply_file_system_group(self.directory / name, "ug+rw")
        context = self.spec["securityContext"]
        user = f"--reuid={context['runAsUser']} --regid={context['runAsGroup']} --groups={context['fsGroup']}"
        launcher = (
            f"unshare --pid --fork --root={self.root} setpriv {user} --bounding-set=-all --no-new-privs"
        )
        environment = {variable["name"]: variable["value"] for variable in self.container.get("env", [])}
        command = [*launcher.split(), *self.entrypoint, *self.container["args"]]
        return subprocess.Popen(
            command, env={"PATH": "/usr/bin", "KUBERNETES_SERVICE_HOST": "127.0.0.1", **environment}
        )

    def list_probe_urls(self) -> list[str]:
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        requests = [probe["httpGet"] for key, probe in self.container.items() if key.endswith("Probe")]
        return [f"http://127.0.0.1:{ports[request['port']]}{request['path']}" for request in requests]
