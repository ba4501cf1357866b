// LD_PRELOAD library: while FAULT_TRIGGER_PATH exists, each fsync of the file that it links to fails with
// EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    const char *trigger_path = getenv("FAULT_TRIGGER_PATH");
    struct stat target;
    struct stat file;
    if (trigger_path != NULL && stat(trigger_path, &target) == 0 && fstat(descriptor, &file) == 0 &&
        file.st_dev == target.st_dev && file.st_ino == target.st_ino) {
        errno = EIO;
        return -1;
    }
    return (int)syscall(SYS_fsync, descriptor);
}
