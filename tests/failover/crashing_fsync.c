// Replaces fdatasync through LD_PRELOAD. Once $TRIGGER_PATH exists, the process ends in call number
// $CRASH_CALL_COUNT for a log segment.

#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    static _Atomic int call_count;
    char link_path[64], path[PATH_MAX] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, ".segment") &&
        access(getenv("TRIGGER_PATH"), F_OK) == 0 &&
        ++call_count == atoi(getenv("CRASH_CALL_COUNT"))) {
        _exit(0);
    }
    return syscall(SYS_fdatasync, descriptor);
}
