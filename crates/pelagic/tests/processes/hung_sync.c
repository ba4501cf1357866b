// LD_PRELOAD library: while FAULT_TRIGGER_PATH exists, a sync of the certificate record file, of a roster
// or of the next binary does not return. If that file is a symbolic link, only its target's sync hangs.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_INTERVAL_MICROSECONDS = 10000 };

static void wait_for_trigger_removal(int descriptor, const char *name) {
    const char *trigger_path = getenv("FAULT_TRIGGER_PATH");
    char link_path[64];
    char path[PATH_MAX] = {0};
    (void)snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, name) != NULL) {
        char target[PATH_MAX] = {0};
        if (trigger_path != NULL && readlink(trigger_path, target, sizeof target - 1) > 0 &&
            strstr(target, name) == NULL) {
            return;
        }
        while (trigger_path != NULL && access(trigger_path, F_OK) == 0) {
            usleep(POLL_INTERVAL_MICROSECONDS);
        }
    }
}

int fdatasync(int descriptor) {
    wait_for_trigger_removal(descriptor, "certificates-v1");
    return (int)syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
    wait_for_trigger_removal(descriptor, "/rosters/");
    wait_for_trigger_removal(descriptor, "/pelagic-next");
    return (int)syscall(SYS_fsync, descriptor);
}
