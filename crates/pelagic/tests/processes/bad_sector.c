// LD_PRELOAD library: a read whose result contains MARKER fails with EIO, as at a bad sector.
// Overwriting the marker ends the fault.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char MARKER[] = "BAD-SECTOR";

static ssize_t check_result(const void *buffer, ssize_t size) {
    if (size > 0 && memmem(buffer, size, MARKER, strlen(MARKER))) {
        errno = EIO;
        return -1;
    }
    return size;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
    return check_result(buffer, syscall(SYS_read, descriptor, buffer, size));
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    return check_result(buffer, syscall(SYS_pread64, descriptor, buffer, size, offset));
}
