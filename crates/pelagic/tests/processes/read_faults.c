// LD_PRELOAD library: while FAULT_TRIGGER_PATH exists, reads of the certificate record file fail with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BLOCK_SIZE = 4096 };

static int has_name(int descriptor, const char *name) {
    char link_path[64];
    char path[PATH_MAX] = {0};
    (void)snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, name) != NULL;
}

static int is_failing(int descriptor) {
    const char *trigger_path = getenv("FAULT_TRIGGER_PATH");
    return trigger_path != NULL && access(trigger_path, F_OK) == 0 && has_name(descriptor, "certificates-v1");
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    if (is_failing(descriptor)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

// The kernel must read a block to change a part of it.
ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    if ((offset % BLOCK_SIZE != 0 || size % BLOCK_SIZE != 0) && is_failing(descriptor)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
