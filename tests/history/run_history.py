"""Records clients of a local cluster under faults, and checks the record. See README.md."""

import argparse
import asyncio
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from check_history import FINAL_QUIET_SECONDS, check_directory
from cluster import BACKUP_BUCKET, CLIENT_GROUP_ID, KEY_LIFETIME_SECONDS, Cluster, write_key_file
from faults import FaultInjector
from monitor import Monitor
from promotion import BACKUP_OPTION, promote_backup
from workload import WorkloadOptions, record_workload

sys.path += [str(Path(__file__).parent.parent / name) for name in ("faults", "proxies")]
from proxies import DEFAULT_PROXIES, SHIPPED_PROXIES, Proxy


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration", type=float, default=300, help="seconds in which incidents start")
    parser.add_argument("--call-count", type=int, default=0, help="extend --duration until the record has this many calls")
    parser.add_argument("--fault-count", type=int, default=0, help="extend --duration until the record has this many faults")
    parser.add_argument("--first-port", type=int, default=20000, help="the store's port; the nodes use the next ones")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument("--worker-count", type=int, default=2, help="client processes")
    parser.add_argument("--namespace-count", type=int, default=15, help="for each client process")
    parser.add_argument("--pause", type=float, default=0.05, help="mean seconds between a client's queries")
    parser.add_argument("--large-kinds", nargs="*", default=["hot", "wide", "bulk"], help="one namespace for each")
    parser.add_argument("--max-segment-rows", type=int, default=6000, help="scatters `hot` and `bulk`; 0 for the default")
    parser.add_argument("--proxies", nargs="*", default=DEFAULT_PROXIES + SHIPPED_PROXIES, help="for the SDK; not with --tls")
    parser.add_argument("--no-backup", dest="has_backup", action="store_false", help="also omits the restore points")
    parser.add_argument("--bucket-count", type=int, default=1)
    parser.add_argument("--profile", default="brief", help="of the simulated store")
    parser.add_argument(
        "--faults", default=",".join(FaultInjector.list_fault_names()), help="default: %(default)s; A+B combines two"
    )
    parser.add_argument("--fault-seconds", default="0.5,2,4,7,12", help="the durations to choose from")
    parser.add_argument("--combined-share", type=float, default=0.3, help="share of incidents with two faults")
    parser.add_argument("--quiet-seconds", type=float, default=4, help="between incidents")
    parser.add_argument("--long-outage", action="store_true", help="end with a storage outage of 70 s")
    parser.add_argument("--encryption", action="store_true", help="of every namespace")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--node-option", action="append", default=[], help="for example --node-option=--validate-reads")
    parser.add_argument("--initial-binary", type=os.path.abspath, help="nodes run this until their first restart")
    parser.add_argument("--faketime-library", help="path of libfaketime, to give the nodes --clocks")
    parser.add_argument("--clocks", default="+0,+20,-20,+1,-3", help="FAKETIME values, one for each node; `+0 x1.04` sets a rate")
    return parser.parse_args()


def run_worker(options: WorkloadOptions, worker_index: int) -> None:
    os.setgid(CLIENT_GROUP_ID)
    asyncio.run(record_workload(options, worker_index))


def start_proxy(cluster: Cluster, name: str, index: int) -> Proxy:
    """Starts a proxy of three nodes. The faults of the clients' links apply to its links."""
    os.setegid(CLIENT_GROUP_ID)
    try:
        return Proxy(name, (cluster.nodes * 2)[index % len(cluster.nodes) :][:3], cluster.directory)  # type: ignore[arg-type]
    finally:
        os.setegid(os.getgid())


def count_new_calls(directory: Path, offsets: dict[Path, int]) -> int:
    """Counts the lines of the record from `offsets` on, and advances those."""
    call_count = 0
    for path in directory.glob("history-*.jsonl"):
        with path.open("rb") as file:
            file.seek(offsets.get(path, 0))
            call_count += file.read().count(b"\n")
            offsets[path] = file.tell()
    return call_count


def run_faults(cluster: Cluster, arguments: argparse.Namespace) -> None:
    injector, generator = FaultInjector(cluster, arguments.seed, arguments.binary), random.Random(arguments.seed)
    names = [name for name in arguments.faults.split(",") if arguments.encryption or name != "key_revocation"]
    schedule: list[str] = []
    deadline = time.monotonic() + arguments.duration
    time.sleep(8)
    offsets: dict[Path, int] = {}
    call_count = fault_count = 0
    while time.monotonic() < deadline or call_count < arguments.call_count or fault_count < max(arguments.fault_count, 1):
        schedule = schedule or generator.sample(names, len(names))
        selected = schedule.pop().split("+")
        if generator.random() < arguments.combined_share:
            selected += [name for name in generator.choice(names).split("+") if name not in selected]
        injector.run_incident(selected, float(generator.choice(arguments.fault_seconds.split(","))), arguments.quiet_seconds)
        fault_count += len(selected)
        call_count += count_new_calls(cluster.directory, offsets)
    if arguments.long_outage:
        injector.run_incident(["outage"], 70, arguments.quiet_seconds)
    time.sleep(FINAL_QUIET_SECONDS)
    if arguments.has_backup:
        # The promoted backup is thus the result of copies that were interrupted under load.
        cluster.set_store_faults([{"kind": {"type": "outage"}, "bucket": BACKUP_BUCKET}])


def record_history(arguments: argparse.Namespace, directory: Path) -> bool:
    """Returns whether every client process has finished its record."""
    node_options = [f"--store=s3://bucket-{index}" for index in range(arguments.bucket_count)] + arguments.node_option
    if arguments.encryption:
        node_options += [
            f"--encryption-key-file={write_key_file(directory)}",
            f"--encryption-key-lifetime={KEY_LIFETIME_SECONDS}s",
        ]
    node_options += [BACKUP_OPTION] * arguments.has_backup
    node_options += [f"--max-segment-rows={arguments.max_segment_rows}"] * bool(arguments.max_segment_rows)
    cluster = Cluster(
        arguments.binary,
        directory,
        arguments.first_port,
        arguments.node_count,
        arguments.profile,
        node_options,
        arguments.tls,
    )
    for index, node in enumerate(cluster.nodes):
        node.command[0] = arguments.initial_binary or arguments.binary
        if arguments.faketime_library:
            clocks = arguments.clocks.split(",")
            clock = clocks[index % len(clocks)]
            node.environment |= {"LD_PRELOAD": arguments.faketime_library, "FAKETIME": clock}
            node.environment |= {} if "x" in clock else {"DONT_FAKE_MONOTONIC": "1"}
    proxies: dict[str, Proxy] = {}
    try:
        cluster.start_processes()
        for index, name in enumerate([] if arguments.tls else arguments.proxies):
            proxies[name] = start_proxy(cluster, name, index)
        workers = []
        for index in range(arguments.worker_count):
            options = WorkloadOptions(
                directory,
                [node.port for node in cluster.nodes],
                {name: proxy.port for name, proxy in proxies.items()},
                arguments.tls,
                arguments.has_backup,
                arguments.encryption,
                bool(arguments.initial_binary),
                arguments.seed,
                arguments.namespace_count,
                arguments.pause,
                arguments.large_kinds[index :: arguments.worker_count],
            )
            workers.append(multiprocessing.Process(target=run_worker, args=(options, index), daemon=True))
            workers[-1].start()
        monitor = Monitor(cluster, "/bucket-0/map/current")
        run_faults(cluster, arguments)
        (directory / "stop").touch()
        for worker in workers:
            worker.join()
            if worker.exitcode:
                print(f"a client process exited with status {worker.exitcode}; the record may be incomplete")
        for node in cluster.nodes:
            (directory / f"{node.name}.metrics").write_bytes(node.send_request("GET", "/metrics")[1])
        monitor.stop_threads()
        if arguments.has_backup:
            promote_backup(cluster, arguments.binary)
        return not any(worker.exitcode for worker in workers)
    finally:
        for proxy in proxies.values():
            proxy.stop_process()
        cluster.stop_processes()
        for server in (cluster.store, *cluster.nodes):
            shutil.rmtree(directory / server.name, ignore_errors=True)


def main() -> int:
    arguments = parse_arguments()
    if "COLDTIER_HISTORY_IS_ISOLATED" not in os.environ:
        environment = os.environ | {"COLDTIER_HISTORY_IS_ISOLATED": "1", "AWS_EC2_METADATA_DISABLED": "true"}
        environment["COLDTIER_PORTS"] = f"{arguments.first_port + 50}-{arguments.first_port + 99}"
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], environment)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    is_complete = record_history(arguments, directory)
    # A worker of the checker would inherit the handler, and may then outlast the termination of its pool.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    return check_directory(directory) or (0 if is_complete else 2)


if __name__ == "__main__":
    sys.exit(main())
