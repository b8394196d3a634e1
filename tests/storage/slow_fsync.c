// Replaces fdatasync through LD_PRELOAD. Each call takes 200 ms longer while $TRIGGER_PATH exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    if (access(getenv("TRIGGER_PATH"), F_OK) == 0) {
        usleep(200000);
    }
    return syscall(SYS_fdatasync, descriptor);
}
