// Replaces clock_gettime through LD_PRELOAD. It adds $CLOCK_OFFSET_S to the wall clock.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        time->tv_sec += atol(getenv("CLOCK_OFFSET_S"));
    }
    return result;
}
