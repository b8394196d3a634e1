// Replaces getsockopt through LD_PRELOAD. After it has read TCP_INFO of a connection from
// 127.0.0.2, it blocks while $BLOCK_PATH exists, and gives that file the size 1.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int getsockopt(int descriptor, int level, int name, void *value, socklen_t *length) {
    int result = syscall(SYS_getsockopt, descriptor, level, name, value, length);
    struct sockaddr_in peer;
    socklen_t peer_length = sizeof peer;
    if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO
        && getpeername(descriptor, (struct sockaddr *)&peer, &peer_length) == 0
        && peer.sin_addr.s_addr == inet_addr("127.0.0.2")) {
        const char *path = getenv("BLOCK_PATH");
        while (truncate(path, 1) == 0) {
            usleep(200);
        }
    }
    return result;
}
