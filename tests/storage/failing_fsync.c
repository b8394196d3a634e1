// Replaces fdatasync through LD_PRELOAD. It fails for vector files while $FAILURE_PATH exists.
// If $LOST_OFFSET is set, each failure also loses 64 bytes of that file at that offset.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void overwrite_bytes(const char *path, off_t offset) {
    char bytes[64];
    memset(bytes, 0x5a, sizeof bytes);
    int descriptor = open(path, O_WRONLY);
    if (pwrite(descriptor, bytes, sizeof bytes, offset) != sizeof bytes) {
        abort();
    }
    close(descriptor);
}

int fdatasync(int descriptor) {
    char link_path[64], path[PATH_MAX] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, ".vectors") &&
        access(getenv("FAILURE_PATH"), F_OK) == 0) {
        if (getenv("LOST_OFFSET")) {
            overwrite_bytes(path, atol(getenv("LOST_OFFSET")));
        }
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
