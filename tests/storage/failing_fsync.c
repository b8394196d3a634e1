// Replaces fdatasync through LD_PRELOAD. It fails for vector files while $FAILURE_PATH exists.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link_path[64], path[PATH_MAX] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, ".vectors") &&
        access(getenv("FAILURE_PATH"), F_OK) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
