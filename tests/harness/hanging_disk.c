// Replaces the reads of vector files through LD_PRELOAD. While $HANG_PATH exists, no page counts as
// cached and no such read ends. Each one that begins creates $HUNG_READ_PATH.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_hanging(void) { return access(getenv("HANG_PATH"), F_OK) == 0; }

static void record_hung_read(void) { close(creat(getenv("HUNG_READ_PATH"), 0600)); }

static bool is_vector_file(int descriptor) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".vectors");
}

long syscall(long number, ...) {
    static long (*next_syscall)(long, ...);
    if (!next_syscall) next_syscall = dlsym(RTLD_NEXT, "syscall");
    long values[6];
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < 6; index++) values[index] = va_arg(arguments, long);
    va_end(arguments);
    // Reports all values[1] reads as submitted.
    if (number == SYS_io_submit && is_hanging()) return record_hung_read(), values[1];
    return next_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}

int mincore(void *address, size_t byte_count, unsigned char *flags) {
    if (!is_hanging()) return syscall(SYS_mincore, address, byte_count, flags);
    memset(flags, 0, (byte_count + getpagesize() - 1) / getpagesize());
    return 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    if (is_hanging() && is_vector_file(descriptor)) {
        record_hung_read();
        while (true) pause();
    }
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
