/* LD_PRELOAD library that injects disk and wall-clock faults into one process.
 *
 * PELAGIC_SHIM_DATA     absolute path prefix of the files that faults apply to
 * PELAGIC_SHIM_CONTROL  file that holds a `struct control`; the runner rewrites it at any time
 * PELAGIC_SHIM_CRASH_EXEMPT  colon-separated path prefixes whose syncs are not crash points
 * PELAGIC_SHIM_UNDO     log of overwritten bytes, from which the runner emulates a power loss
 *
 * `shim.rs` and `power_loss.rs` mirror the two structure layouts. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t sync_delay_us;
    int64_t sync_errno;
    int64_t write_errno;
    int64_t clock_offset_s;
    /* Nonzero: syncs report success and make nothing durable. */
    int64_t ignore_syncs;
    /* Nonzero: SIGKILL at this crash point. Each sync has two crash points, before and after it,
     * unless its path within the data directory starts with an entry of PELAGIC_SHIM_CRASH_EXEMPT. */
    int64_t crash_point;
};

enum undo_kind { UNDO_WRITE, UNDO_SYNC };

/* UNDO_WRITE: `length` previous bytes at `offset` follow; the file had `size` bytes.
 * UNDO_SYNC: the file's entries before log position `offset` are durable. */
struct undo_entry {
    uint64_t kind, inode, birth_ns, offset, size, length;
};

struct data_file {
    char path[PATH_MAX];
    struct statx status;
};

static const volatile struct control *control;
static const char *data_prefix, *crash_exempt;
static int undo_fd = -1;
static int64_t crash_point_count;
static pthread_mutex_t undo_mutex = PTHREAD_MUTEX_INITIALIZER;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

static void require_success(int condition, const char *operation) {
    if (!condition) {
        fprintf(stderr, "fault shim: %s failed: %s\n", operation, strerror(errno));
        abort();
    }
}

__attribute__((constructor)) static void initialize_shim(void) {
    data_prefix = getenv("PELAGIC_SHIM_DATA");
    crash_exempt = getenv("PELAGIC_SHIM_CRASH_EXEMPT");
    const char *control_path = getenv("PELAGIC_SHIM_CONTROL"), *undo_path = getenv("PELAGIC_SHIM_UNDO");
    require_success(data_prefix && crash_exempt && control_path && undo_path, "reading PELAGIC_SHIM_*");
    undo_fd = open(undo_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    int control_fd = open(control_path, O_RDONLY);
    require_success(undo_fd >= 0 && control_fd >= 0, "open");
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, control_fd, 0);
    require_success(mapping != MAP_FAILED, "mmap");
    close(control_fd);
    control = mapping;
}

/* Returns whether `fd` is a file or directory under `data_prefix`, and fills `file` if so. */
static int resolve_data_file(int fd, struct data_file *file) {
    if (!control || statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &file->status) != 0)
        return 0;
    if (!S_ISREG(file->status.stx_mode) && !S_ISDIR(file->status.stx_mode))
        return 0;
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, file->path, sizeof file->path - 1);
    require_success(length > 0, "readlink");
    file->path[length] = 0;
    return strncmp(file->path, data_prefix, strlen(data_prefix)) == 0;
}

static void append_undo_entry(const struct data_file *file, enum undo_kind kind, uint64_t offset, void *bytes,
                              uint64_t length) {
    const struct statx *status = &file->status;
    uint64_t birth_ns = (uint64_t)status->stx_btime.tv_sec * 1000000000 + status->stx_btime.tv_nsec;
    struct undo_entry entry = {kind, status->stx_ino, birth_ns, offset, status->stx_size, length};
    struct iovec parts[] = {{&entry, sizeof entry}, {bytes, length}};
    require_success(syscall(SYS_writev, undo_fd, parts, 2) == (long)(sizeof entry + length), "writev");
}

/* Logs the bytes that a change of `length` bytes at `offset` destroys. The caller holds `undo_mutex`. */
static void save_previous_bytes(int fd, struct data_file *file, uint64_t offset, uint64_t length) {
    require_success(statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &file->status) == 0,
                    "statx");
    uint64_t available = file->status.stx_size > offset ? file->status.stx_size - offset : 0;
    if (length > available)
        length = available;
    void *bytes = malloc(length + 1);
    if (length > 0) {
        /* `fd` may be write-only, and its path may be unlinked. */
        char link[32];
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        int read_fd = open(link, O_RDONLY | O_CLOEXEC);
        require_success(bytes && pread(read_fd, bytes, length, (off_t)offset) == (ssize_t)length, "pread");
        close(read_fd);
    }
    append_undo_entry(file, UNDO_WRITE, offset, bytes, length);
    free(bytes);
}

/* An `offset` of -1 writes at the file position. */
static ssize_t write_parts(int fd, const struct iovec *parts, int count, off_t offset) {
    struct data_file file;
    if (!resolve_data_file(fd, &file))
        return pwritev2(fd, parts, count, offset, 0);
    if (control->write_errno) {
        errno = (int)control->write_errno;
        return -1;
    }
    uint64_t length = 0;
    if (!(fcntl(fd, F_GETFL) & O_APPEND))
        for (int index = 0; index < count; index++)
            length += parts[index].iov_len;
    pthread_mutex_lock(&undo_mutex);
    save_previous_bytes(fd, &file, (uint64_t)(offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset), length);
    ssize_t result = pwritev2(fd, parts, count, offset, 0);
    pthread_mutex_unlock(&undo_mutex);
    return result;
}

static int is_crash_exempt(const char *path) {
    for (const char *prefix = crash_exempt; *prefix; prefix += *prefix == ':') {
        size_t length = strcspn(prefix, ":");
        if (strncmp(path, prefix, length) == 0)
            return 1;
        prefix += length;
    }
    return 0;
}

static void pass_crash_point(const struct data_file *file) {
    if (control->crash_point && !is_crash_exempt(file->path + strlen(data_prefix)) &&
        __atomic_add_fetch(&crash_point_count, 1, __ATOMIC_SEQ_CST) == control->crash_point) {
        dprintf(STDERR_FILENO, "fault shim: crash point %ld at %s\n", (long)control->crash_point, file->path);
        raise(SIGKILL);
    }
}

static int sync_file(int fd, long syscall_number) {
    struct data_file file;
    if (!resolve_data_file(fd, &file))
        return (int)syscall(syscall_number, fd);
    pass_crash_point(&file);
    pthread_mutex_lock(&undo_mutex);
    uint64_t position = (uint64_t)lseek(undo_fd, 0, SEEK_END);
    pthread_mutex_unlock(&undo_mutex);
    if (control->sync_delay_us)
        usleep((useconds_t)control->sync_delay_us);
    if (control->sync_errno) {
        errno = (int)control->sync_errno;
        return -1;
    }
    if (control->ignore_syncs)
        return 0;
    if (syscall(syscall_number, fd) != 0)
        return -1;
    pthread_mutex_lock(&undo_mutex);
    append_undo_entry(&file, UNDO_SYNC, position, NULL, 0);
    pthread_mutex_unlock(&undo_mutex);
    pass_crash_point(&file);
    return 0;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return write_parts(fd, &(struct iovec){(void *)bytes, length}, 1, -1);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return write_parts(fd, &(struct iovec){(void *)bytes, length}, 1, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) { return write_parts(fd, parts, count, -1); }

int ftruncate64(int fd, off64_t size) {
    struct data_file file;
    if (!resolve_data_file(fd, &file))
        return (int)syscall(SYS_ftruncate, fd, size);
    pthread_mutex_lock(&undo_mutex);
    save_previous_bytes(fd, &file, (uint64_t)size, UINT64_MAX);
    int result = (int)syscall(SYS_ftruncate, fd, size);
    pthread_mutex_unlock(&undo_mutex);
    return result;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite64(fd, bytes, length, offset);
}

int ftruncate(int fd, off_t size) { return ftruncate64(fd, size); }

int fsync(int fd) { return sync_file(fd, SYS_fsync); }

int fdatasync(int fd) { return sync_file(fd, SYS_fdatasync); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock_gettime)
        real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real_clock_gettime(clock, time);
    if (result == 0 && control && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += control->clock_offset_s;
    return result;
}
