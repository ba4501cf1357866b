// LD_PRELOAD library: while FAULT_TRIGGER_PATH is a symbolic link, no `open` of a path that
// ends with the link's target returns.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_INTERVAL_MICROSECONDS = 10000 };

static int is_hung(const char *path) {
    const char *trigger_path = getenv("FAULT_TRIGGER_PATH");
    char pattern[PATH_MAX] = {0};
    return trigger_path != NULL && readlink(trigger_path, pattern, sizeof pattern - 1) > 0 &&
           strlen(path) >= strlen(pattern) && strcmp(path + strlen(path) - strlen(pattern), pattern) == 0;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    while (is_hung(path)) {
        usleep(POLL_INTERVAL_MICROSECONDS);
    }
    return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

// No read returns while the working directory has the file `hang-reads`, or the link has that target.
ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    while (access("hang-reads", F_OK) == 0 || is_hung("hang-reads")) {
        usleep(POLL_INTERVAL_MICROSECONDS);
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
