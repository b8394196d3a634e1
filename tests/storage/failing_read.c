// Replaces pread64 and read through LD_PRELOAD. While $FAILURE_PATH is an empty file, every pread64
// fails. While it is a hard link to another file, both calls fail for that file.

#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_failing(int descriptor, bool is_pread) {
    struct stat marker, file;
    if (stat(getenv("FAILURE_PATH"), &marker) || fstat(descriptor, &file)) return false;
    if (marker.st_size == 0) return is_pread;
    return marker.st_dev == file.st_dev && marker.st_ino == file.st_ino;
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    if (is_failing(descriptor, true)) return errno = EIO, -1;
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    if (is_failing(descriptor, false)) return errno = EIO, -1;
    return syscall(SYS_read, descriptor, buffer, byte_count);
}
