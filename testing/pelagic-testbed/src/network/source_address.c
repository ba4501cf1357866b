/* LD_PRELOAD library that gives a process's outgoing IPv4 connections the source address in
 * PELAGIC_SOURCE_ADDRESS, by which the shaper and the emulator recognize its packets. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr *address, socklen_t size) {
    const char *source = getenv("PELAGIC_SOURCE_ADDRESS");
    if (source && address->sa_family == AF_INET) {
        struct sockaddr_in local = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(source)};
        if (bind(fd, (struct sockaddr *)&local, sizeof local) != 0)
            return -1;
    }
    return (int)syscall(SYS_connect, fd, address, size);
}
