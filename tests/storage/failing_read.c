// Replaces pread64 through LD_PRELOAD. It fails for every file while $FAILURE_PATH exists.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    if (access(getenv("FAILURE_PATH"), F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
