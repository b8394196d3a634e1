// Delays fsync and fdatasync through LD_PRELOAD.
//
// The size in bytes of the file $SYNC_DELAY_FILE is the delay in milliseconds. A call that is
// waiting follows changes of it.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { STEP_MS = 10 };

static void wait_for_disk(void) {
    struct stat status;
    for (long elapsed_ms = 0; !stat(getenv("SYNC_DELAY_FILE"), &status) && elapsed_ms < status.st_size;
         elapsed_ms += STEP_MS) {
        usleep(1000 * STEP_MS);
    }
}

int fsync(int descriptor) {
    wait_for_disk();
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_for_disk();
    return syscall(SYS_fdatasync, descriptor);
}
