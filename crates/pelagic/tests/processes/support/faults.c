// LD_PRELOAD library for the faults that only a whole process can show, such as a hung thread.
// The macro FAULT selects one. The "trigger" is the path in the variable FAULT_TRIGGER_PATH.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum fault {
    // A read whose result contains MARKER fails with EIO. Overwriting the marker ends the fault.
    BAD_SECTOR,
    // The process is killed at the CRASH_STEP-th of its calls of fsync, fdatasync, rename and unlink.
    CRASH,
    // Each fsync of the file that the trigger links to fails with EIO.
    FAILED_SYNC,
    // No open of a path that ends with the trigger's link target returns. No read returns while that target,
    // or a file in the working directory, is `hang-reads`.
    HUNG_OPEN,
    // While the trigger exists, a sync of the certificate record file, of a roster or of the next binary does
    // not return. If the trigger is a link, only its target's sync hangs.
    HUNG_SYNC,
    // While the trigger exists, reads of the certificate record file fail with EIO.
    READ_FAULTS,
    // In a supervised process, the first call of DELAYED_FUNCTION creates the trigger, and takes 5 s.
    SLOW_START,
    // While the trigger exists, each fdatasync takes 4 s longer.
    SLOW_SYNC,
    // Each fsync appends the path of its file to the trigger.
    SYNC_LOG,
};

#ifndef FAULT
#define FAULT SYNC_LOG
#endif

enum {
    POLL_INTERVAL_MICROSECONDS = 10000,
    BLOCK_SIZE = 4096,
    START_DELAY_SECONDS = 5,
    SYNC_DELAY_SECONDS = 4
};

static const char MARKER[] = "BAD-SECTOR";
static const char RECORD_FILE[] = "certificates-v1";

struct path {
    char text[PATH_MAX];
};

static int is_selected(enum fault fault) { return fault == FAULT; }

static const char *get_trigger(void) {
    const char *trigger = getenv("FAULT_TRIGGER_PATH");
    return trigger == NULL ? "" : trigger;
}

static int is_triggered(enum fault fault) { return is_selected(fault) && access(get_trigger(), F_OK) == 0; }

// The result is empty if `link_path` is no link.
static struct path read_link(const char *link_path) {
    struct path target = {{0}};
    (void)!readlink(link_path, target.text, sizeof target.text - 1);
    return target;
}

static struct path find_path(int descriptor) {
    char link_path[64];
    (void)snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return read_link(link_path);
}

static int has_name(int descriptor, const char *name) {
    const struct path path = find_path(descriptor);
    return strstr(path.text, name) != NULL;
}

static int fail_call(void) {
    errno = EIO;
    return -1;
}

static int is_open_hung(const char *path) {
    const struct path suffix = read_link(get_trigger());
    const size_t length = strlen(suffix.text);
    return length > 0 && strlen(path) >= length && strcmp(path + strlen(path) - length, suffix.text) == 0;
}

static void hang_sync(int descriptor, const char *name) {
    if (!is_selected(HUNG_SYNC) || !has_name(descriptor, name))
        return;
    const struct path target = read_link(get_trigger());
    while ((target.text[0] == 0 || strstr(target.text, name) != NULL) && is_triggered(HUNG_SYNC))
        usleep(POLL_INTERVAL_MICROSECONDS);
}

static ssize_t check_sectors(const void *buffer, ssize_t size) {
    return is_selected(BAD_SECTOR) && size > 0 && memmem(buffer, size, MARKER, strlen(MARKER)) ? fail_call()
                                                                                               : size;
}

static void delay_start(const char *function_name) {
    static int call_count;
    const char *delayed_function = getenv("DELAYED_FUNCTION");
    if (!is_selected(SLOW_START) || !getenv("PELAGIC_SUPERVISED") || delayed_function == NULL ||
        strcmp(function_name, delayed_function) != 0 || call_count++ > 0)
        return;
    close(creat(get_trigger(), 0600));
    struct timespec delay = {.tv_sec = START_DELAY_SECONDS};
    while (nanosleep(&delay, &delay) != 0)
        continue;
}

static void count_step(void) {
    static long step_count;
    const char *crash_step = getenv("CRASH_STEP");
    if (is_selected(CRASH) && crash_step != NULL && ++step_count == strtol(crash_step, NULL, 0))
        (void)raise(SIGKILL);
}

int rename(const char *source, const char *target) {
    count_step();
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}

int unlink(const char *path) {
    count_step();
    return unlinkat(AT_FDCWD, path, 0);
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    while (is_selected(HUNG_OPEN) && is_open_hung(path))
        usleep(POLL_INTERVAL_MICROSECONDS);
    return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t read(int descriptor, void *buffer, size_t size) {
    return check_sectors(buffer, syscall(SYS_read, descriptor, buffer, size));
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    while (is_selected(HUNG_OPEN) && (access("hang-reads", F_OK) == 0 || is_open_hung("hang-reads")))
        usleep(POLL_INTERVAL_MICROSECONDS);
    if (is_triggered(READ_FAULTS) && has_name(descriptor, RECORD_FILE))
        return fail_call();
    return check_sectors(buffer, syscall(SYS_pread64, descriptor, buffer, size, offset));
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    // The kernel must read a block to change a part of it.
    const int is_partial = offset % BLOCK_SIZE != 0 || size % BLOCK_SIZE != 0;
    if (is_partial && is_triggered(READ_FAULTS) && has_name(descriptor, RECORD_FILE))
        return fail_call();
    return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}

int fdatasync(int descriptor) {
    count_step();
    hang_sync(descriptor, RECORD_FILE);
    if (is_triggered(SLOW_SYNC))
        sleep(SYNC_DELAY_SECONDS);
    return (int)syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
    count_step();
    hang_sync(descriptor, "/rosters/");
    hang_sync(descriptor, "/pelagic-next");
    struct stat target;
    struct stat file;
    if (is_selected(FAILED_SYNC) && stat(get_trigger(), &target) == 0 && fstat(descriptor, &file) == 0 &&
        file.st_dev == target.st_dev && file.st_ino == target.st_ino)
        return fail_call();
    FILE *log_file = is_selected(SYNC_LOG) ? fopen(get_trigger(), "ae") : NULL;
    if (log_file != NULL) {
        const struct path path = find_path(descriptor);
        (void)fprintf(log_file, "%s\n", path.text);
        (void)fclose(log_file);
    }
    return (int)syscall(SYS_fsync, descriptor);
}

int flock(int descriptor, int operation) {
    delay_start("flock");
    return (int)syscall(SYS_flock, descriptor, operation);
}

int listen(int descriptor, int backlog) {
    const int result = (int)syscall(SYS_listen, descriptor, backlog);
    if (result == 0)
        delay_start("listen");
    return result;
}
