// Preloaded into a validator. At each sync of a journal or history file, it copies that file to the
// directory SYNCED_DIRECTORY, which therefore holds what a power loss would leave of them.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

static void require_success(int is_successful) {
    if (!is_successful) {
        perror("sync_recorder");
        abort();
    }
}

static void copy_file(int descriptor) {
    char link_path[PATH_MAX];
    char path[PATH_MAX] = {0};
    require_success(snprintf(link_path, PATH_MAX, "/proc/self/fd/%d", descriptor) < PATH_MAX);
    require_success(readlink(link_path, path, PATH_MAX - 1) > 0);
    const char *name = basename(path);
    if (fnmatch("journal-[01]", name, 0) != 0 && fnmatch("certificates-*.bin", name, 0) != 0) {
        return;
    }
    char copy_path[PATH_MAX];
    char temporary_path[PATH_MAX];
    require_success(snprintf(copy_path, PATH_MAX, "%s/%s", getenv("SYNCED_DIRECTORY"), name) < PATH_MAX);
    require_success(snprintf(temporary_path, PATH_MAX, "%s.tmp", copy_path) < PATH_MAX);
    // The lock keeps a concurrent sync from replacing this copy with an older one.
    int source = open(path, O_RDONLY);
    require_success(source >= 0 && flock(source, LOCK_EX) == 0);
    int copy = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
    ssize_t byte_count = 1;
    while (byte_count > 0) {
        byte_count = sendfile(copy, source, NULL, INT_MAX);
    }
    require_success(byte_count == 0 && rename(temporary_path, copy_path) == 0);
    close(copy);
    close(source);
}

int fsync(int descriptor) {
    copy_file(descriptor);
    return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    copy_file(descriptor);
    return (int)syscall(SYS_fdatasync, descriptor);
}
