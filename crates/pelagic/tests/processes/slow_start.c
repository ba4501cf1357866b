/* In a supervised process, the first call of the function DELAYED_FUNCTION creates FAULT_TRIGGER_PATH, and
 * then takes 5 s. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void delay_call(const char *function_name) {
    static int call_count;
    const char *delayed_function = getenv("DELAYED_FUNCTION");
    const char *trigger_path = getenv("FAULT_TRIGGER_PATH");
    if (!getenv("PELAGIC_SUPERVISED") || delayed_function == NULL || trigger_path == NULL ||
        strcmp(function_name, delayed_function) != 0)
        return;
    if (call_count++ > 0)
        return;
    close(creat(trigger_path, 0600));
    struct timespec delay = {.tv_sec = 5};
    while (nanosleep(&delay, &delay) != 0)
        continue;
}

int flock(int fd, int operation) {
    delay_call("flock");
    return (int)syscall(SYS_flock, fd, operation);
}

int listen(int fd, int backlog) {
    int result = (int)syscall(SYS_listen, fd, backlog);
    if (result == 0)
        delay_call("listen");
    return result;
}
