"""Promise: a hanging cache disk costs only time, and an enabled index gets built.

Trigger: the disk hangs during a merge, and `close` of a scratch file blocks too. In the control, it returns.
"""

import struct
import subprocess

from harness import Cluster, run_check, wait_until
from storage_faults import build_full_text_index, build_upsert, count_segments

# A scratch write times out after 10 s.
TIMEOUT_SECONDS = 60
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The disk hangs once remaining_write_count, which starts at -1, has been set and has fallen to 0. */
static struct { volatile int remaining_write_count, blocks_close; } *fault;
__attribute__((constructor)) static void map_control_file(void) {
    fault = mmap(0, sizeof *fault, 3, MAP_SHARED, open(getenv("DISK_FAULT_FILE"), O_RDWR), 0);
}
static int is_scratch_file(int fd) {
    char link[64], path[1024] = {0};
    if (!fault || fault->remaining_write_count < 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "coldtier-scratch");
}
static void wait_for_disk(void) { while (fault->remaining_write_count == 0) usleep(20000); }
ssize_t write(int fd, const void *buffer, size_t length) {
    if (is_scratch_file(fd)) {
        int count = fault->remaining_write_count;
        if (count > 0) __sync_bool_compare_and_swap(&fault->remaining_write_count, count, count - 1);
        wait_for_disk();
    }
    return syscall(SYS_write, fd, buffer, length);
}
ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
    if (is_scratch_file(fd)) wait_for_disk();
    return syscall(SYS_pread64, fd, buffer, length, offset);
}
int close(int fd) {
    if (is_scratch_file(fd) && fault->blocks_close) wait_for_disk();
    return syscall(SYS_close, fd);
}
"""


def check_index_is_rebuilt(cluster: Cluster, is_control: bool) -> str | None:
    library_path, control_path = cluster.directory / "fault.so", cluster.directory / "fault.control"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path)]
    subprocess.run(command, input=LIBRARY_SOURCE.encode(), check=True)
    control_path.write_bytes(struct.pack("ii", -1, not is_control))
    cluster.start_store("instant")
    node = cluster.start_node(environment={"LD_PRELOAD": str(library_path), "DISK_FAULT_FILE": str(control_path)})
    node.wait_until_ready()
    write = build_upsert(0, 3000, payload_length=20_000)
    for row in write["upsert_rows"]:
        row["title"] = "word"
    assert node.send_write("a", write)[0] == 200
    assert wait_until(lambda: count_segments(node, "a") == 1)
    with control_path.open("r+b") as control:
        control.write(struct.pack("i", 200))
    status, body = build_full_text_index(node, "a", TIMEOUT_SECONDS)
    return None if status == 200 else f"{TIMEOUT_SECONDS} s after the index was enabled, its query gets {status} {body}"


run_check(check_index_is_rebuilt)
